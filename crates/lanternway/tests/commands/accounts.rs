//! `status` and `audit proof`, among authorities whose answers differ.

use std::time::Duration;

use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Body, Digest, Epoch, Handover, Period, Seat, VoidPeriods, binary};
use lanternway_monitor::{Alert, Level, Outlook, Peer, Proof, Reboot, Status};
use lanternway_net::{system_time, wire};
use lanternway_protocol::{Claim, Equivocation, Topic};
use tempfile::TempDir;

use crate::checks::{failed, not_checked};
use crate::stand_in::{GONE, StandIn};
use crate::support::{run, succeed};

const STATUS: &str = "status --network network.toml";
const PROOFS: &str = "audit proof --network network.toml";
const WELL: &str = "Nothing needs attention";
const HOUR: Duration = Duration::from_secs(3600);

/// Nine founders at the start of period 5, and a server to spare.
struct Nine {
    net: TestNetwork,
    servers: Vec<StandIn>,
    folder: TempDir,
}

impl Nine {
    fn new() -> Self {
        let nine = Self {
            net: TestNetwork::new(system_time() - HOUR * 4, HOUR),
            servers: (0..10).map(|_| StandIn::start(5, 404)).collect(),
            folder: tempfile::tempdir().unwrap(),
        };
        nine.write_network(|seat| &nine.servers[seat].url, &[]);
        nine
    }

    fn write_network<'a>(&self, url: impl Fn(usize) -> &'a str, fallbacks: &[String]) {
        let mut file = self.net.network.file().clone();
        for (seat, member) in file.authorities.iter_mut().enumerate() {
            member.url = url(seat).into();
        }
        file.fallbacks = fallbacks.into();
        std::fs::write(self.folder.path().join("network.toml"), file.to_toml()).unwrap();
    }

    /// Gives the last seat to the authority of this number, which is 8 for a move.
    fn handover(&self, epoch: u32, number: u8, url: &str) -> Handover {
        let mut member = testing::member(number.into(), &testing::key("authority", number.into()));
        member.url = url.into();
        let mut handover = Handover {
            epoch: Epoch(epoch),
            from: Period(epoch.into()),
            seat: Seat(8),
            member,
            approvals: Vec::new(),
        };
        for (seat, identity) in (0..6).zip(&self.net.identities) {
            handover.approve(self.net.network.id(), Seat(seat), identity);
        }
        handover
    }

    /// Has a server say that all is well, after `epoch` of these hand-overs.
    fn tell(
        &self,
        server: usize,
        handovers: &[Handover],
        epoch: usize,
        edit: impl FnOnce(&mut Status),
    ) {
        let trust = self.net.trust().extended(&handovers[..epoch]).unwrap();
        let peers = trust.committee().members().iter().map(|member| Peer {
            name: member.name.clone(),
            identity: member.identity,
            connected: true,
            cannot_vote: false,
            key_revoked: false,
            cannot_merge: false,
            clock_offset_ms: None,
            round_trip_ms: None,
            key_until: None,
            key_due: false,
            identity_proved_at: None,
            missed_rounds: 0,
            merge_versions: Vec::new(),
        });
        let schedule = self.net.network.schedule();
        let (period, authorities) = (Period(5), Vec::from_iter(peers));
        let mut status = Status {
            format: Status::FORMAT,
            network: self.net.network.id(),
            network_name: self.net.network.file().name.clone(),
            void: Vec::new(),
            identity: authorities[server.min(8)].identity,
            now: schedule.valid_after(period),
            period,
            newest: period,
            relays: 0,
            list: None,
            merge_version: 4,
            outlook: Outlook {
                in_use: period,
                valid_until: schedule.valid_until(period),
                working: 9,
                proven: 9,
                quorum: 6,
                ..Outlook::default()
            },
            sitting_out: None,
            reboot: Reboot::Costs(period),
            unfit_file: None,
            clock_jumped: false,
            used_through: period,
            unhealthy: None,
            alerts: Vec::new(),
            authorities,
            links: Default::default(),
            rounds: Vec::new(),
            history: Vec::new(),
            handovers: handovers.into(),
            epoch,
            caches: Vec::new(),
            caches_asked_at: None,
            port: Vec::new(),
            proofs: Vec::new(),
            refusals: Vec::new(),
        };
        edit(&mut status);
        self.servers[server].serve(wire::STATUS_PATH, serde_json::to_vec(&status).unwrap());
    }

    /// What convicts this founder.
    fn two_votes(&self, seat: u8) -> Equivocation {
        let [first, second] = [&b"one"[..], b"another"].map(|subject| {
            let claim = Claim {
                topic: Topic::Vote { parent: Period(3) },
                epoch: Epoch(0),
                period: Period(4),
                subject: Digest::of(subject),
            };
            claim.sign(
                &self.net.network,
                &self.net.signers[usize::from(seat)],
                Seat(seat),
            )
        });
        Equivocation { first, second }
    }

    /// Has a server give a list of period 5.
    fn publish(&self, edit: impl FnOnce(&mut Body)) {
        let mut body = self.net.body(Period(5), None, Vec::new());
        edit(&mut body);
        let list = self.net.trust().verify(self.net.sign_by(body, 1..9));
        self.servers[1].serve_newest(&list.unwrap());
    }

    fn status(&self) -> String {
        let outcome = run(self.folder.path(), STATUS);
        assert_eq!(outcome.code, Some(0), "{outcome:#?}");
        outcome.stdout
    }
}

