//! The rendered health page, from what an authority has seen.

use std::{sync::Arc, time::Duration};

use lanternway_format::{
    Digest, Entry, Epoch, Flags, Handover, Height, Period, Seat, Signer, Timestamp,
    testing::{self, TestNetwork},
};
use lanternway_judge::{Knowledge, Policy, Thresholds, prober::Question};
use lanternway_net::Clock;
use lanternway_protocol::{Claim, Equivocation, Event, Topic, Waiting, message::Report};
use lanternway_server::Families;

use super::{
    CacheReading, Freshness, Refusal, Status, causes, gather, metrics, page, reports, results,
};
use crate::Observed;

mod ages;
mod identities;
mod judging;
mod links;
mod list;
mod present;
mod reboots;
mod votes;

const PERIOD: Period = Period(7);
const WELL: &str = "Nothing needs attention";
const KEY_EXPIRY: &str = "lanternway_peer_key_expiry_timestamp_seconds";

/// The first authority, just after the start of a period whose round went well.
struct Scene {
    net: TestNetwork,
    state: Arc<Observed>,
    linked: Vec<lanternway_format::PublicKey>,
    now: Timestamp,
}

pub fn observed(net: &TestNetwork, signer: Signer) -> Arc<Observed> {
    let knowledge = Knowledge::new(net.network.clone(), &signer.identity, Policy::default());
    Observed::new(
        knowledge,
        tokio::sync::watch::Sender::new(signer),
        Clock::system(),
    )
}

pub fn hourly() -> TestNetwork {
    TestNetwork::new(
        Timestamp::from_secs(1_800_000_000),
        Duration::from_secs(3600),
    )
}

impl Scene {
    fn new() -> Self {
        Self::signing_with(|signer| signer)
    }

    fn signing_with(change: impl FnOnce(Signer) -> Signer) -> Self {
        Self::of(hourly(), change)
    }

    fn of(net: TestNetwork, change: impl FnOnce(Signer) -> Signer) -> Self {
        let schedule = *net.network.schedule();
        let signer = change(net.signers[0].clone());
        let state = observed(&net, signer);
        let mut body = net.body(PERIOD, None, vec![testing::entry(0)]);
        body.voters = (0..9).map(Seat).collect();
        let document = net.trust().verify(net.sign_by(body, 0..9)).unwrap();
        state.list.send_replace(Some(document.body().clone()));
        {
            let mut record = state.record();
            (record.caught_up, record.first_round) = (true, Some(Period(1)));
            record.obstacle = None;
            record.add_publication(&document, schedule.cut(PERIOD) + Duration::from_secs(1));
        }
        let members = net.network.founders().members();
        Self {
            linked: members.iter().map(|member| member.identity).collect(),
            now: schedule.valid_after(PERIOD) + Duration::from_secs(60),
            net,
            state,
        }
    }

    fn tell(&self, event: Event) {
        self.state.record().add_event(event, self.now);
    }

    fn compare_clocks(&self, seat: usize, offset_ms: i64) {
        self.tell(Event::Clock {
            peer: self.net.signers[seat].identity,
            offset_ms,
            round_trip: Duration::ZERO,
        });
    }

    fn expect_handover(&self, seat: Seat, from: Period) {
        let mut handover = Handover {
            epoch: Epoch(1),
            from,
            seat,
            member: testing::member(9, &testing::key("authority", 9)),
            approvals: Vec::new(),
        };
        for (seat, identity) in (0..6).zip(&self.net.identities) {
            handover.approve(self.net.network.id(), Seat(seat), identity);
        }
        self.state.record().trust = self.net.trust().extended(&[handover]).unwrap();
    }

    fn status(&self) -> Status {
        self.status_with(|_, report| Some(report))
    }

