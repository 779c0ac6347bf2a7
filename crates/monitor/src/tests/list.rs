//! Alerts on what the list gives clients.

use lanternway_format::{Body, Role, Standing};
use lanternway_server::Archive;

use super::*;
use crate::{Level, vigil::recall};

const HOUR: Duration = Duration::from_secs(3600);
pub(super) const GOOD: Flags = Flags::all().difference(Flags::BAD_EXIT);

impl Scene {
    /// Publishes the next list, long after the founding, with so many relays that are guards and exits.
    pub(super) fn publish(&mut self, relays: u32, edit: impl FnOnce(&mut Body)) {
        self.now = self.now + HOUR;
        let schedule = self.net.network.schedule();
        let period = schedule.period_at(self.now);
        let entries = (0..relays).map(|number| Entry {
            flags: GOOD,
            ..testing::entry(number)
        });
        let mut body = self.net.body(period, None, entries.collect());
        (body.height, body.voters) = (Height(1000), (0..9).map(Seat).collect());
        edit(&mut body);
        let document = self
            .net
            .trust()
            .verify(self.net.sign_by(body, 0..9))
            .unwrap();
        self.state.list.send_replace(Some(document.body().clone()));
        self.state
            .record()
            .add_publication(&document, schedule.cut(period));
    }

    pub(super) fn warnings(&self) -> Vec<String> {
        let alerts = self.status().alerts.into_iter();
        alerts
            .filter(|it| it.level != Level::Notice)
            .map(|it| it.text)
            .collect()
    }
}

fn founding(body: &mut Body) {
    body.height = Height(1);
    body.params = [("production-rules".parse().unwrap(), 1)].into();
}

fn without(flag: Flags, count: usize) -> impl Fn(&mut Body) {
    move |body| {
        body.entries[..count]
            .iter_mut()
            .for_each(|it| it.flags -= flag)
    }
}

#[test]
fn mostly_unusable_relays_are_a_warning_however_long_that_lasts() {
    let mut scene = Scene::new();
    (0..20).for_each(|_| scene.publish(58, without(Flags::VALID, 50)));
    scene.assert_alert(
        "warning",
        "clients can't use 50 of the 58 relays: 50 lack Valid",
    );
    for (down, warnings) in [(29, 0), (30, 1)] {
        let mut scene = Scene::new();
        scene.publish(58, without(Flags::RUNNING, down));
        assert_eq!(scene.warnings().len(), warnings);
    }
}

#[test]
fn a_change_is_sudden_if_it_is_over_a_tenth_and_more_than_chance_or_if_half_is_lost() {
    for (usual, calm, sudden) in [
        (1000, 900, 899),
        (900, 1000, 1001),
        (100, 80, 79),
        (80, 100, 101),
        (4, 3, 2),
        (0, 4, 6),
    ] {
        for (now, warnings) in [(calm, 0), (sudden, 3)] {
            let mut scene = Scene::new();
            scene.publish(usual.max(1), without(Flags::RUNNING, (usual == 0).into()));
            scene.publish(now, |_| {});
            assert_eq!(scene.warnings().len(), warnings, "{usual} to {now}");
        }
    }
}

#[test]
fn each_supply_is_watched_by_itself_and_a_lasting_fall_is_told_for_six_lists() {
    let caches = |weight| {
        move |body: &mut Body| {
            for entry in &mut body.entries[90..] {
                (entry.profile.role, entry.weight) = (Role::Cache, weight);
            }
        }
    };
    let bad_exits = |body: &mut Body| {
        body.entries[..40]
            .iter_mut()
            .for_each(|it| it.flags |= Flags::BAD_EXIT)
    };
    for (fall, text) in [
        (
            &without(Flags::GUARD, 40) as &dyn Fn(&mut Body),
            "guards fell to 50, from a usual 90",
        ),
        (&bad_exits, "exits fell to 50, from a usual 90"),
        (
            &caches(5000),
            "cache capacity in kB/s fell to 50000, from a usual 125000",
        ),
    ] {
        let mut scene = Scene::new();
        (0..12).for_each(|_| scene.publish(100, caches(12_500)));
        for list in 1..=7 {
            scene.publish(100, |body| {
                caches(12_500)(body);
                fall(body)
            });
            assert_eq!(
                scene.warnings(),
                Vec::from_iter((list <= 6).then_some(text))
            );
        }
    }
}

#[test]
fn founders_may_come_all_at_once_and_start_late_but_not_vanish() {
    let mut scene = Scene::new();
    for (relays, down) in [(2, 0), (2, 2), (100, 90), (100, 0)] {
        scene.publish(relays, |body| {
            founding(body);
            without(Flags::RUNNING, down)(body)
        });
        assert_eq!(scene.warnings(), [""; 0], "{relays} {down}");
    }
    for _ in 0..3 {
        scene.publish(300, |_| {});
        assert_eq!(scene.warnings(), [""; 0]);
    }
    for stage in [founding, |_: &mut Body| {}] {
        let mut scene = Scene::new();
        (0..2).for_each(|_| scene.publish(100, founding));
        scene.publish(60, stage);
        scene.assert_alert("warning", "usable relays fell to 60, from a usual 100");
    }
}

#[test]
fn relays_that_have_left_are_not_missed() {
    let mut scene = Scene::new();
    scene.publish(58, |body| {
        for entry in &mut body.entries[..50] {
            (entry.flags, entry.profile.standing) = (Flags::empty(), Standing::Leaving);
        }
    });
    assert_eq!(scene.warnings(), [""; 0]);
}

#[test]
fn a_restart_hides_no_fall() {
    let (mut scene, folder) = (Scene::new(), tempfile::tempdir().unwrap());
    let archive = Archive::open(folder.path(), &scene.net.network, Clock::system()).unwrap();
    let mut newest = None;
    for (period, relays) in [(8, 100), (9, 100), (10, 60)] {
        let entry = |number| Entry {
            flags: GOOD,
            ..testing::entry(number)
        };
        let body = (scene.net).body(
            Period(period),
            newest.as_ref(),
            (0..relays).map(entry).collect(),
        );
        archive
            .insert(newest.insert(scene.net.sign(body)).clone())
            .unwrap();
    }
    let newest = newest.unwrap();
    scene.now = scene.net.network.schedule().valid_after(newest.period());
    scene.state.list.send_replace(Some(newest.body().clone()));
    scene.state.record().censuses.clear();
    let fall = "usable relays fell to 60, from a usual 100".to_owned();
    assert!(!scene.warnings().contains(&fall));
    recall(&scene.state, &archive);
    assert!(scene.warnings().contains(&fall));
}