fn alert(own: bool, text: &str) -> Alert {
    let (level, text) = (Level::Warning, text.into());
    Alert { level, own, text }
}

#[test]
fn one_that_missed_a_replaced_handover_discredits_nobody() {
    let nine = Nine::new();
    nine.tell(0, &[nine.handover(1, 9, GONE)], 0, |status| {
        (status.newest, status.outlook) = (Period(1), Outlook::default());
    });
    (1..9).for_each(|seat| nine.tell(seat, &[nine.handover(1, 10, GONE)], 0, |_| {}));
    let text = nine.status();
    assert!(
        text.contains(WELL) && text.contains("is of period 5"),
        "{text}"
    );
}

#[test]
fn two_liars_in_the_first_seats_neither_hide_an_alert_nor_invent_one() {
    let nine = Nine::new();
    for seat in 0..9 {
        let text = if seat < 2 { "invented" } else { "true" };
        nine.tell(seat, &[], 0, |status| {
            status.alerts.push(alert(false, text))
        });
    }
    let text = nine.status();
    assert!(
        text.contains("warning: true") && !text.contains("invented"),
        "{text}"
    );
}

#[test]
fn two_liars_that_tell_each_peer_of_other_links_neither_hide_a_break_nor_add_a_spare() {
    let nine = Nine::new();
    let link = |from: usize, to: usize| {
        let [from, to] = [from, to].map(|seat| format!("authority{seat}").parse().unwrap());
        lanternway_monitor::Link { from, to }
    };
    for (seat, group) in [9, 9, 8, 8, 7, 7, 6, 6].into_iter().enumerate() {
        nine.tell(seat, &[], 0, |status| {
            status.links.broken = match seat {
                0 | 1 => vec![link(4, 5), link(4, 5)],
                _ => vec![link(7, 8), link(0, seat)],
            };
            status.alerts = status.links.alerts();
            (status.outlook.working, status.outlook.proven) = (group, group);
        });
    }
    let text = nine.status();
    let named = Vec::from_iter(text.lines().filter(|line| line.contains("can't reach")));
    assert_eq!(named, ["warning: authority7 can't reach authority8"]);
    assert!(text.contains("can take 2 more failures"), "{text}");
}

#[test]
fn an_account_that_knows_no_links_between_peers_is_not_taken_for_leave_to_reboot() {
    for (proven, advice) in [
        (9, "is safe to reboot"),
        (0, "is not safe to reboot while it doesn't know"),
    ] {
        let nine = Nine::new();
        for seat in 0..9 {
            nine.tell(seat, &[], 0, |status| {
                (status.reboot, status.outlook.proven) = (Reboot::SafeIfBackBy(status.now), proven);
            });
        }
        let text = nine.status();
        assert!(text.contains(advice), "{text}");
    }
}

