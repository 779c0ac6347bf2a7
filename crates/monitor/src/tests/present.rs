//! What is said follows from what is true now, whatever happened before.

use std::ops::Range;

use lanternway_format::{Body, Document, KeyCertificate, Network, VoidPeriods};
use lanternway_protocol::{Step, Waiting};
use lanternway_server::Archive;

use super::*;
use crate::{
    Level, Outcome, Reboot, absence,
    record::{CHANGED_NETWORK, CONFIGURATION, KEYS, NETWORK_FILE, ROOM, STORAGE},
};

const HOUR: Duration = Duration::from_secs(3600);

impl Scene {
    fn document(&self, period: Period, seats: Range<u8>, edit: fn(&mut Body)) -> Document {
        let mut body = self.net.body(period, None, Vec::new());
        body.voters = seats.clone().map(Seat).collect();
        edit(&mut body);
        self.net
            .trust()
            .verify(self.net.sign_by(body, seats))
            .unwrap()
    }

    /// The next round, in which these seats take part. The time is then just after its period starts.
    pub(super) fn play_round(&mut self, seats: Range<u8>, edit: fn(&mut Body)) {
        self.now = self.now + HOUR;
        let schedule = self.net.network.schedule();
        let period = schedule.period_at(self.now);
        let document = self.document(period, seats.clone(), edit);
        self.state.list.send_replace(Some(document.body().clone()));
        let mut record = self.state.record();
        for (seat, step) in seats.map(|seat| (Seat(seat), Step::Vote)) {
            record.add_event(Event::Step { period, seat, step }, schedule.cut(period));
        }
        record.add_publication(&document, schedule.cut(period));
        record.trust.learn(&document);
    }

    /// Forgets the rounds, and starts again with this on the disk.
    fn restart(&self, stored: Option<&Document>) {
        let mut record = self.state.record();
        record.periods.clear();
        record.add_start(stored, self.now);
        let (period, reason) = (PERIOD, Waiting::Clock);
        record.add_event(Event::Waiting { period, reason }, self.now);
    }

    #[track_caller]
    pub(super) fn assert_well(&self) {
        assert!(self.page().contains(WELL), "{:#?}", self.status().alerts);
    }
}

#[test]
fn a_restart_after_the_round_raises_no_alert() {
    let scene = Scene::new();
    scene.restart(Some(&scene.document(PERIOD, 0..9, |_| {})));
    scene.assert_well();
    assert_eq!(
        scene.status().history.last().unwrap().outcome,
        Outcome::Unseen
    );
    scene.restart(None);
    scene.assert_alert("critical", "period 7 is overdue");
}

#[test]
fn a_restart_within_the_round_makes_no_step_late() {
    let mut scene = Scene::new();
    scene.now = scene.net.network.schedule().cut(PERIOD) + HOUR / 10;
    scene.restart(None);
    let (period, step) = (PERIOD, Step::Vote);
    (0..9)
        .map(Seat)
        .for_each(|seat| scene.tell(Event::Step { period, seat, step }));
    let document = scene.document(PERIOD, 0..9, |_| {});
    scene.state.record().add_publication(&document, scene.now);
    scene.now = scene.now + HOUR / 2;
    assert_eq!(scene.status().rounds[0].lapse_summary(), "");
}

#[test]
fn an_authority_whose_keys_are_all_revoked_is_unhealthy() {
    let mut scene = Scene::new();
    scene.play_round(1..9, |body| body.keys[1].revoked_since = Height(1));
    assert_eq!(scene.status().unhealthy, None);
    scene.play_round(1..9, |body| {
        (body.keys[0].revoked_below, body.keys[0].revoked_since) = (u32::MAX, Height(1));
    });
    scene.tell(Event::Obstacle(Some(Waiting::Key)));
    scene.assert_alert(
        "critical",
        "This authority: every signing key that it has is revoked",
    );
}

