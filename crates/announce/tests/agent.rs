//! The agent against scripted authorities, in virtual time.

use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, body::Incoming};
use hyper_util::rt::TokioIo;
use lanternway_announce::{Agent, Description, Event, Unusable, upload_order};
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{
    Digest, Document, Entry, Flags, Period, Profile, PublicKey, SignedDescriptor, Standing, Trust,
};
use lanternway_net::{Connecting, Endpoint, Stream, Transport, system_time, wire};

const LISTED_FROM: Period = Period(5);

#[derive(Clone, Copy)]
enum Answer {
    Receipt { stamps: u8 },
    ReceiptForAnother,
    Conflict(u32),
    Status(u16, &'static str),
    Silence,
    Wait { seconds: u32 },
}

const GOOD: Answer = Answer::Receipt { stamps: 6 };

/// Authority `n` is at port `n + 1`, and answers as the script says for its seat and the revision.
#[derive(Clone)]
struct Authorities {
    network: TestNetwork,
    script: fn(u16, u32) -> Answer,
    uploads: Arc<Mutex<Vec<Profile>>>,
}

impl Authorities {
    fn new(script: fn(u16, u32) -> Answer) -> Self {
        let network = TestNetwork::with(system_time(), Duration::from_secs(60), |file| {
            for (port, member) in (1..).zip(&mut file.authorities) {
                member.url = format!("http://127.0.0.1:{port}");
            }
        });
        Self {
            network,
            script,
            uploads: Arc::default(),
        }
    }

    /// Relay 0's agent, which tries seat 0 first.
    fn agent(&self) -> Agent {
        self.agent_for(testing::descriptor(0, system_time()).into())
    }

    fn agent_for(&self, description: Description) -> Agent {
        Agent::new(
            self.network.network.clone(),
            testing::key("relay", 0),
            description,
        )
        .prefer("authority0".parse().ok())
        .through(Arc::new(self.clone()))
    }

    /// Who gave the first receipt and for which revision, or the first failure.
    async fn first_outcome(&self) -> Result<(String, u32), (String, bool)> {
        let report = |event: Event<'_>| {
            ControlFlow::Break(match event {
                Event::Acknowledged(signed, receipt) => {
                    Ok((receipt.authority.to_string(), signed.profile().revision))
                }
                Event::Failed {
                    error, is_refusal, ..
                } => Err((error.to_string(), is_refusal)),
                other => panic!("{other:?}"),
            })
        };
        self.agent().run(|| None, report).await
    }

    async fn reply(
        self,
        seat: u16,
        request: Request<Incoming>,
    ) -> Result<Response<Full<Bytes>>, Infallible> {
        let upload = SignedDescriptor::parse(request.collect().await.unwrap().to_bytes()).unwrap();
        self.uploads.lock().unwrap().push(upload.profile().clone());
        let reply = Response::builder();
        let reply = match (self.script)(seat, upload.profile().revision) {
            Answer::Receipt { stamps } => reply.body(self.receipt(upload.digest(), stamps)),
            Answer::ReceiptForAnother => reply.body(self.receipt(Digest::default(), 6)),
            Answer::Conflict(revision) => reply
                .status(409)
                .header(wire::REVISION, revision)
                .body(Full::default()),
            Answer::Status(status, cause) => reply.status(status).body(cause.into()),
            Answer::Wait { seconds } => reply
                .status(429)
                .header("retry-after", seconds)
                .body("over budget".into()),
            Answer::Silence => std::future::pending().await,
        };
        Ok(reply.unwrap())
    }

    fn receipt(&self, descriptor: Digest, stamps: u8) -> Full<Bytes> {
        let receipt = (self.network).receipt(descriptor, LISTED_FROM, stamps.into());
        receipt.to_bytes().into()
    }
}

impl Transport for Authorities {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (authorities, seat) = (self.clone(), server.port - 1);
        let service = service_fn(move |request| authorities.clone().reply(seat, request));
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(far), service));
        Box::pin(async { Ok(Box::new(near) as Box<dyn Stream>) })
    }
}

#[tokio::test(start_paused = true)]
async fn the_preferred_authority_is_asked_first() {
    assert_eq!(
        Authorities::new(|_, _| GOOD).first_outcome().await,
        Ok(("authority0".into(), 1))
    );
}