#[test]
fn a_proof_is_shown_though_only_one_holds_it_and_the_accused_names_a_replaced_handover() {
    let nine = Nine::new();
    let proof = nine.two_votes(0);
    let members = nine.net.trust().network().founders().members().to_vec();
    let listed = |seat: usize| Proof {
        id: Digest::of_value(&proof),
        accused: members[seat].name.clone(),
        identity: members[seat].identity,
        period: Period(4),
        purpose: proof.first.claim.purpose(),
    };
    let pending = [nine.handover(1, 10, GONE)];
    nine.tell(0, &[nine.handover(1, 9, GONE)], 0, |_| {});
    (1..6).for_each(|seat| nine.tell(seat, &pending, 0, |_| {}));
    nine.tell(6, &pending, 0, |it| it.proofs.push(listed(3)));
    nine.tell(7, &pending, 0, |it| it.proofs.push(listed(0)));
    let path = format!("{}{}", wire::PROOF_PREFIX, Digest::of_value(&proof));
    nine.servers[7].serve(&path, binary::seal(&proof));
    nine.publish(|_| {});

    let text = nine.status();
    assert!(text.contains("critical: authority0 signed two"), "{text}");
    assert!(!text.contains("authority3 signed"), "{text}");
    let audit = failed(nine.folder.path(), PROOFS, "authority0 signed conflicting");
    assert_eq!(audit["proofs"][0]["accused"], "authority0");
    assert_eq!(audit["unanswered"], serde_json::json!(["authority8"]));
}

/// Authority 0 has revoked the key of a proof against it, which so many others hold.
fn after_a_revocation(holders: usize) -> Nine {
    let (nine, serial) = (Nine::new(), 2);
    let proof = nine.two_votes(0);
    nine.publish(|body| {
        body.keys[0].certificate =
            testing::signer(&nine.net.identities[0], serial, serial).certificate;
        (body.keys[0].revoked_below, body.keys[0].revoked_since) = (serial, body.height);
    });
    for seat in 0..9 {
        let listed = Proof::of(&nine.net.trust(), &proof).filter(|_| seat >= 9 - holders);
        nine.tell(seat, &[], 0, |it| it.proofs.extend(listed));
        let path = format!("{}{}", wire::PROOF_PREFIX, Digest::of_value(&proof));
        nine.servers[seat].serve(&path, binary::seal(&proof));
    }
    nine
}

#[test]
fn a_proof_by_a_key_that_is_revoked_by_now_convicts_only_if_somebody_honest_took_it_in_time() {
    let nine = after_a_revocation(2);
    let audit = succeed(nine.folder.path(), PROOFS);
    assert_eq!(audit["proofs"], serde_json::json!([]));
    assert!(audit["faults"][1].as_str().unwrap().contains("revoked"));
    assert!(!nine.status().contains("authority0 signed"));
    let nine = after_a_revocation(3);
    failed(nine.folder.path(), PROOFS, "authority0 signed conflicting");
}

/// A known limit. A thief of the revoked key can make the same bytes, and two liars can say that they hold them.
#[test]
#[should_panic(expected = "the liar goes free")]
fn a_liar_that_revokes_its_key_before_three_hold_the_proof_is_convicted() {
    let status = after_a_revocation(2).status();
    assert!(status.contains("authority0 signed"), "the liar goes free");
}

#[test]
fn a_sealing_key_that_could_not_be_tested_is_named() {
    let nine = Nine::new();
    (0..9).for_each(|seat| nine.tell(seat, &[], 0, |_| {}));
    nine.write_network(|seat| &nine.servers[seat].url, &[GONE.into()]);
    let path = nine.folder.path().join("network.toml");
    let mut file = lanternway_files::read_network(&path)
        .unwrap()
        .file()
        .clone();
    let key = lanternway_net::seal::SealingKey::from_secret([7; 32]).public();
    file.sealing_keys.extend([(GONE.into(), key)]);
    std::fs::write(path, file.to_toml()).unwrap();
    let (text, line) = (
        nine.status(),
        format!("not checked: the sealing key of {GONE}"),
    );
    assert!(!text.contains(WELL) && text.contains(&line), "{text}");
}

#[test]
fn no_proof_is_a_pass_only_on_the_word_of_a_quorum() {
    let nine = Nine::new();
    let dir = nine.folder.path();
    (0..5).for_each(|seat| nine.tell(seat, &[], 0, |_| {}));
    not_checked(dir, PROOFS, "too few authorities");
    succeed(dir, &format!("{PROOFS} --from {}", nine.servers[0].url));

    let withheld = Proof::of(&nine.net.trust(), &nine.two_votes(0));
    nine.tell(5, &[], 0, |it| it.proofs.extend(withheld));
    not_checked(dir, PROOFS, "too few authorities");
    nine.tell(6, &[], 0, |_| {});
    succeed(dir, PROOFS);

    (7..9).for_each(|seat| nine.tell(seat, &[], 0, |_| {}));
    let text = nine.status();
    assert!(
        !text.contains(WELL) && text.contains("not checked: "),
        "{text}"
    );
}

