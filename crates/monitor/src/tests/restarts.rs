//! The history of rounds outlasts a restart.

use std::path::Path;

use lanternway_protocol::Step;

use super::*;
use crate::{Outcome, RoundsFile};

impl Scene {
    fn save_rounds(&self, folder: &Path) {
        RoundsFile::recall(folder, self.state.clone(), self.now).save(self.now);
    }

    fn start_from(&self, folder: &Path) -> Vec<Outcome> {
        self.state.record().periods.clear();
        self.state.record().add_start(None, self.now);
        RoundsFile::recall(folder, self.state.clone(), self.now);
        self.status().history.iter().map(|it| it.outcome).collect()
    }
}

#[test]
fn ended_rounds_are_shown_as_before_and_a_fall_during_the_stop_is_noticed() {
    let (mut scene, folder) = (Scene::new(), tempfile::tempdir().unwrap());
    let (schedule, seat, step) = (*scene.net.network.schedule(), Seat(4), Step::Vote);
    scene.publish(100, |body| body.voters.truncate(8));
    let period = PERIOD.next();
    scene
        .state
        .record()
        .add_event(Event::Step { period, seat, step }, schedule.cut(period));
    scene.now = schedule.cut(period.next());
    scene.tell(Event::Step {
        period: period.next(),
        seat,
        step,
    });
    let ended = |scene: &Scene| serde_json::to_string(&scene.status().rounds[1..]).unwrap();
    let before = ended(&scene);
    assert!(before.contains(r#""missing":true"#));
    scene.save_rounds(folder.path());

    assert_eq!(
        scene.start_from(folder.path()),
        [Outcome::OnTime, Outcome::OnTime, Outcome::Open]
    );
    assert_eq!(ended(&scene), before);
    assert!(scene.status().rounds[0].seats[4].steps_ms.is_empty());
    scene.publish(50, |_| {});
    scene.assert_alert("warning", "usable relays fell to 50, from a usual 100");
}

#[test]
fn rounds_that_are_damaged_or_anothers_or_of_the_future_are_left_out() {
    let (mut scene, folder) = (Scene::new(), tempfile::tempdir().unwrap());
    (0..2).for_each(|_| scene.publish(1, |_| {}));
    scene.save_rounds(folder.path());
    assert_eq!(scene.start_from(folder.path()).len(), 3);

    let mut other = Scene::signing_with(|_| scene.net.signers[1].clone());
    other.now = scene.now;
    assert_eq!(other.start_from(folder.path()).len(), 1);

    let earlier = Scene::new();
    earlier.start_from(folder.path());
    assert!(earlier.state.record().periods.keys().eq([&PERIOD]));

    let path = folder.path().join("rounds");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[200] ^= 1;
    std::fs::write(path, bytes).unwrap();
    assert_eq!(scene.start_from(folder.path()).len(), 1);
}