#[test]
fn a_wide_range_has_one_order_and_the_ranges_spread_over_all_authorities() {
    let trust = Trust::new(Authorities::new(|_, _| GOOD).network.network);
    let order = |ip: [u8; 4]| {
        let mut profile = testing::entry(ip[3].into()).profile;
        profile.ipv4 = Some(std::net::SocketAddrV4::new(ip.into(), 9));
        upload_order(&trust, &profile)
    };
    assert_eq!(order([127, 1, 2, 3]), order([127, 1, 200, 4]));
    let orders: Vec<_> = (0..=255).map(|at| order([127, at, 0, 1])).collect();
    for member in trust.committee().members() {
        let its = || orders.iter().filter(|order| order[0] == member);
        assert!((14..=56).contains(&its().count()), "28 would be even");
        let next: std::collections::BTreeSet<_> = its().map(|order| &order[1].name).collect();
        assert!(next.len() >= 5, "when it is down, others share its load");
    }
}

#[tokio::test(start_paused = true)]
async fn without_a_preference_it_asks_in_the_order_of_its_range() {
    let authorities = Authorities::new(|_, _| GOOD);
    let trust = Trust::new(authorities.network.network.clone());
    for _ in 0..5 {
        let report = |event: Event<'_>| match event {
            Event::Acknowledged(signed, receipt) => ControlFlow::Break(
                upload_order(&trust, signed.profile())[0].name == receipt.authority,
            ),
            other => panic!("{other:?}"),
        };
        assert!(authorities.agent().prefer(None).run(|| None, report).await);
    }
}

#[tokio::test(start_paused = true)]
async fn one_good_authority_among_silent_busy_and_lying_ones_is_found() {
    let authorities = Authorities::new(|seat, _| match seat {
        0..3 => Answer::Silence,
        3 => Answer::Receipt { stamps: 5 },
        4 => Answer::ReceiptForAnother,
        5 => Answer::Status(400, "no"),
        6 => Answer::Status(503, "busy"),
        7 => Answer::Conflict(9),
        _ => GOOD,
    });
    let start = tokio::time::Instant::now();
    assert_eq!(
        authorities.first_outcome().await,
        Ok(("authority8".into(), 1))
    );
    assert!(
        start.elapsed() < Duration::from_secs(7),
        "each silent one costs two seconds"
    );
}

#[tokio::test(start_paused = true)]
async fn five_stamps_are_no_receipt() {
    let (cause, is_refusal) = Authorities::new(|_, _| Answer::Receipt { stamps: 5 })
        .first_outcome()
        .await
        .unwrap_err();
    assert!(
        cause.contains("needs signatures of 6 different authorities") && !is_refusal,
        "{cause}"
    );
}

#[tokio::test(start_paused = true)]
async fn two_liars_cannot_use_up_the_revisions() {
    let authorities = Authorities::new(|seat, revision| match (seat, revision) {
        (0 | 1, _) => Answer::Conflict(u32::MAX - 1),
        (_, ..=40) => Answer::Conflict(40),
        _ => GOOD,
    });
    assert_eq!(authorities.first_outcome().await.unwrap().1, 41);
}

#[tokio::test(start_paused = true)]
async fn one_conflict_that_leaves_no_quorum_is_followed_for_1024_revisions() {
    let near = Authorities::new(|seat, revision| match (seat, revision) {
        (0, ..=40) => Answer::Conflict(40),
        (_, ..=40) => Answer::Status(503, "no quorum"),
        _ => GOOD,
    });
    assert_eq!(near.first_outcome().await.unwrap().1, 41);
    let far = Authorities::new(|seat, revision| match (seat, revision) {
        (0, _) => Answer::Conflict(u32::MAX - 1),
        (_, 1) => Answer::Status(503, "no quorum"),
        _ => GOOD,
    });
    assert_eq!(far.first_outcome().await.unwrap().1, 1 + 1024 + 1);
}