    /// Each seat that is linked reports that it reaches the others, unless `edit` has it say otherwise or nothing.
    fn status_with(&self, edit: impl Fn(usize, Report) -> Option<Report>) -> Status {
        let own = Report {
            answered_by: self.linked.clone(),
            ..reports::own(&self.state, &self.linked, self.now)
        };
        for (seat, signer) in self.net.signers.iter().enumerate().skip(1) {
            let (peer, well) = (
                signer.identity,
                Report {
                    can_vote: true,
                    ..own.clone()
                },
            );
            if let Some(report) = edit(seat, well).filter(|_| self.linked.contains(&peer)) {
                self.tell(Event::Report { peer, report });
            }
        }
        gather::status(&self.state, &edit(0, own).unwrap(), self.now)
    }

    fn page(&self) -> String {
        let survey = self.state.record().survey.clone();
        page::render(&self.status(), survey.as_deref(), "", None, Duration::ZERO).into_string()
    }

    /// Checks that the page shows this alert at this level, and doesn't also say that all is well.
    #[track_caller]
    fn assert_alert(&self, level: &str, text: &str) {
        let page = self.page();
        let item = format!(r#"<li class="{level}"><b>{level}</b>{text}"#);
        assert!(page.contains(&item), "no `{item}` in {page}");
        assert_eq!(page.contains(WELL), level == "notice", "{page}");
    }
}

#[test]
fn a_clock_is_named_once_it_is_off_by_more_than_the_skew() {
    let scene = Scene::new();
    scene.compare_clocks(3, -10_000);
    assert!(scene.page().contains(WELL) && scene.page().contains("<td>-10 s</td>"));
    scene.compare_clocks(3, -11_000);
    scene.assert_alert("warning", "the clock of authority3 is 11 s behind this one");
    scene.tell(Event::WrongClock {
        offset_ms: 7_200_000,
    });
    scene.assert_alert(
        "critical",
        "This authority: its clock is 2 hours ahead of its peers'",
    );
}

#[test]
fn a_signing_key_is_named_for_its_last_30_days_and_after() {
    let with_hours_left = |hours: i64| {
        let scene = Scene::new();
        let until = scene.now.as_secs().saturating_add_signed(hours * 3600);
        (scene.state.signer).send_modify(|signer| signer.certificate.until = until);
        scene
    };
    assert!(with_hours_left(31 * 24).page().contains(WELL));
    with_hours_left(30 * 24).assert_alert(
        "warning",
        "This authority: the signing key of authority0 expires in 30 days",
    );
    let expired = with_hours_left(-2);
    expired.tell(Event::Obstacle(Some(Waiting::Key)));
    expired.assert_alert(
        "critical",
        "This authority: the signing key of authority0 has expired",
    );
    expired.assert_alert(
        "critical",
        "This authority: its signing key is not certified",
    );
}

#[test]
fn the_metric_of_a_keys_expiry_follows_the_key_that_is_in_use() {
    let scene = Scene::new();
    let expiry_of = |name: &str| -> u64 {
        let families = Families::default();
        metrics::of_peers(&families, &scene.status());
        let text = families.text();
        let series = format!(r#"{KEY_EXPIRY}{{authority="{name}"}} "#);
        let value = text.lines().find_map(|line| line.strip_prefix(&series));
        value.expect(&text).parse().unwrap()
    };
    let listed = |seat: usize| scene.net.signers[seat].certificate.until;
    assert_eq!(expiry_of("authority0"), listed(0));
    // A restored key, and then a renewed one. The document still names the first.
    for until in [scene.now.as_secs() + 7200, listed(0) + 86_400] {
        (scene.state.signer).send_modify(|signer| signer.certificate.until = until);
        assert_eq!(expiry_of("authority0"), until);
        assert_eq!(expiry_of("authority3"), listed(3));
    }
    let rules = include_str!("../../../packaging/alerts.yml");
    assert!(rules.contains(&format!("min by (authority) ({KEY_EXPIRY}) - time()")));
}

#[test]
fn a_pending_handover_names_both_authorities_and_is_a_warning_once_it_is_due() {
    for (from, level) in [(PERIOD.next(), "notice"), (PERIOD, "warning")] {
        let scene = Scene::new();
        scene.expect_handover(Seat(4), from);
        scene.assert_alert(
            level,
            "a hand-over is pending: seat 4, of authority4, to authority9",
        );
    }
}

#[test]
fn a_pending_handover_of_its_seat_does_not_change_the_addresses_that_it_checks() {
    let scene = Scene::new();
    scene.expect_handover(Seat(0), Period(1_000_000));
    let founder = scene.net.network.founders().member(Seat(0));
    assert_eq!(scene.state.own_member().as_ref(), founder);
}

#[test]
fn whoever_has_been_missing_ever_since_a_revocation_is_named() {
    for (since, is_named) in [(7, true), (6, false)] {
        let mut scene = Scene::new();
        let mut body = scene.net.body(PERIOD, None, Vec::new());
        (body.height, body.voters) = (Height(7), (0..7).map(Seat).collect());
        (body.keys[7].revoked_below, body.keys[7].revoked_since) = (2, Height(since));
        let document = scene.net.trust().verify(scene.net.sign_by(body, 0..7));
        let (document, cut) = (document.unwrap(), scene.net.network.schedule().cut(PERIOD));
        scene.state.list.send_replace(Some(document.body().clone()));
        scene.state.record().add_publication(&document, cut);
        scene.linked.pop();
        let text = "the revocation of a key of authority7 may not have reached authority8,";
        assert_eq!(scene.page().contains(text), is_named);
    }
}

#[test]
fn equivocation_is_shown_with_a_link_to_its_proof() {
    let scene = Scene::new();
    let vote = |subject: &[u8]| {
        let claim = Claim {
            topic: Topic::Vote { parent: Period(6) },
            epoch: Epoch(0),
            period: PERIOD,
            subject: Digest::of(subject),
        };
        claim.sign(&scene.net.network, &scene.net.signers[6], Seat(6))
    };
    let proof = Arc::new(Equivocation {
        first: vote(b"one"),
        second: vote(b"another"),
    });
    let link = format!(r#"href="/v1/proof/{}""#, Digest::of_value(&proof));
    scene.tell(Event::Equivocation(proof));
    scene.assert_alert("critical", "authority6 signed two conflicting messages");
    assert!(scene.page().contains(&link));
}

#[test]
fn a_fault_of_the_disk_is_shown_without_its_path_until_it_is_mended() {
    let scene = Scene::new();
    let note = |part, outcome: Result<(), &str>| scene.state.record().note(part, outcome);
    note("storage", Err("/secret/place: no space left"));
    note("bandwidth file", Err("/secret/place: it measures no relay"));
    scene.assert_alert("critical", "This authority: its disk refuses writes");
    scene.assert_alert("warning", "This authority: it has no usable bandwidth file");
    assert!(!scene.page().contains("secret"));
    note("storage", Ok(()));
    note("bandwidth file", Ok(()));
    assert!(scene.page().contains(WELL));
    scene.state.record().damaged_files.insert("journal".into());
    scene.assert_alert("warning", "This authority: its journal was damaged");
}

#[test]
fn a_reboot_is_safe_only_while_the_network_has_an_authority_to_spare() {
    let mut scene = Scene::new();
    scene.linked.truncate(7);
    assert!(scene.page().contains("is safe to reboot"));
    scene.linked.truncate(6);
    assert!(scene.page().contains("is not safe to reboot"));
}

#[test]
fn all_is_not_well_while_caches_have_no_current_list() {
    let scene = Scene::new();
    scene.state.record().caches = vec![CacheReading {
        address: "192.0.2.1:80".into(),
        nickname: None,
        periods_behind: Some(0),
        is_in_the_future: false,
        withholds: false,
        list: Some(Freshness::Stale),
    }];
    scene.assert_alert(
        "warning",
        "when they were last asked, caches had no current list",
    );
}

#[test]
fn an_authority_with_the_wrong_keys_says_that_it_has_no_seat() {
    let stranger = testing::signer(&testing::key("stranger", 0), 1, 0);
    let text = format!(
        "This authority: its identity key, {}, has no seat",
        stranger.identity
    );
    Scene::signing_with(|_| stranger).assert_alert("critical", &text);
}

#[tokio::test(start_paused = true)]
async fn an_authority_that_no_peer_reaches_says_so() {
    let scene = Scene::new();
    assert!(scene.page().contains(WELL));
    tokio::time::sleep(Duration::from_secs(3600)).await;
    scene.assert_alert(
        "critical",
        "This authority: it reaches its peers, and none reaches it",
    );
    scene.compare_clocks(3, 0);
    assert!(scene.page().contains(WELL));
}

#[test]
fn a_flag_that_a_relay_lacks_comes_with_its_cause() {
    let (scene, entry) = (Scene::new(), testing::entry(0));
    let entry = Entry {
        weight: 5000,
        ..entry
    };
    let long_after_the_founding = Height(1000);
    (scene.state.list)
        .send_modify(|list| Arc::make_mut(list.as_mut().unwrap()).height = long_after_the_founding);
    let identity = entry.profile.identity;
    for period in 1..=3 {
        scene
            .state
            .knowledge
            .history()
            .record(Period(period), [(identity, period != 2)]);
    }
    let asked = (identity, entry.profile.address().unwrap(), Question::First);
    scene.state.knowledge.findings.record(asked, false);
    let cause = |flag| causes::of(&scene.state, &entry, flag, scene.now);
    assert!(
        cause(Flags::GUARD)
            .unwrap()
            .starts_with("no opinion until its first vote")
    );
    (scene.state.knowledge.thresholds).send_replace(Some(Thresholds::ENOUGH));
    assert_eq!(cause(Flags::FAST), None);
    assert_eq!(
        cause(Flags::GUARD).unwrap(),
        "mean run of 1 period, needs 168; known for 3 periods, needs 192; up 66.6%, needs 98%"
    );
    assert!(
        cause(Flags::RUNNING)
            .unwrap()
            .starts_with("it failed a probe")
    );
}

#[test]
fn what_others_say_stays_text() {
    let hostile = || String::from("\"><b id=x>");
    let mut status = Scene::new().status();
    status.alerts = vec![super::Alert {
        level: super::Level::Notice,
        own: false,
        text: hostile(),
    }];
    status.caches = vec![CacheReading {
        address: hostile(),
        nickname: Some(hostile()),
        periods_behind: None,
        is_in_the_future: false,
        withholds: false,
        list: None,
    }];
    status.refusals = vec![Refusal {
        at: Timestamp(0),
        from: None,
        cause: hostile(),
    }];
    let results = results::render(
        None,
        None,
        &hostile(),
        1,
        &[],
        |_| Default::default(),
        |_, _| None,
    );
    let page = page::render(&status, None, &hostile(), Some(results), Duration::ZERO).into_string();
    assert_eq!(page.matches("&quot;&gt;&lt;b id=x&gt;").count(), 6);
    assert!(!page.contains("<b id=x"));
}

#[test]
fn neither_side_of_a_handover_that_goes_as_planned_is_in_a_critical_state() {
    use super::Level;
    let level_of = |scene: &Scene, text: &str| {
        let mut alerts = scene.status().alerts.into_iter();
        alerts.find(|it| it.text.contains(text)).unwrap().level
    };
    let newcomer = Scene::new();
    newcomer.expect_handover(Seat(4), Period(1_000_000));
    let identity = newcomer.state.record().trust.handovers()[0].member.identity;
    newcomer.state.record().identity = identity;
    assert_eq!(level_of(&newcomer, "waits for its seat"), Level::Notice);

    let leaver = Scene::new();
    leaver.expect_handover(Seat(0), PERIOD);
    leaver.state.record().obstacle = Some(lanternway_protocol::Waiting::NotSeated);
    assert_eq!(
        level_of(&leaver, "not in this period's committee"),
        Level::Warning
    );
    let handovers = leaver.state.record().trust.handovers().to_vec();
    leaver
        .state
        .list
        .send_modify(|list| Arc::make_mut(list.as_mut().unwrap()).handovers = handovers);
    assert_eq!(level_of(&leaver, "has been handed over"), Level::Warning);
}
