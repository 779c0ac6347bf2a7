//! "Safe to reboot" is said only on evidence, and the simulator takes it at its word.

use lanternway_sim::{
    Disk, Fault, Hosts, LinkFault, Plan, Restart, Told, Trigger, schedule, time_of,
};

use lanternway_protocol::Timing;

use super::*;
use crate::NoPass;

/// Seven are linked, so there is one to spare.
fn with_one_spare() -> Scene {
    let mut scene = Scene::new();
    scene.linked.truncate(7);
    assert!(scene.status().may_reboot().is_ok());
    scene
}

#[test]
fn a_peer_that_answers_pings_and_has_stopped_reporting_is_no_spare() {
    let mut scene = with_one_spare();
    scene.now = scene.now + Duration::from_secs(40);
    let status = scene.status_with(|seat, report| (seat != 3).then_some(report));
    assert!(status.may_reboot().is_err());
}

#[test]
fn a_peer_that_cannot_merge_is_no_spare_whatever_it_reports() {
    let (scene, seat, versions) = (with_one_spare(), Seat(3), vec![0]);
    scene.tell(Event::MergeVersions { seat, versions });
    assert!(scene.status().may_reboot().is_err());
}

#[test]
fn a_peer_whose_key_is_heard_to_be_revoked_is_no_spare_whatever_it_reports() {
    let scene = with_one_spare();
    let peer = &scene.net.signers[3];
    scene.tell(Event::Revoked(
        [(peer.identity, peer.certificate.serial + 1)].into(),
    ));
    assert!(scene.status().may_reboot().is_err());
    assert!(
        scene
            .page()
            .contains("authority3 last signed with is revoked")
    );
}

#[test]
fn no_reboot_is_safe_on_a_system_clock_that_has_jumped() {
    let scene = Scene::new();
    scene.tell(Event::ClockJumped {
        by_ms: 86_400_000,
        time: scene.now,
    });
    assert!(
        scene
            .status()
            .may_reboot()
            .unwrap_err()
            .to_string()
            .contains("clock")
    );
}

#[test]
fn a_clock_that_is_too_slow_for_its_vote_to_count_fails_health() {
    let scene = Scene::new();
    scene.tell(Event::WrongClock {
        offset_ms: -1_200_000,
    });
    assert!(
        scene
            .status()
            .unhealthy
            .unwrap()
            .contains("behind its peers'")
    );
}

#[test]
fn one_member_that_keeps_all_on_an_old_merge_version_raises_a_warning() {
    let scene = Scene::new();
    let in_use = scene.status().merge_version;
    for seat in (0..9).map(Seat) {
        let versions = Vec::from_iter(in_use..=in_use + u32::from(seat != Seat(8)));
        scene.tell(Event::MergeVersions { seat, versions });
    }
    assert!(
        !scene.page().contains(WELL) && scene.page().contains("offered by authority8; the faults")
    );
}

/// The list before the reboot.
const LAST: Period = Period(2);

/// So long after that list's cut.
fn after(seconds: u64) -> Duration {
    time_of(schedule().cut(LAST)) + Duration::from_secs(seconds)
}

/// When the operator of host 0 asks. The next cut is 10 s later.
const ASKED_S: u64 = 50;

/// Two are down throughout.
fn plan(seed: u64) -> Plan {
    Plan {
        seed,
        periods: LAST.0 + 1,
        down: Hosts::from_iter(7..9),
        latency: Duration::from_millis(30),
        ..Plan::default()
    }
}