#[tokio::test(start_paused = true)]
async fn four_refusals_are_final_and_three_are_not() {
    const REFUSAL: Answer = Answer::Status(403, "rejected\n\x1b[2Jforged line");
    const BUSY: Answer = Answer::Status(503, "busy");
    let three = Authorities::new(|seat, _| if seat < 3 { REFUSAL } else { BUSY });
    assert!(!three.first_outcome().await.unwrap_err().1);
    let four = Authorities::new(|seat, _| if seat < 4 { REFUSAL } else { BUSY });
    let (cause, is_refusal) = four.first_outcome().await.unwrap_err();
    assert!(
        is_refusal && cause.contains("authority2, authority3: refused: rejected  [2Jforged line"),
        "{cause}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_drops_out_of_the_list_uploads_again() {
    let authorities = Authorities::new(|_, _| GOOD);
    let network = &authorities.network;
    let newest = Mutex::new(None::<Document>);
    let publish = |period, entries| {
        *newest.lock().unwrap() = Some(network.sign(network.body(period, None, entries)));
        ControlFlow::Continue(())
    };
    let _ = publish(LISTED_FROM.previous(), Vec::new());
    let mut events = Vec::new();
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(signed, _) if signed.profile().revision == 1 => {
            publish(LISTED_FROM, vec![testing::entry(0)])
        }
        Event::Listed(period, ..) => {
            events.push(("listed", period));
            publish(period.next(), Vec::new())
        }
        Event::Missing(period) => {
            events.push(("missing", period));
            ControlFlow::Continue(())
        }
        Event::Acknowledged(signed, _) => ControlFlow::Break(signed.profile().revision),
        other => panic!("{other:?}"),
    };
    assert_eq!(
        authorities
            .agent()
            .run(|| newest.lock().unwrap().clone(), report)
            .await,
        2
    );
    assert_eq!(events, [("listed", Period(5)), ("missing", Period(6))]);
}

#[tokio::test(start_paused = true)]
async fn it_stays_away_for_as_long_as_an_honest_authority_asks() {
    let authorities = Authorities::new(|seat, _| Answer::Wait {
        seconds: match seat {
            0 | 1 => 100_000,
            _ => 600,
        },
    });
    let mut attempts = Vec::new();
    let report = |event: Event<'_>| {
        let Event::Failed {
            retry_at,
            is_refusal: false,
            ..
        } = event
        else {
            panic!("{event:?}")
        };
        assert!((599..=602).contains(&retry_at.since(system_time()).as_secs()));
        attempts.push(tokio::time::Instant::now());
        match attempts[..] {
            [first, second] => ControlFlow::Break(second - first),
            _ => ControlFlow::Continue(()),
        }
    };
    assert_eq!(
        authorities.agent().run(|| None, report).await.as_secs(),
        600
    );
}

#[tokio::test(start_paused = true)]
async fn a_descriptor_signed_while_the_clock_was_ahead_is_dated_again() {
    let tomorrow = system_time() + Duration::from_secs(86_400);
    let agent = Authorities::new(|_, _| GOOD).agent_for(testing::descriptor(0, tomorrow).into());
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(signed, _) => ControlFlow::Break(signed.descriptor().published),
        other => panic!("{other:?}"),
    };
    assert!(agent.run(|| None, report).await <= system_time());
}

#[tokio::test(start_paused = true)]
async fn a_changed_description_is_uploaded() {
    let description = Description::from(testing::descriptor(0, system_time()));
    let agent = Authorities::new(|_, _| GOOD).agent_for(description.clone());
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(signed, _) if signed.descriptor().bandwidth == 7 => {
            ControlFlow::Break(signed.profile().revision)
        }
        _ => {
            description.edit(|descriptor| descriptor.bandwidth = 7);
            ControlFlow::Continue(())
        }
    };
    assert_eq!(agent.run(|| None, report).await, 2);
}

/// The periods, of the first 20, in which a relay takes its entry back from a copy with these
/// flags, which always uploads again.
async fn fights(flags: Flags) -> Vec<u64> {
    let authorities = Authorities::new(|_, _| GOOD);
    let mut copy = Entry {
        flags,
        ..testing::entry(0)
    };
    copy.profile.ipv4 = "127.0.0.9:9".parse().ok();
    let (network, period) = (&authorities.network, Mutex::new(LISTED_FROM));
    let newest =
        || Some(network.sign(network.body(*period.lock().unwrap(), None, vec![copy.clone()])));
    let mut fights = Vec::new();
    let report = |event: Event<'_>| {
        if let Event::Displaced {
            period: seen,
            address,
            takes_back,
        } = event
        {
            assert_eq!(address, copy.profile.address());
            fights.extend(takes_back.then_some(seen.0));
            *period.lock().unwrap() = seen.next();
            if seen.0 == 20 {
                return ControlFlow::Break(());
            }
        }
        ControlFlow::Continue(())
    };
    authorities.agent().run(newest, report).await;
    fights
}

