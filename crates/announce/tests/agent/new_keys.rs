//! A new onion key, while other changes wait for room.

use lanternway_announce::probe::Responder;
use lanternway_format::Descriptor;
use lanternway_net::probe;

use super::*;

const NEW_KEY: PublicKey = PublicKey([7; 32]);
const NO_ROOM: Answer = Answer::Wait { seconds: 600 };

/// Authorities that have room for this revision alone.
fn room_for<const REVISION: u32>() -> Authorities {
    Authorities::new(|_, revision| if revision == REVISION { GOOD } else { NO_ROOM })
}

/// Relay 0's first descriptor, but for its onion key.
fn rekeyed() -> Descriptor {
    let mut wanted = testing::descriptor(0, system_time());
    wanted.profile.onion_key = NEW_KEY;
    wanted
}

/// A document that lists relay 0 with its old key.
fn old_listing(network: &TestNetwork, period: Period) -> Document {
    network.sign(network.body(period, None, vec![testing::entry(0)]))
}

async fn run_for(time: Duration, agent: Agent, newest: impl Fn() -> Option<Document>) {
    let run = agent.run(newest, |_| ControlFlow::<()>::Continue(()));
    let _ = tokio::time::timeout(time, run).await;
}

impl Authorities {
    /// Each upload once, however many authorities it went to.
    fn distinct_uploads(&self) -> Vec<Profile> {
        let mut uploads = self.uploads.lock().unwrap().clone();
        uploads.dedup();
        uploads
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_onion_key_goes_alone_and_once_while_other_changes_wait_for_room() {
    let (authorities, mut wanted) = (room_for::<2>(), rekeyed());
    let newest = old_listing(&authorities.network, LISTED_FROM);
    let mut alone = wanted.profile.clone();
    wanted.profile.version = "0.1.10".parse().unwrap();
    let report = |event: Event<'_>| match event {
        Event::Failed { .. } => ControlFlow::<()>::Continue(()),
        other => panic!("{other:?}"),
    };
    let run = (authorities.agent_for(wanted.clone().into())).run(|| Some(newest.clone()), report);
    let _ = tokio::time::timeout(Duration::from_secs(3600), run).await;
    let first = wanted.profile.clone();
    (alone.revision, wanted.profile.revision) = (2, 3);
    assert_eq!(
        authorities.distinct_uploads(),
        [first, alone, wanted.profile]
    );
}

/// Revision 3, with a new onion key, and a version and a first family that must wait for room.
fn new_key_and_version(network: &TestNetwork) -> Description {
    let mut wanted = rekeyed();
    wanted.profile.revision = mock::revision(3);
    wanted.profile.version = "0.1.10".parse().unwrap();
    wanted.join_family(&network.network, &testing::key("family", 0));
    wanted.into()
}

/// What gets a receipt within a minute, if the first document, which lists an exit at revision 1, comes
/// after `delay`. `last` has a receipt from an earlier run.
async fn goes_alone(last: Option<Profile>, delay: Duration) -> Vec<Profile> {
    let authorities = room_for::<4>();
    let (network, mut exit) = (&authorities.network, testing::entry(0));
    exit.profile.policy = "accept:80,443".parse().unwrap();
    let document = network.sign(network.body(LISTED_FROM, None, vec![exit]));
    let (start, (sender, noted)) = (tokio::time::Instant::now(), std::sync::mpsc::channel());
    let last = last.map(|profile| {
        let mut last = Descriptor {
            profile,
            ..testing::descriptor(0, system_time())
        };
        if last.profile.family.is_some() {
            last.join_family(&network.network, &testing::key("family", 1));
        }
        last
    });
    let checked = network.network.clone();
    let agent = (authorities.agent_for(new_key_and_version(network))).noting_receipts(
        last,
        move |it, _| {
            it.verify(&checked).unwrap();
            sender.send(it.profile().clone()).unwrap()
        },
    );
    let newest = || (start.elapsed() >= delay).then(|| document.clone());
    run_for(mock::PERIOD, agent, newest).await;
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
    let keys = Vec::from_iter(noted.iter().map(|it| (it.onion_key, it.family)));
    assert_eq!(keys, [(NEW_KEY, None)]);
}

#[tokio::test(start_paused = true)]
async fn an_onion_key_goes_ahead_of_a_new_ipv6_address() {
    let (authorities, mut wanted) = (room_for::<2>(), rekeyed());
    let newest = old_listing(&authorities.network, LISTED_FROM);
    let mut alone = wanted.profile.clone();
    (alone.revision, wanted.profile.ipv6) = (2, "[::1]:9001".parse().ok());
    let agent = authorities.agent_for(wanted.into());
    run_for(mock::PERIOD, agent, || Some(newest.clone())).await;
    assert!(authorities.uploads.lock().unwrap().contains(&alone));
}

/// Another family would cost two bytes more than the allowance has left for a week's second key.
#[tokio::test(start_paused = true)]
async fn an_onion_key_that_goes_alone_keeps_the_family_that_has_a_receipt() {
    let family = Some(testing::key("family", 1).public());
    let last = Profile {
        revision: 2,
        family,
        ..testing::entry(0).profile
    };
    let noted = goes_alone(Some(last), Duration::ZERO).await;
    assert_eq!(Vec::from_iter(noted.iter().map(|it| it.family)), [family]);
}

/// The revisions that are sent in vain during two documents of these periods: for each, the whole change and the key alone.
async fn revisions_during(periods: [Period; 2]) -> Vec<u32> {
    let authorities = Authorities::new(|_, _| NO_ROOM);
    let (network, start) = (&authorities.network, tokio::time::Instant::now());
    let documents = periods.map(|period| old_listing(network, period));
    let newest = || Some(documents[usize::from(start.elapsed() >= mock::PERIOD)].clone());
    let agent = authorities.agent_for(new_key_and_version(network));
    run_for(2 * mock::PERIOD, agent, newest).await;
    Vec::from_iter(authorities.distinct_uploads().iter().map(|it| it.revision))
}

#[tokio::test(start_paused = true)]
async fn an_onion_key_that_is_refused_alone_is_tried_once_for_each_document() {
    assert_eq!(
        revisions_during([LISTED_FROM, LISTED_FROM.next()]).await,
        [3, 4, 5, 6]
    );
}

#[tokio::test(start_paused = true)]
async fn an_onion_key_that_was_refused_alone_in_a_void_period_is_tried_again_in_a_true_one() {
    assert_eq!(
        revisions_during([Period(1000), LISTED_FROM]).await,
        [3, 4, 5, 6]
    );
}

/// Whether the agent answers for an onion key, when a probe names it. Either way it must show its identity.
fn answers_for(responder: &Responder, onion_key: PublicKey) -> bool {
    let (own, nonce) = (testing::entry(0).profile, Digest([3; 32]));
    let request = Request::get(probe::path(&own.identity, &nonce));
    let request = request.header(wire::ONION_KEY, onion_key.to_string());
    let status = responder
        .reply(&request.body(()).unwrap())
        .unwrap()
        .status();
    assert!([200, 409].contains(&status.as_u16()));
    status == 200
}

#[tokio::test(start_paused = true)]
async fn it_disowns_a_replaced_onion_key_at_every_moment_whatever_the_authorities_say() {
    let scripts: [fn(u16, u32) -> Answer; 4] = [
        |_, _| NO_ROOM,
        |_, _| Answer::Status(403, "rejected"),
        |seat, _| match seat {
            8 => Answer::Silence,
            _ => Answer::Wait { seconds: 1 },
        },
        |_, _| GOOD,
    ];
    for script in scripts {
        let own = testing::descriptor(0, system_time());
        let (old, new) = (own.profile.onion_key, NEW_KEY);
        let description = Description::from(own);
        let agent = Authorities::new(script).agent_for(description.clone());
        let responder = agent.responder();
        assert!(answers_for(&responder, old));
        description.edit(|it| it.profile.onion_key = new);
        let look = async {
            for _ in 0..360 {
                assert!(!answers_for(&responder, old) && answers_for(&responder, new));
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            () = agent.run(|| None, |_| ControlFlow::Continue(())) => unreachable!(),
            () = look => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_agent_that_restarts_at_each_document_stops_answering_for_a_replaced_onion_key() {
    let authorities = Authorities::new(|_, _| NO_ROOM);
    let (network, old) = (&authorities.network, testing::entry(0).profile.onion_key);
    for passed in 0..6 {
        let mut body = network.body(Period(1 + passed), None, vec![testing::entry(0)]);
        body.height = body.height.after(passed);
        let newest = network.sign(body);
        let agent = authorities.agent_for(rekeyed().into());
        let responder = agent.responder();
        let at_start = answers_for(&responder, old);
        run_for(mock::PERIOD, agent, || Some(newest.clone())).await;
        let is_answered = at_start || answers_for(&responder, old);
        assert!(!is_answered, "probes are still answered for the old key");
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_inside_the_range_goes_ahead_of_changes_that_wait_for_room() {
    let (authorities, mut wanted) = (room_for::<2>(), testing::descriptor(0, system_time()));
    let newest = old_listing(&authorities.network, LISTED_FROM);
    let address = wanted.profile.ipv4.as_mut().unwrap();
    address.set_ip((address.ip().to_bits() ^ 2).into());
    let mut alone = wanted.profile.clone();
    (alone.revision, wanted.profile.version) = (2, "0.1.10".parse().unwrap());
    let agent = authorities.agent_for(wanted.into());
    run_for(mock::PERIOD, agent, || Some(newest.clone())).await;
    assert!(authorities.uploads.lock().unwrap().contains(&alone));
}

/// Its former host has a receipt for revision 2, which withdrew the exit policy.
#[tokio::test(start_paused = true)]
async fn on_a_new_host_an_onion_key_waits_for_the_document_that_shows_the_last_receipt() {
    let authorities = Authorities::new(|_, revision| match revision {
        ..=2 => Answer::Conflict(2),
        4 => GOOD,
        _ => NO_ROOM,
    });
    let (network, start) = (&authorities.network, tokio::time::Instant::now());
    let documents = [(1, "accept:80,443"), (2, "reject:1-65535")].map(|(revision, policy)| {
        let mut entry = testing::entry(0);
        (entry.profile.revision, entry.profile.policy) =
            (mock::revision(revision), policy.parse().unwrap());
        network.sign(network.body(Period(revision.into()), None, vec![entry]))
    });
    let mut wanted = rekeyed();
    wanted.profile.policy = "accept:22,53,110,143".parse().unwrap();
    let newest = || Some(documents[usize::from(start.elapsed() >= mock::PERIOD)].clone());
    run_for(
        2 * mock::PERIOD,
        authorities.agent_for(wanted.into()),
        newest,
    )
    .await;
    let alone = authorities
        .distinct_uploads()
        .into_iter()
        .find(|it| it.revision == 4);
    assert_eq!(alone.unwrap().policy, "reject:1-65535".parse().unwrap());
}

#[tokio::test(start_paused = true)]
async fn without_a_receipt_nothing_goes_ahead_on_a_list_from_before_the_start() {
    for (period, uploads) in [(Period(2), 1), (LISTED_FROM, 2)] {
        let mut authorities = Authorities::new(|_, _| NO_ROOM);
        authorities.network = mock::network(system_time() - 2 * mock::PERIOD);
        let newest = old_listing(&authorities.network, period);
        let agent = authorities.agent_for(new_key_and_version(&authorities.network));
        run_for(mock::PERIOD, agent, || Some(newest.clone())).await;
        assert_eq!(authorities.distinct_uploads().len(), uploads);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_onion_key_is_uploaded_though_the_disk_stalls_in_a_note() {
    let (authorities, start) = (room_for::<1>(), tokio::time::Instant::now());
    let (_stalls_until_dropped, disk) = std::sync::mpsc::channel::<()>();
    let (disk, own) = (std::sync::Mutex::new(disk), std::thread::current().id());
    let agent = authorities
        .agent_for(rekeyed().into())
        .noting_revisions(move |_| {
            assert_ne!(std::thread::current().id(), own, "probes would wait too");
            let _ = disk.lock().unwrap().recv();
        });
    // Paused time doesn't pass by itself while a thread blocks.
    let uploaded = async {
        while authorities.distinct_uploads().is_empty() {
            tokio::time::advance(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = run_for(Duration::from_secs(60), agent, || None) => panic!("no upload"),
        () = uploaded => assert!(start.elapsed() > Duration::from_secs(5), "the note wasn't awaited"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_disk_does_not_use_up_the_time_for_a_receipt() {
    let authorities = room_for::<1>();
    let runtime = tokio::runtime::Handle::current();
    let slow_sync = move || {
        let sync = runtime.spawn(tokio::time::advance(Duration::from_secs(9)));
        runtime.block_on(sync).unwrap();
    };
    let again = slow_sync.clone();
    let agent = (authorities.agent_for(rekeyed().into()))
        .noting_revisions(move |_| slow_sync())
        .noting_receipts(None, move |_, _| again());
    let report = |event: Event<'_>| ControlFlow::Break(matches!(event, Event::Acknowledged(..)));
    let newest = old_listing(&authorities.network, LISTED_FROM);
    let outcome = agent.run_within(Duration::from_secs(5), || Some(newest.clone()), report);
    assert_eq!(outcome.await, Some(true));
}
