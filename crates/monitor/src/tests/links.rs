//! What there is to spare, by the links between all authorities.

use super::*;
use crate::Level;

impl Scene {
    /// Each pair is a seat, and one that it can't reach. Neither then has answers from the other.
    fn status_without(&self, breaks: &[(usize, usize)]) -> Status {
        self.status_with(|seat, report| Some(self.cut(seat, report, breaks)))
    }

    fn cut(&self, seat: usize, mut report: Report, breaks: &[(usize, usize)]) -> Report {
        let identity = |seat: usize| self.net.signers[seat].identity;
        for &(from, to) in breaks {
            if seat == from {
                report.reaches.retain(|it| *it != identity(to));
                report.answered_by.retain(|it| *it != identity(to));
            } else if seat == to {
                report.answered_by.retain(|it| *it != identity(from));
            }
        }
        report
    }
}

fn alerts(status: &Status) -> Vec<String> {
    let texts = status
        .alerts
        .iter()
        .map(|it| it.text.replace("authority", ""));
    texts.collect()
}

#[test]
fn a_link_between_two_others_that_is_broken_one_way_is_named_and_costs_a_spare() {
    let mut scene = Scene::new();
    let status = scene.status_without(&[(4, 5)]);
    assert_eq!(status.outlook.spare(), 2);
    assert_eq!(alerts(&status), ["4 can't reach 5"]);
    assert!(status.may_reboot().is_ok());

    scene.linked.truncate(7);
    let status = scene.status_without(&[(4, 5)]);
    assert!(
        status
            .may_reboot()
            .unwrap_err()
            .to_string()
            .contains("a link is broken")
    );
    let families = Families::default();
    metrics::of_network(&families, &status);
    metrics::of_mesh(&families, &status);
    for line in [
        "spare_authorities 0",
        "safe_to_reboot 0",
        r#"link_broken{from="authority4",to="authority5"} 1"#,
        r#"link_broken{from="authority5",to="authority4"} 0"#,
        r#"link_broken{from="authority5",to="authority8"} 0"#,
    ] {
        assert!(families.text().contains(line), "{line}");
    }

    scene.linked.truncate(6);
    let outlook = scene.status_without(&[(4, 5)]).outlook;
    assert_eq!(
        (outlook.spare(), outlook.level()),
        (-1, Some(Level::Critical))
    );
    assert!(
        outlook
            .to_string()
            .contains("Broken links may stop publication")
    );
}

#[test]
fn the_spare_is_that_of_the_largest_group_for_every_set_of_breaks_among_five() {
    let scene = Scene::new();
    let pairs = Vec::from_iter((0..5).flat_map(|from| (0..from).map(move |to| (from, to))));
    for chosen in 0..1 << pairs.len() {
        let breaks = (0..pairs.len()).filter(|bit| chosen >> bit & 1 == 1);
        let breaks = Vec::from_iter(breaks.map(|bit| pairs[bit]));
        let is_whole = |group: &u32| breaks.iter().all(|(a, b)| group >> a & group >> b & 1 == 0);
        let largest = (0..1 << 9).filter(is_whole).map(u32::count_ones).max();
        let spare = scene.status_without(&breaks).outlook.spare();
        assert_eq!(spare, i64::from(largest.unwrap()) - 6, "{breaks:?}");
    }
}

#[test]
fn two_liars_take_no_more_than_their_own_seats_and_hide_no_break() {
    let scene = Scene::new();
    let denials = Vec::from_iter((0..9).flat_map(|to| [(7, to), (8, to)]));
    let only = |seats: &[usize], breaks: &[_]| {
        let status = scene.status_with(|seat, report| match seats.contains(&seat) {
            true => Some(scene.cut(seat, report, breaks)),
            false => Some(report),
        });
        (status.outlook.spare(), alerts(&status))
    };
    assert_eq!(only(&[7, 8], &denials).0, 1);
    assert_eq!(only(&[3], &[(3, 8)]), (2, vec!["3 can't reach 8".into()]));
    assert_eq!(
        only(&[3], &[(8, 3)]),
        (2, vec!["3 had no timely answer from 8".into()])
    );
}

#[test]
fn links_between_peers_that_send_no_reports_are_unknown_and_give_nothing_to_spare() {
    for (reporting, spare) in [(9, 3), (8, 2), (7, 1), (6, 0), (5, 0), (1, 0)] {
        let status = Scene::new().status_with(|seat, report| (seat < reporting).then_some(report));
        assert_eq!(status.outlook.spare(), spare);
        assert_eq!(
            status.reboot_advice().contains("it doesn't know"),
            spare == 0
        );
        assert_eq!(
            status
                .outlook
                .to_string()
                .contains("Some links are unknown"),
            reporting < 9
        );
        assert_eq!(
            alerts(&status).concat().contains("7, 8 are unknown"),
            reporting < 8
        );
    }
}

#[test]
fn a_report_counts_for_four_pings() {
    for (age_ms, spare) in [(39_999, 3), (40_000, 0)] {
        let mut scene = Scene::new();
        scene.status();
        scene.now = scene.now + Duration::from_millis(age_ms);
        let status = scene.status_with(|seat, report| (seat == 0).then_some(report));
        assert_eq!(status.outlook.spare(), spare);
    }
}

#[test]
fn one_that_voted_in_the_last_round_and_cannot_now_is_no_spare() {
    let scene = Scene::new();
    let status = scene.status_with(|seat, report| {
        Some(Report {
            can_vote: seat != 3,
            ..report
        })
    });
    assert_eq!(status.outlook.spare(), 2);
    assert_eq!(alerts(&status), ["3 says that it can't vote"]);
    scene
        .state
        .record()
        .note("storage", Err::<(), _>("no space"));
    assert_eq!(scene.status().outlook.spare(), 2);
}