#[tokio::test(start_paused = true)]
async fn two_copies_of_one_key_do_not_fight_every_period() {
    assert_eq!(fights(Flags::VALID | Flags::RUNNING).await, [0; 0]);
    assert_eq!(fights(Flags::VALID).await, [5, 7, 11, 19]);
}

/// Whether it takes back a running entry at its own address, which has another onion key.
async fn takes_back_at_its_own_address(probe_port: Option<u16>, is_probed: bool) -> bool {
    let authorities = Authorities::new(|_, _| GOOD);
    let (network, mut other) = (&authorities.network, testing::entry(0));
    (other.profile.onion_key, other.profile.probe_port) = (PublicKey([7; 32]), probe_port);
    let newest = || Some(network.sign(network.body(LISTED_FROM, None, vec![other.clone()])));
    let agent = authorities.agent();
    (agent.probe_log()).record(Some(if is_probed { "authority3" } else { "stranger" }));
    let report = |event: Event<'_>| match event {
        Event::Displaced { takes_back, .. } => ControlFlow::Break(takes_back),
        _ => ControlFlow::Continue(()),
    };
    agent.run(newest, report).await
}

#[tokio::test(start_paused = true)]
async fn an_entry_is_taken_back_if_only_this_agents_answers_keep_it_running() {
    assert!(takes_back_at_its_own_address(None, true).await);
    assert!(!takes_back_at_its_own_address(None, false).await);
    assert!(!takes_back_at_its_own_address(Some(9), true).await);
}

#[tokio::test(start_paused = true)]
async fn a_new_onion_key_goes_alone_and_once_while_other_changes_wait_for_room() {
    let authorities = Authorities::new(|_, revision| match revision {
        2 => GOOD,
        _ => Answer::Wait { seconds: 600 },
    });
    let network = &authorities.network;
    let newest = network.sign(network.body(LISTED_FROM, None, vec![testing::entry(0)]));
    let mut wanted = testing::descriptor(0, system_time());
    wanted.profile.onion_key = PublicKey([7; 32]);
    let mut alone = wanted.profile.clone();
    wanted.profile.version = "0.1.10".parse().unwrap();
    let report = |event: Event<'_>| match event {
        Event::Failed { .. } => ControlFlow::<()>::Continue(()),
        other => panic!("{other:?}"),
    };
    let run = (authorities.agent_for(wanted.clone().into())).run(|| Some(newest.clone()), report);
    let _ = tokio::time::timeout(Duration::from_secs(3600), run).await;
    let mut uploads = authorities.uploads.lock().unwrap().clone();
    uploads.dedup();
    let first = wanted.profile.clone();
    (alone.revision, wanted.profile.revision) = (2, 3);
    assert_eq!(uploads, [first, alone, wanted.profile]);
}

/// Revision 3, with a new onion key and a version that must wait for room.
fn new_key_and_version() -> Description {
    let mut wanted = testing::descriptor(0, system_time());
    (wanted.profile.revision, wanted.profile.onion_key) = (3, PublicKey([7; 32]));
    wanted.profile.version = "0.1.10".parse().unwrap();
    wanted.into()
}

/// What gets a receipt within a minute, if the first document, which lists an exit at revision 1, comes
/// after `delay`. `last` has a receipt from an earlier run.
async fn goes_alone(last: Option<Profile>, delay: Duration) -> Vec<Profile> {
    let authorities = Authorities::new(|_, revision| match revision {
        4 => GOOD,
        _ => Answer::Wait { seconds: 600 },
    });
    let (network, mut exit) = (&authorities.network, testing::entry(0));
    exit.profile.policy = "accept:80,443".parse().unwrap();
    let document = network.sign(network.body(LISTED_FROM, None, vec![exit]));
    let (start, (sender, noted)) = (tokio::time::Instant::now(), std::sync::mpsc::channel());
    let agent = (authorities.agent_for(new_key_and_version()))
        .noting_receipts(last, move |it, _| {
            sender.send(it.profile().clone()).unwrap()
        });
    let newest = || (start.elapsed() >= delay).then(|| document.clone());
    let run = agent.run(newest, |_| ControlFlow::<()>::Continue(()));
    let _ = tokio::time::timeout(Duration::from_secs(60), run).await;
    noted.try_iter().collect()
}