#[test]
fn it_is_unhealthy_and_no_spare_for_just_as_long_as_the_protocol_would_not_vote() {
    use Waiting::{CatchingUp, Displaced, Key, Lost, NoDocument, NotSeated, SittingOut};
    let scene = Scene::new();
    for reason in [
        Waiting::Clock,
        CatchingUp,
        SittingOut,
        NoDocument,
        NotSeated,
        Key,
        Lost,
        Displaced,
    ] {
        scene.tell(Event::Obstacle(Some(reason)));
        let status = scene.status();
        assert!(status.unhealthy.is_some(), "{reason}");
        assert_eq!(status.outlook.spare(), 2);
        scene.tell(Event::Obstacle(None));
        scene.assert_well();
    }
}

#[test]
fn a_peers_key_is_the_one_that_it_signs_with() {
    let mut scene = Scene::new();
    let signer = &mut scene.net.signers[3];
    let span = scene.now - HOUR * 9000..scene.now + HOUR * 3;
    let (identity, serial) = (&scene.net.identities[3], signer.certificate.serial);
    signer.certificate = KeyCertificate::issue(identity, signer.key.public(), serial, 0, span);
    scene.play_round(0..9, |body| body.keys[3].certificate.until += 365 * 86_400);
    scene.assert_alert(
        "warning",
        "the signing key of authority3 expires in 2 hours",
    );
}

#[test]
fn an_authority_that_reaches_too_few_peers_to_vote_is_unhealthy() {
    let mut scene = Scene::new();
    scene.linked.truncate(2);
    assert_eq!(scene.status().unhealthy, None, "its vote still counted");
    scene.play_round(1..9, |_| {});
    scene.assert_alert(
        "critical",
        "This authority: it reaches 1 of its peers and needs 5",
    );
    scene.linked = (scene.net.signers[..6].iter().map(|it| it.identity)).collect();
    assert_eq!(scene.status().unhealthy, None);
}