#[test]
fn an_authority_that_moves_is_expected_only_where_it_sits() {
    let nine = Nine::new();
    (0..9).for_each(|seat| nine.tell(seat, &[nine.handover(1, 8, GONE)], 0, |_| {}));
    assert!(nine.status().contains(WELL), "{}", nine.status());

    let moved = [nine.handover(1, 8, &nine.servers[9].url)];
    nine.servers[8].serve(wire::STATUS_PATH, "");
    (0..8).for_each(|seat| nine.tell(seat, &moved, 1, |_| {}));
    assert!(nine.status().contains("authority8 gave no status"));
    nine.tell(9, &moved, 1, |_| {});
    assert!(nine.status().contains(WELL), "{}", nine.status());
}

#[test]
fn a_sitting_successor_is_asked_while_its_own_handover_is_pending() {
    let nine = Nine::new();
    let chain = [
        nine.handover(1, 9, &nine.servers[9].url),
        nine.handover(2, 10, GONE),
    ];
    (0..8).for_each(|seat| nine.tell(seat, &chain, 1, |_| {}));
    nine.tell(9, &chain, 1, |it| it.alerts.push(alert(true, "trouble")));
    assert!(
        nine.status().contains("authority9 said: trouble"),
        "{}",
        nine.status()
    );
}

#[test]
fn a_fallback_tells_whom_to_ask_once_the_founders_have_gone() {
    let nine = Nine::new();
    let chain = [nine.handover(1, 9, &nine.servers[9].url)];
    nine.tell(9, &chain, 1, |_| {});
    let mut body = nine.net.body(Period(5), None, Vec::new());
    body.handovers = chain.into();
    let document = nine.net.trust().verify(nine.net.sign_by(body, 0..6));
    nine.servers[0].serve_newest(&document.unwrap());
    nine.write_network(|_| GONE, std::slice::from_ref(&nine.servers[0].url));
    assert!(nine.status().contains("as authority9 sees it"));
    let audit = not_checked(nine.folder.path(), PROOFS, "too few authorities");
    assert!(!audit["unanswered"].to_string().contains("authority9"));
}

#[test]
fn authorities_that_run_by_other_void_periods_are_named() {
    let nine = Nine::new();
    (0..9).for_each(|seat| nine.tell(seat, &[], 0, |_| {}));
    assert!(nine.status().contains(WELL), "{}", nine.status());
    let (first, last) = (Period(900), Period(901));
    nine.tell(3, &[], 0, |it| it.void = vec![VoidPeriods { first, last }]);
    let text = nine.status();
    assert!(
        text.contains("critical: authority3 started with other void periods"),
        "{text}"
    );
}

#[test]
fn a_successor_that_keeps_a_liars_name_is_not_accused() {
    let nine = Nine::new();
    let proof = nine.two_votes(8);
    let (second, first) = (proof.first, proof.second);
    let proofs = [proof, Equivocation { first, second }];
    let handover = [nine.handover(1, 9, &nine.servers[8].url)];
    for seat in 0..9 {
        let proof = &proofs[seat % 2];
        let path = format!("{}{}", wire::PROOF_PREFIX, Digest::of_value(proof));
        nine.servers[seat].serve(&path, binary::seal(proof));
        nine.tell(seat, &handover, 1, |it| {
            it.authorities[8].name = "authority8".parse().unwrap();
            it.proofs.extend(Proof::of(&nine.net.trust(), proof));
        });
    }
    let text = nine.status();
    assert!(
        text.contains("notice: a former member named authority8 signed"),
        "{text}"
    );
    assert!(!text.contains("critical"), "{text}");
    let audit = succeed(nine.folder.path(), PROOFS);
    assert_eq!(audit["proofs"].as_array().unwrap().len(), 1);
    assert_eq!(
        audit["proofs"][0]["identity"],
        nine.net.signers[8].identity.to_string()
    );
}

