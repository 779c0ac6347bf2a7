//! Old knowledge doesn't pass for the present.

use lanternway_format::Body;

use super::*;
use crate::Outcome;

const HOUR: Duration = Duration::from_secs(3600);

#[test]
fn after_a_pause_it_does_not_claim_to_know_what_the_others_did() {
    let mut scene = Scene::new();
    scene.status();
    scene.now = scene.now + HOUR * 5;
    // These answers waited in its sockets, and its links still seem up.
    for &peer in &scene.linked[1..] {
        scene.tell(Event::Clock {
            peer,
            offset_ms: 0,
            round_trip: HOUR * 5,
        });
    }
    let own = reports::own(&scene.state, &scene.linked, scene.now);
    let at_once = gather::status(&scene.state, &own, scene.now);
    let in_touch = scene.status_with(|seat, report| {
        let newest = if seat == 0 { PERIOD } else { Period(12) };
        Some(Report { newest, ..report })
    });
    for status in [at_once, in_touch] {
        assert!(
            status.rounds[1..5]
                .iter()
                .all(|it| it.outcome == Outcome::Unseen)
        );
        let page = page::render(&status, None, "", None, Duration::ZERO).into_string();
        for words in [
            "As far as this authority knows, clients have no usable list",
            "period 12 is overdue here, though the others may have published it",
        ] {
            assert!(page.contains(words), "{words}: {page}");
        }
        let families = Families::default();
        metrics::of_network(&families, &status);
        assert!(families.text().contains("rounds_overdue 5"));
    }
}

#[test]
fn the_document_that_it_holds_is_not_overdue_once_a_jump_of_its_clock_is_confirmed() {
    let scene = Scene::new();
    scene.tell(Event::JumpEnded { is_confirmed: true });
    assert!(scene.page().contains(WELL), "{:?}", scene.status().alerts);
}

#[test]
fn the_countdown_is_to_the_end_of_a_list_that_is_signed_and_not_yet_in_use() {
    // The list of period 7 lasts until period 11 begins.
    for (next, last) in [(Period(11), Period(11)), (Period(12), PERIOD)] {
        let mut scene = Scene::new();
        let schedule = *scene.net.network.schedule();
        let mut body = Body::clone(scene.state.list.borrow().as_ref().unwrap());
        (body.parent, body.period) = (Some(scene.net.sign(body.clone()).id()), next);
        body.valid_after = schedule.valid_after(next);
        scene.now = body.valid_after - HOUR / 3;
        scene.state.list.send_replace(Some(body.into()));
        let status = scene.status();
        let line = status.outlook.to_string();
        let end = schedule.usable_until(next);
        let coming = format!(
            "That of period {next} is signed, comes into use in 20 minutes, and is usable until {end} (in 4.3 hours)."
        );
        assert!(
            line.contains(&coming) && !line.contains("(in 20 minutes)"),
            "{line}"
        );
        let families = Families::default();
        metrics::of_network(&families, &status);
        let expiry = format!(
            "list_expiry_timestamp_seconds {}",
            schedule.usable_until(last).as_secs()
        );
        assert!(families.text().contains(&expiry));
    }
}