#[test]
fn authorities_that_are_back_are_not_said_to_be_failing() {
    for (were_away, level, words) in [
        (true, Level::Warning, "depends on authorities that are back"),
        (false, Level::Critical, "Nothing can be published"),
    ] {
        let mut scene = Scene::new();
        let all = scene.linked.clone();
        scene.play_round(0..6, |_| {});
        if were_away {
            scene.linked.truncate(6);
            scene.status();
        }
        scene.linked = [&all[..5], &all[6..]].concat();
        let outlook = scene.status().outlook;
        assert!(outlook.to_string().contains(words), "{outlook}");
        assert_eq!((outlook.level(), outlook.spare()), (Some(level), -1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_hangs_is_unhealthy_and_not_taken_for_a_closed_port() {
    let scene = Scene::new();
    let blames_port = || scene.page().contains("none reaches it");
    scene.state.record().begin_write();
    assert_eq!(scene.status().unhealthy, None);
    tokio::time::sleep(HOUR).await;
    scene.assert_alert(
        "critical",
        "This authority: its disk has not finished a write",
    );
    assert!(scene.status().unhealthy.is_some() && !blames_port());
    scene.state.record().end_write();
    assert!(scene.status().unhealthy.is_none() && !blames_port());
}

#[test]
fn a_document_that_binds_the_next_to_a_higher_merge_version_says_so() {
    let scene = Scene::new();
    let set = |used, next| {
        let mut body = lanternway_format::Body::clone(scene.state.list.borrow().as_ref().unwrap());
        body.merge_version = used;
        body.merge_plan = Some(lanternway_format::MergePlan {
            next,
            highest: 4,
            ordered_from: Period(0),
            before: None,
        });
        scene.state.list.send_replace(Some(body.into()));
    };
    set(3, 4);
    scene.assert_alert(
        "notice",
        "the next document moves from merge version 3 to 4",
    );
    for version in [3, 4] {
        set(version, version);
        assert!(!scene.page().contains("the next document moves"));
    }
}

#[test]
fn key_proofs_that_are_set_without_effect_raise_an_alert() {
    let scene = Scene::new();
    let set = |change: fn(&mut lanternway_format::Body)| {
        let mut body = lanternway_format::Body::clone(scene.state.list.borrow().as_ref().unwrap());
        lanternway_format::testing::prove_keys(&mut body);
        change(&mut body);
        scene.state.list.send_replace(Some(body.into()));
    };
    set(|body| body.required_version = None);
    scene.assert_alert(
        "warning",
        "the parameter `key-proofs` is set, and has no effect: it needs",
    );
    set(|body| body.required_version.as_mut().unwrap().from = body.valid_until);
    scene.assert_alert(
        "notice",
        "the parameter `key-proofs` is set, and has no effect: it waits",
    );
    set(|_| {});
    assert!(!scene.page().contains("has no effect"));
}

#[test]
fn one_that_signs_and_never_votes_is_not_working_even_just_after_a_document() {
    let mut scene = Scene::new();
    let schedule = *scene.net.network.schedule();
    for period in [PERIOD.next(), PERIOD.next().next()] {
        scene.now = schedule.cut(period);
        for (seat, step) in (0..8).map(|seat| (Seat(seat), Step::Vote)) {
            scene.tell(Event::Step { period, seat, step });
        }
        let document = scene.document(period, 0..9, |body| body.voters.truncate(8));
        scene.state.list.send_replace(Some(document.body().clone()));
        scene.state.record().add_publication(&document, scene.now);
    }
    assert_eq!(scene.status().outlook.working, 8);
}

#[tokio::test(start_paused = true)]
async fn a_revoked_key_is_not_taken_for_a_closed_port() {
    let scene = Scene::new();
    tokio::time::sleep(HOUR).await;
    for is_revoked in [true, false] {
        scene.state.record().is_refused_as_revoked = is_revoked;
        assert_eq!(scene.page().contains("none reaches it"), !is_revoked);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_is_not_taken_for_a_closed_port() {
    let scene = Scene::new();
    let blames_port = || scene.page().contains("none reaches it");
    scene.state.record().note(STORAGE, Err::<(), _>("no space"));
    tokio::time::sleep(HOUR).await;
    assert!(!blames_port());
    scene.state.record().note(STORAGE, Ok::<_, &str>(()));
    assert!(!blames_port());
    tokio::time::sleep(HOUR).await;
    assert!(blames_port());
}

#[test]
fn nobody_is_blamed_for_a_void_period() {
    let mut net = hourly();
    let mut file = net.network.file().clone();
    let (first, last) = (Period(8), Period(9));
    file.void.push(VoidPeriods { first, last });
    net.network = Arc::new(Network::new(file).unwrap());
    let mut scene = Scene::of(net, |signer| signer);
    scene.now = scene.now + HOUR;
    scene.tell(Event::Waiting {
        period: first,
        reason: Waiting::Void,
    });
    let status = scene.status();
    let alerts: Vec<_> = status.alerts.iter().map(|it| &it.text).collect();
    assert_eq!(alerts, ["the network file declares period 8 void"]);
    assert_eq!(
        (status.outlook.working, status.rounds[0].lapses().count()),
        (9, 0)
    );
    let void_cut = scene.net.network.schedule().cut(last);
    assert!(matches!(status.reboot, Reboot::SafeIfBackBy(time) if time > void_cut));
    scene.now = scene.now + HOUR * 2;
    scene.assert_alert("critical", "This authority: no document for period 10");
}

#[test]
fn it_is_not_healthy_once_its_last_list_expires_among_void_periods() {
    let mut net = hourly();
    let mut file = net.network.file().clone();
    let (first, last) = (Period(8), Period(20));
    file.void.push(VoidPeriods { first, last });
    net.network = Arc::new(Network::new(file).unwrap());
    let scene = Scene::of(net, |signer| signer);
    let after =
        |hours| super::super::health::health(&scene.state, &scene.linked, scene.now + HOUR * hours);
    assert_eq!(after(3).unwrap(), "serving period 7; period 10 is void");
    assert!(after(4).unwrap_err().contains("has expired"));

    // The first list after them is signed before it starts.
    let mut next = Body::clone(scene.state.list.borrow().as_ref().unwrap());
    next.parent = Some(scene.net.sign(next.clone()).id());
    next.period = last.next();
    scene.state.list.send_replace(Some(Arc::new(next)));
    assert!(after(13).unwrap_err().contains("has expired"));
    assert_eq!(after(14).unwrap(), "serving period 21");
}

#[test]
fn the_count_of_caches_says_how_old_it_is() {
    let scene = Scene::new();
    scene.state.record().caches_asked_at = Some(scene.now - HOUR * 3 / 4);
    assert!(
        scene
            .page()
            .contains("asked had a current list, 45 minutes ago.")
    );
}

#[test]
fn no_shortfall_is_quoted_for_a_flag_on_which_it_abstains() {
    let mut scene = Scene::new();
    scene.play_round(0..9, |body| body.height = Height(1000));
    let entry = Entry {
        weight: 5000,
        ..testing::entry(0)
    };
    (scene.state.knowledge.history()).record(Period(1), [(entry.profile.identity, true)]);
    (scene.state.knowledge.thresholds).send_replace(Some(Thresholds::ENOUGH));
    assert_eq!(
        causes::of(&scene.state, &entry, Flags::GUARD, scene.now).unwrap(),
        "no opinion until it has watched the relay for longer"
    );
}

#[test]
fn a_search_cannot_turn_the_pages_text_round() {
    let uri = "/?q=%E2%81%A9a%E2%80%AEb".parse().unwrap();
    assert_eq!(page::query(&uri), "ab");
}

#[test]
fn a_cache_that_holds_a_list_of_the_future_does_not_keep_up() {
    let scene = Scene::new();
    let hold = |newest| {
        let (cache, periods) = (
            ("192.0.2.1:80".into(), None),
            (PERIOD, Some(Period(newest))),
        );
        let reading = CacheReading::new(cache, periods, scene.net.network.schedule(), scene.now);
        scene.state.record().caches = vec![reading];
    };
    hold(PERIOD.0 + 1);
    scene.assert_well();
    hold(PERIOD.0 + 100);
    scene.assert_alert("warning", "1 of 1 caches lag");
    assert!(scene.status().cache_summary().starts_with("0 of 1"));
    assert!(
        scene
            .page()
            .contains("needs the network file that voids it")
    );
}

#[test]
fn a_reboot_is_not_safe_while_a_file_that_the_start_needs_is_unfit() {
    for file in [CONFIGURATION, NETWORK_FILE, KEYS] {
        let scene = Scene::new();
        scene.state.record().note(file, Err::<(), _>("it is empty"));
        let advice = scene.status().reboot_advice();
        assert!(
            advice.starts_with("not safe") && advice.contains(file),
            "{advice}"
        );
    }
    let scene = Scene::new();
    (scene.state.record()).note(crate::record::REJECT_FILES, Err::<(), _>("it is gone"));
    assert!(
        scene
            .status()
            .reboot_advice()
            .contains("would forget the ids")
    );
    let scene = Scene::new();
    scene
        .state
        .record()
        .note(CHANGED_NETWORK, Err::<(), _>("it has changed"));
    scene.assert_alert(
        "warning",
        "This authority: it runs by an older network file",
    );
    assert!(scene.status().reboot_advice().starts_with("safe"));
}

#[test]
fn whoever_may_lack_a_revocation_is_still_named_after_a_restart() {
    for (last_seen, is_named) in [(3, true), (4, false)] {
        let (mut scene, folder) = (Scene::new(), tempfile::tempdir().unwrap());
        let archive = Archive::open(folder.path(), &scene.net.network, Clock::system()).unwrap();
        let mut newest = None::<Document>;
        for period in 1..=PERIOD.0 {
            let mut body = scene.net.body(Period(period), newest.as_ref(), Vec::new());
            if period >= 4 {
                (body.keys[7].revoked_below, body.keys[7].revoked_since) = (2, Height(4));
            }
            let seats = (0..7).chain((period <= last_seen).then_some(8));
            body.voters = seats.clone().map(Seat).collect();
            newest = Some(
                scene
                    .net
                    .trust()
                    .verify(scene.net.sign_by(body, seats))
                    .unwrap(),
            );
            archive.insert(newest.clone().unwrap()).unwrap();
        }
        let newest = newest.unwrap();
        scene.state.list.send_replace(Some(newest.body().clone()));
        scene.restart(Some(&newest));
        absence::recall(&scene.state, &archive, &newest);
        scene.linked.pop();
        assert_eq!(
            scene.page().contains("may not have reached authority8"),
            is_named
        );
    }
}

#[test]
fn one_that_has_gone_silent_is_named_as_holding_up_the_move() {
    let mut scene = Scene::new();
    let offer = |scene: &Scene, seats: Range<u8>| {
        for seat in seats.map(Seat) {
            let versions = vec![3, 4];
            scene.tell(Event::MergeVersions { seat, versions });
        }
    };
    let play = |scene: &mut Scene, edit| {
        scene.play_round(0..8, edit);
        offer(scene, 0..8);
    };
    offer(&scene, 0..9);
    scene.linked.pop();
    let is_said = |scene: &Scene, text| {
        scene
            .status()
            .alerts
            .iter()
            .any(|it| it.text.contains(text))
    };
    for _ in 0..2 {
        play(&mut scene, |body| body.merge_version = 3);
    }
    assert!(scene.status().authorities[8].merge_versions.is_empty());
    assert!(is_said(
        &scene,
        "merge version 4 is not yet offered by authority8"
    ));
}

#[test]
fn one_whose_offer_reaches_no_list_is_named_as_holding_up_the_move() {
    for (voters, is_named) in [(0..8, true), (0..9, false)] {
        let mut scene = Scene::new();
        scene.play_round(voters, |body| body.merge_version = 3);
        for seat in (0..9).map(Seat) {
            let versions = vec![3, 4];
            scene.tell(Event::MergeVersions { seat, versions });
        }
        let alert = "<b>warning</b>merge version 4 is not yet offered by authority8;";
        assert_eq!(scene.page().contains(alert), is_named);
    }
}

#[test]
fn catching_up_is_not_critical_for_a_newcomer_with_the_current_list() {
    use lanternway_protocol::Loss;
    for (loss, wait, level) in [
        (Loss::NewSeat, Duration::ZERO, "warning"),
        (Loss::NewSeat, HOUR, "critical"),
        (Loss::Copied, Duration::ZERO, "critical"),
    ] {
        let mut scene = Scene::new();
        scene.tell(Event::Lost(loss));
        scene.state.record().obstacle = Some(Waiting::Lost);
        scene.now = scene.now + wait;
        scene.assert_alert(level, "This authority: catching up, since");
    }
}

#[test]
fn a_list_whose_relays_are_mostly_unusable_needs_attention() {
    let mut scene = Scene::new();
    scene.play_round(0..9, |body| {
        body.entries = (0..3).map(testing::entry).collect();
        body.entries.sort_by_key(Entry::id);
        (body.entries[..2].iter_mut()).for_each(|it| it.flags = Flags::RUNNING);
    });
    assert!(scene.page().contains("use 2 of the 3 relays") && !scene.page().contains(WELL));
}

#[test]
fn a_parameter_that_it_votes_for_and_that_never_appears_needs_attention() {
    let mut scene = Scene::new();
    scene.state.knowledge.policy.send_modify(|policy| {
        let params = &mut Arc::make_mut(policy).settings.params;
        params.insert("max-per-ipv4".parse().unwrap(), 4);
    });
    (0..3).for_each(|_| scene.play_round(0..9, |_| {}));
    assert!(scene.page().contains("max-per-ipv4"), "nothing says so");
}

#[test]
fn a_parameter_that_the_merge_version_lacks_is_not_blamed_on_the_operators() {
    for (version, cause) in [(4, "it takes merge version 5"), (5, "votes alike")] {
        let scene = Scene::new();
        scene.state.knowledge.policy.send_modify(|policy| {
            let params = &mut Arc::make_mut(policy).settings.int_params;
            *params = serde_json::from_str(r#"{"bias": -5}"#).unwrap();
        });
        (scene.state.list)
            .send_modify(|list| Arc::make_mut(list.as_mut().unwrap()).merge_version = version);
        assert!(scene.page().contains(cause), "version {version}");
    }
}

#[test]
fn one_whose_disk_is_nearly_full_is_no_spare_though_no_write_has_failed() {
    let scene = Scene::new();
    scene.state.record().note(ROOM, Err::<(), _>("0 bytes"));
    let verdict = crate::health::can_vote(&scene.state, scene.state.clock.now());
    assert!(verdict.unwrap_err().contains("no room"));
}
