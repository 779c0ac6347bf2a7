//! A new onion key, while other changes wait for room.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::*;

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

/// Revision 3, with a new onion key, and a version and a first family that must wait for room.
fn new_key_and_version() -> Description {
    let mut wanted = testing::descriptor(0, system_time());
    (wanted.profile.revision, wanted.profile.onion_key) = (3, PublicKey([7; 32]));
    wanted.profile.version = "0.1.10".parse().unwrap();
    wanted.join_family(
        &Authorities::new(|_, _| GOOD).network.network,
        &testing::key("family", 0),
    );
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
    let keys = Vec::from_iter(noted.iter().map(|it| (it.onion_key, it.family)));
    assert_eq!(keys, [(PublicKey([7; 32]), None)]);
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

/// Whether probes are withheld in each of six periods, while a new onion key gets these answers.
/// The list has the old key, and gains a document in each period unless it `stands_still`.
async fn withholds(script: fn(u16, u32) -> Answer, stands_still: bool) -> Vec<bool> {
    let authorities = Authorities::new(script);
    let (network, start) = (&authorities.network, tokio::time::Instant::now());
    let mut wanted = testing::descriptor(0, system_time());
    wanted.profile.onion_key = PublicKey([7; 32]);
    let agent = authorities.agent_for(wanted.into());
    let probes = agent.probe_log();
    let newest = || {
        let passed = if stands_still {
            0
        } else {
            start.elapsed().as_secs() / 60
        };
        let mut body = network.body(Period(1 + passed), None, vec![testing::entry(0)]);
        body.height = body.height.after(passed);
        Some(network.sign(body))
    };
    let look = async {
        let mut seen = Vec::new();
        for period in 0..6 {
            tokio::time::sleep_until(start + Duration::from_millis(60_000 * period + 59_999)).await;
            seen.push(!probes.admit(None));
        }
        seen
    };
    tokio::select! {
        () = agent.run(newest, |_| ControlFlow::Continue(())) => unreachable!(),
        seen = look => seen,
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_whose_new_onion_key_is_refused_for_two_documents_answers_no_probes() {
    let refusals: [fn(u16, u32) -> Answer; 2] = [
        |_, _| Answer::Wait { seconds: 600 },
        |_, _| Answer::Status(403, "rejected"),
    ];
    for refusal in refusals {
        assert_eq!(
            withholds(refusal, false).await,
            [false, false, true, true, true, true]
        );
        assert_eq!(withholds(refusal, true).await, [false; 6]);
    }
}

#[tokio::test(start_paused = true)]
async fn it_answers_them_while_it_uploads_and_once_it_has_a_receipt() {
    static TRIES: AtomicU32 = AtomicU32::new(0);
    // The first try is postponed. The second waits for three silent authorities as the fourth period ends.
    // It must be due over 237.5 s after genesis, or the agent avoids the round and adds a random wait.
    let script = |_, _| match TRIES.fetch_add(1, Relaxed) {
        ..9 => Answer::Wait { seconds: 238 },
        9..12 => Answer::Silence,
        _ => GOOD,
    };
    assert_eq!(
        withholds(script, false).await,
        [false, false, true, false, false, false]
    );
}

#[tokio::test(start_paused = true)]
async fn a_new_agent_does_not_give_running_back_to_a_replaced_onion_key() {
    for is_replaced in [false, true] {
        let authorities = Authorities::new(|_, _| Answer::Wait { seconds: 600 });
        let (network, mut idle) = (&authorities.network, testing::entry(0));
        idle.flags = lanternway_format::Flags::VALID;
        let newest = network.sign(network.body(LISTED_FROM, None, vec![idle]));
        let mut wanted = testing::descriptor(0, system_time());
        if is_replaced {
            wanted.profile.onion_key = PublicKey([7; 32]);
        }
        let agent = authorities.agent_for(wanted.into());
        let probes = agent.probe_log();
        let run = agent.run(|| Some(newest.clone()), |_| ControlFlow::<()>::Continue(()));
        let _ = tokio::time::timeout(Duration::from_secs(10), run).await;
        assert_eq!(probes.admit(None), !is_replaced);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "probes are still answered for the old key")]
async fn an_agent_that_restarts_at_each_document_stops_answering_for_a_replaced_onion_key() {
    let authorities = Authorities::new(|_, _| Answer::Wait { seconds: 600 });
    let (network, mut is_answered) = (&authorities.network, true);
    for passed in 0..6 {
        let mut body = network.body(Period(1 + passed), None, vec![testing::entry(0)]);
        body.height = body.height.after(passed);
        let newest = network.sign(body);
        let mut wanted = testing::descriptor(0, system_time());
        wanted.profile.onion_key = PublicKey([7; 32]);
        let agent = authorities.agent_for(wanted.into());
        let probes = agent.probe_log();
        let run = agent.run(|| Some(newest.clone()), |_| ControlFlow::<()>::Continue(()));
        let _ = tokio::time::timeout(Duration::from_secs(60), run).await;
        is_answered = probes.admit(None);
    }
    assert!(!is_answered, "probes are still answered for the old key");
}