/// Host 0's status, by what each authority's protocol has told it. Every link between running hosts seems up.
fn status_when_asked(plan: &Plan) -> Status {
    let net = TestNetwork::new(schedule().genesis, schedule().length);
    let states = Vec::from_iter(
        net.signers[..7]
            .iter()
            .map(|signer| observed(&net, signer.clone())),
    );
    let wall = |at: Duration| schedule().genesis - time_of(schedule().genesis) + at;
    let diary = plan.diary().into_iter();
    for (at, host, told) in diary.take_while(|it| it.0 < after(ASKED_S)) {
        match told {
            Told::Event(event) => states[host].record().add_event(event, wall(at)),
            Told::Document(document) => {
                states[host].record().add_publication(&document, wall(at));
                states[host]
                    .list
                    .send_replace(Some(document.body().clone()));
            }
        }
    }
    let (now, linked) = (
        wall(after(ASKED_S)),
        Vec::from_iter(net.signers[..7].iter().map(|it| it.identity)),
    );
    for (state, &peer) in states.iter().zip(&linked).skip(1) {
        let report = reports::own(state, &linked, now);
        states[0]
            .record()
            .add_event(Event::Report { peer, report }, now);
    }
    let own = reports::own(&states[0], &linked, now);
    gather::status(&states[0], &own, now)
}

fn reboot(host: usize, at: Duration, downtime_s: u64) -> (std::ops::Range<Duration>, Fault) {
    let crash = Fault::Crash {
        host,
        trigger: Trigger::AtOnce,
        downtime: Duration::from_secs(downtime_s),
        restart: Restart {
            reboots: true,
            disk: Disk::Kept,
        },
    };
    (at..at + Duration::from_secs(1), crash)
}

/// If a reboot is called safe, it is done and overruns, and the next list must be on time. Returns whether it was.
fn follow_advice(mut plan: Plan) -> bool {
    let advice = status_when_asked(&plan).may_reboot();
    println!("seed {}: {advice:?}", plan.seed);
    if advice.is_err() {
        return false;
    }
    plan.faults.push(reboot(0, after(ASKED_S), 60));
    let (next, diary) = (LAST.next(), plan.diary());
    let mut in_time = diary
        .iter()
        .filter(|it| it.0 <= time_of(schedule().deadline(next)));
    assert!(
        in_time.any(|it| matches!(&it.2, Told::Document(list) if list.period() == next)),
        "a reboot that was called safe stopped the list: {plan:?}"
    );
    true
}

fn with_a_break(seed: u64, from: usize, to: usize, at_s: u64) -> Plan {
    let mut fault = LinkFault {
        loss: 1.0,
        ..LinkFault::default()
    };
    fault.links[from] = Hosts::from_iter([to]);
    Plan {
        link_faults: vec![(after(at_s)..after(200), fault)],
        ..plan(seed)
    }
}

#[test]
#[ignore = "long"]
fn whenever_a_reboot_is_called_safe_the_next_list_comes_without_that_authority() {
    for host in 1..7 {
        let (seed, from_s) = (host as u64, 4 * host as u64);
        let with = |fault| Plan {
            faults: vec![fault],
            ..plan(seed)
        };
        assert!(follow_advice(plan(seed)), "seed {seed}");
        assert!(
            follow_advice(with(reboot(host, after(from_s), 3))),
            "seed {seed}"
        );
        follow_advice(with(reboot(host, after(from_s), 100)));
        follow_advice(with_a_break(seed, host, host % 6 + 1, from_s));
        for fault in [
            Fault::Pause { host },
            Fault::Stall {
                host,
                peers: Hosts::from_iter([host % 6 + 1]),
            },
            Fault::NewKey {
                host,
                revokes: true,
            },
            Fault::ClockJump {
                host,
                error_ms: -20_000,
            },
        ] {
            follow_advice(with((after(from_s)..after(200), fault)));
        }
    }
}

#[test]
fn a_link_that_broke_seconds_ago_ends_the_leave_to_reboot() {
    follow_advice(with_a_break(1, 1, 2, ASKED_S - 8));
}

/// `docs/proven-limits.md` shows that no advice can know of the latest breaks.
#[test]
fn a_break_that_the_advice_misses_is_within_the_time_that_it_states() {
    let status = status_when_asked(&plan(1));
    assert!(
        status
            .reboot_advice()
            .ends_with("(a fault of the last 9 s may not show yet, nor a link that has grown slow since the last round)")
    );
    let blind_s = status.outlook.blind_ms as u64 / 1000;
    for age_s in blind_s..=blind_s + Timing::new(&schedule()).ping.as_secs() {
        assert!(!follow_advice(with_a_break(1, 1, 2, ASKED_S - age_s)));
    }
}