#[tokio::test(start_paused = true)]
async fn an_onion_key_that_goes_alone_brings_back_no_policy_that_a_receipt_has_withdrawn() {
    for (revision, expected) in [(2, "reject:1-65535"), (0, "accept:80,443")] {
        let last = Profile {
            revision,
            policy: "reject:1-65535".parse().unwrap(),
            ..testing::entry(0).profile
        };
        let noted = goes_alone(Some(last), Duration::ZERO).await;
        let policies = Vec::from_iter(noted.into_iter().map(|it| it.policy));
        assert_eq!(policies, [expected.parse().unwrap()]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_onion_key_goes_alone_when_the_first_document_comes_during_the_wait() {
    let noted = goes_alone(None, Duration::from_secs(5)).await;
    let keys = Vec::from_iter(noted.iter().map(|it| it.onion_key));
    assert_eq!(keys, [PublicKey([7; 32])]);
}

#[tokio::test(start_paused = true)]
async fn an_onion_key_that_is_refused_alone_is_tried_once_for_each_document() {
    let authorities = Authorities::new(|_, _| Answer::Wait { seconds: 600 });
    let (network, start) = (&authorities.network, tokio::time::Instant::now());
    let documents = [LISTED_FROM, LISTED_FROM.next()]
        .map(|period| network.sign(network.body(period, None, vec![testing::entry(0)])));
    let newest = || Some(documents[usize::from(start.elapsed().as_secs() >= 60)].clone());
    let agent = authorities.agent_for(new_key_and_version());
    let run = agent.run(newest, |_| ControlFlow::<()>::Continue(()));
    let _ = tokio::time::timeout(Duration::from_secs(120), run).await;
    let mut uploads = authorities.uploads.lock().unwrap().clone();
    uploads.dedup();
    assert_eq!(
        Vec::from_iter(uploads.iter().map(|it| it.revision)),
        [3, 4, 6]
    );
}

#[tokio::test(start_paused = true)]
async fn a_farewell_of_an_hour_ago_is_repeated_as_it_is() {
    let mut farewell = testing::descriptor(0, system_time() - Duration::from_secs(3600));
    farewell.profile.standing = Standing::Leaving;
    let agent = Authorities::new(|_, _| GOOD).agent_for(farewell.into());
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(signed, _) => ControlFlow::Break(signed.profile().revision),
        other => panic!("{other:?}"),
    };
    assert_eq!(agent.run(|| None, report).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_document_that_retires_the_key_ends_its_uploads_whatever_the_authorities_say() {
    let authorities = Authorities::new(|_, _| Answer::Status(503, "busy"));
    let mut body = authorities.network.body(LISTED_FROM, None, Vec::new());
    body.retired.insert(testing::entry(0).id(), 0);
    let newest = authorities.network.sign(body);
    let report = |event: Event<'_>| ControlFlow::Break(matches!(event, Event::Retired(_)));
    assert!(
        authorities
            .agent()
            .run(|| Some(newest.clone()), report)
            .await
    );
}

#[tokio::test(start_paused = true)]
async fn reject_lists_are_blamed_only_if_the_address_has_room() {
    for (limit, expected) in [(1, Unusable::Crowded), (2, Unusable::Rejected)] {
        let authorities = Authorities::new(|_, _| GOOD);
        let (mut own, mut neighbour) = (testing::entry(0), testing::entry(1));
        (own.flags, neighbour.profile.ipv4) = (Flags::RUNNING, own.profile.ipv4);
        let mut body = (authorities.network).body(LISTED_FROM, None, vec![own, neighbour]);
        body.params.insert("max-per-ipv4".parse().unwrap(), limit);
        let newest = authorities.network.sign(body);
        let report = |event: Event<'_>| match event {
            Event::Unusable(_, reason) => ControlFlow::Break(reason),
            _ => ControlFlow::Continue(()),
        };
        assert_eq!(
            authorities
                .agent()
                .run(|| Some(newest.clone()), report)
                .await,
            expected
        );
    }
}

#[tokio::test(start_paused = true)]
async fn leaving_from_another_machine_is_not_undone() {
    let authorities = Authorities::new(|_, _| GOOD);
    let description = Description::from(testing::descriptor(0, system_time()));
    let mut left = Entry {
        flags: Flags::VALID,
        ..testing::entry(0)
    };
    (left.profile.standing, left.profile.revision) = (Standing::Leaving, 2);
    let (network, period) = (&authorities.network, Mutex::new(LISTED_FROM));
    let newest = || {
        let period = *period.lock().unwrap();
        let entries = (period < Period(8)).then(|| left.clone());
        Some(network.sign(network.body(period, None, entries.into_iter().collect())))
    };
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(signed, _) if signed.profile().revision == 1 => {
            ControlFlow::Continue(())
        }
        Event::Withdrawn(Period(10)) => ControlFlow::Break(()),
        // Neither a new description nor the entry's end, in period 8, may bring it back.
        Event::Withdrawn(seen) => {
            description.edit(|descriptor| descriptor.bandwidth += 1);
            *period.lock().unwrap() = seen.next();
            ControlFlow::Continue(())
        }
        other => panic!("{other:?}"),
    };
    let agent = authorities.agent_for(description.clone());
    agent.run(newest, report).await;
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_was_postponed_does_not_undo_leaving() {
    let authorities = Authorities::new(|_, revision| match revision {
        1 => GOOD,
        _ => Answer::Wait { seconds: 600 },
    });
    let description = Description::from(testing::descriptor(0, system_time()));
    let mut left = testing::entry(0);
    (left.profile.standing, left.profile.revision) = (Standing::Leaving, 2);
    let (network, newest) = (&authorities.network, Mutex::new(None::<Document>));
    let report = |event: Event<'_>| {
        match event {
            Event::Acknowledged(..) => drop(description.edit(|edited| edited.bandwidth += 1)),
            Event::Failed { .. } => {
                let document = network.sign(network.body(LISTED_FROM, None, vec![left.clone()]));
                let earlier = newest.lock().unwrap().replace(document);
                assert!(earlier.is_none(), "it uploaded again");
            }
            Event::Withdrawn(period) => return ControlFlow::Break(period),
            other => panic!("{other:?}"),
        }
        ControlFlow::Continue(())
    };
    let agent = authorities.agent_for(description.clone());
    let seen = agent.run(|| newest.lock().unwrap().clone(), report).await;
    assert_eq!(seen, LISTED_FROM);
}

#[tokio::test(start_paused = true)]
async fn six_authorities_end_the_uploads_of_a_retired_key_and_five_do_not() {
    const GONE: Answer = Answer::Status(410, "retired");
    const BUSY: Answer = Answer::Status(503, "busy");
    let five = Authorities::new(|seat, _| if seat < 5 { GONE } else { BUSY });
    assert!(five.first_outcome().await.is_err());

    let six = Authorities::new(|seat, _| if seat < 6 { GONE } else { BUSY });
    let mut events = Vec::new();
    let report = |event: Event<'_>| {
        events.push(matches!(event, Event::Retired(_)));
        ControlFlow::<()>::Continue(())
    };
    let run = six.agent().run(|| None, report);
    let _ = tokio::time::timeout(Duration::from_secs(3600), run).await;
    assert_eq!(events, [true]);
}

#[tokio::test(start_paused = true)]
async fn the_firewall_is_blamed_only_once_probes_have_had_time_and_do_not_come() {
    let authorities = Authorities::new(|_, _| GOOD);
    let (network, start) = (&authorities.network, tokio::time::Instant::now());
    let agent = authorities.agent();
    let probes = agent.probe_log();
    let idle = Entry {
        flags: Flags::VALID,
        ..testing::entry(0)
    };
    let newest = || {
        let passed = start.elapsed().as_secs() / 60;
        let reaching = if passed < 4 { 4 } else { 5 };
        (0..reaching).for_each(|seat| probes.record(Some(&format!("authority{seat}"))));
        probes.record(Some("stranger"));
        Some(network.sign(network.body(Period(LISTED_FROM.0 + passed), None, vec![idle.clone()])))
    };
    let mut blames_firewall = Vec::new();
    let report = |event: Event<'_>| {
        if let Event::Unusable(period, reason) = event {
            blames_firewall.push((period.0, reason.to_string().contains("firewall")));
        }
        ControlFlow::<()>::Continue(())
    };
    let _ = tokio::time::timeout(Duration::from_secs(400), agent.run(newest, report)).await;
    assert_eq!(blames_firewall, [(5, false), (7, true), (9, false)]);
}