#[test]
fn authorities_whose_clocks_are_wrong_together_are_not_called_well() {
    let nine = Nine::new();
    let tell = |wrong: usize, now| {
        (0..wrong).for_each(|seat| nine.tell(seat, &[], 0, |it| it.now = now));
        (wrong..9).for_each(|seat| nine.tell(seat, &[], 0, |_| {}));
        nine.status()
    };
    for (now, words) in [
        (system_time() - HOUR * 20, "20 hours behind this machine's"),
        (
            system_time() + HOUR * 20,
            "20 hours ahead of this machine's",
        ),
    ] {
        let text = tell(9, now);
        assert!(text.contains(words) && !text.contains(WELL), "{text}");
        let text = tell(2, now);
        assert!(text.contains(WELL), "two liars raised it: {text}");
    }
    assert!(tell(9, system_time() + HOUR / 12).contains(WELL));
    assert!(!tell(9, system_time() + HOUR / 4).contains(WELL));
}

#[test]
fn a_proof_needs_attention_until_its_signer_has_lost_the_seat() {
    let nine = Nine::new();
    let proof = Proof::of(&nine.net.trust(), &nine.two_votes(8));
    let handover = [nine.handover(1, 9, &nine.servers[8].url)];
    for epoch in [0, 1] {
        for seat in 0..9 {
            nine.tell(seat, &handover, epoch, |it| it.proofs.extend(proof.clone()));
        }
        let text = nine.status();
        assert!(text.contains("authority8 signed two"), "{text}");
        assert_eq!(text.contains(WELL), epoch == 1, "{text}");
    }
}

#[test]
fn status_proves_a_split_among_the_authorities_and_takes_nobodys_word_for_one() {
    let nine = Nine::new();
    let lists = [(1, 0..6), (2, 3..9)].map(|(relay, seats)| {
        (nine.net).sign_by(
            nine.net.body(Period(5), None, vec![testing::entry(relay)]),
            seats,
        )
    });
    for server in 0..9 {
        let round = serde_json::json!({
            "period": 5, "cut": 0, "outcome": "on-time", "digest": lists[server / 8].digest(), "leaders": [], "seats": [],
        });
        nine.tell(server, &[], 0, |it| {
            it.rounds.push(serde_json::from_value(round).unwrap())
        });
    }
    nine.servers[7].serve(&wire::document_path(5), lists[0].to_text());
    let status = nine.status();
    assert!(
        status.contains("didn't serve the one named") && !status.contains("signed both"),
        "{status}"
    );

    nine.servers[8].serve(&wire::document_path(5), lists[1].to_text());
    let status = nine.status();
    let alert = "critical: two lists were signed for period 5; authority3, authority4, authority5 signed both";
    assert!(status.contains(alert) && !status.contains(WELL), "{status}");
}

#[test]
fn nobody_is_accused_on_the_word_of_the_account_that_is_shown() {
    let nine = Nine::new();
    nine.tell(0, &[], 0, |it| {
        it.proofs
            .extend(Proof::of(&nine.net.trust(), &nine.two_votes(4)));
        it.alerts = it.accusations();
    });
    assert!(
        !nine.status().contains("authority4 signed"),
        "{}",
        nine.status()
    );
}

#[test]
fn two_liars_that_tell_each_peer_another_time_invent_no_alert() {
    let nine = Nine::new();
    for seat in 0..9 {
        let clock = |liar| format!("the clock of authority{liar} is {seat} hours behind this one");
        nine.tell(seat, &[], 0, |status| match seat {
            0 | 1 => status.alerts.push(alert(false, "invented")),
            _ => status.alerts = [0, 1].map(|liar| alert(false, &clock(liar))).into(),
        });
    }
    assert!(
        !nine.status().contains("invented"),
        "the liars' alert is shown"
    );
}

#[test]
fn two_liars_whose_account_is_shown_hide_no_alert_that_the_others_word_differently() {
    let nine = Nine::new();
    for seat in 0..9 {
        let clock = |liar| format!("the clock of authority{liar} is {seat} hours behind this one");
        nine.tell(seat, &[], 0, |status| {
            if seat > 1 {
                status.alerts = [0, 1].map(|liar| alert(false, &clock(liar))).into();
            }
        });
    }
    let text = nine.status();
    assert!(
        text.contains("the clock of authority0 is") && !text.contains(WELL),
        "{text}"
    );
}