#[test]
fn a_line_that_is_too_thin_for_the_votes_ends_the_leave_to_reboot() {
    let thin = |thin_factor| Plan {
        thin_lines: Hosts::from_iter([1]),
        thin_factor,
        ..plan(1)
    };
    assert!(follow_advice(thin(100)));
    assert!(!follow_advice(thin(400)));
}

#[test]
#[should_panic(expected = "the thin line was counted")]
fn so_does_a_line_that_has_grown_as_thin_since_the_last_round() {
    let is_called_safe = |thin_from| {
        let plan = Plan {
            thin_lines: Hosts::from_iter([1]),
            thin_factor: 400,
            thin_from,
            ..plan(1)
        };
        status_when_asked(&plan).may_reboot().is_ok()
    };
    assert!(!is_called_safe(Duration::ZERO));
    assert!(!is_called_safe(after(20)), "the thin line was counted");
}

#[test]
fn a_link_that_was_slow_under_the_votes_counts_again_only_after_the_next_round() {
    let scene = Scene::new();
    let (schedule, peer) = (scene.net.network.schedule(), scene.net.signers[3].identity);
    let answer = |asked: Timestamp, seconds| {
        let round_trip = Duration::from_secs(seconds);
        let event = Event::Clock {
            peer,
            offset_ms: 0,
            round_trip,
        };
        scene.state.record().add_event(event, asked + round_trip);
    };
    let counts = |now| {
        answer(now, 0);
        reports::own(&scene.state, &scene.linked, now).answered_by == [peer]
    };
    let (cut, next) = (schedule.cut(PERIOD), PERIOD.next());
    answer(cut, 13);
    answer(cut + Duration::from_secs(13), 60);
    assert!(counts(scene.now));
    answer(cut + Duration::from_secs(12), 14);
    let times = [scene.now, schedule.cut(next), schedule.deadline(next)];
    assert_eq!(times.map(counts), [false, false, true]);
}

#[test]
fn what_it_could_not_see_or_try_is_not_checked_and_what_it_saw_fails() {
    let word = |status: Status| NoPass::word(status.may_reboot().as_ref().err());
    let mut scene = with_one_spare();
    let silent = scene.status_with(|seat, report| {
        Some(Report {
            answered_by: Vec::new(),
            ..report.clone()
        })
        .filter(|_| seat == 3)
        .or(Some(report))
    });
    assert_eq!(word(silent), "not-checked");
    (scene.state.record()).note_next_start(Err(NoPass::not_checked("wider")));
    assert_eq!(word(scene.status()), "not-checked");
    assert!(!scene.page().contains(WELL) && scene.page().contains("(not checked)"));
    (scene.state.record()).note_next_start(Err(NoPass::failed("taken")));
    assert_eq!(word(scene.status()), "failed");
    scene.state.record().note_next_start(Ok(()));
    assert_eq!(word(scene.status()), "passed");
    scene.linked.truncate(6);
    assert_eq!(word(scene.status()), "failed");
}

#[tokio::test(start_paused = true)]
async fn peers_hear_of_a_failed_write_though_the_protocol_waits_behind_it() {
    let (scene, start) = (Scene::new(), tokio::time::Instant::now());
    let well = reports::own(&scene.state, &scene.linked, scene.now);
    let own = || lanternway_protocol::message::Report {
        can_vote: start.elapsed() < Duration::from_secs(30),
        ..well.clone()
    };
    let (links, heard) = std::sync::mpsc::channel();
    let telling = crate::telling::keep_telling(
        &scene.state,
        own,
        |_, _| {},
        |it| links.send(it.can_vote).unwrap(),
    );
    let _ = tokio::time::timeout(Duration::from_secs(32), telling).await;
    assert_eq!(Vec::from_iter(heard.try_iter()), [false]);
}
