//! A client that holds one of two lists which were signed for a period.

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};

use lanternway_client::download::Offence;
use lanternway_client::{Client, Via};
use lanternway_format::testing::{entry, signer};
use lanternway_format::{Body, Document, Period};

use crate::mock::Content;
use crate::scripted::*;

const FALLBACKS: Range<u16> = 10..13;
const AUTHORITIES: Range<u16> = AUTHORITY..AUTHORITY + 9;

fn child(stage: &Stage, parent: &Document) -> Document {
    let entries = (0..30).map(entry).collect();
    let body = (stage.test).body(parent.period().next(), Some(parent), entries);
    stage.test.sign(body)
}

/// The true list of this period, and a twin.
fn twins(stage: &Stage, period: u64) -> [Document; 2] {
    [0..30, 5..40].map(|relays| stage.list(period, &[], relays))
}

/// Returns the periods that requests name from now on.
fn publish(stage: &Stage, lists: &[&Document]) -> Arc<Mutex<Vec<u64>>> {
    let (content, named) = (holding(lists), Arc::new(Mutex::new(Vec::new())));
    let noted = named.clone();
    let content: Content = Arc::new(move |held| {
        noted.lock().unwrap().push(held);
        content(held)
    });
    for servers in [FALLBACKS, AUTHORITIES] {
        stage.serve(servers, &content, NO_QUEUE);
    }
    named
}

fn evidence(client: &Client) -> Vec<(u64, bool)> {
    let splits = client.splits().into_iter();
    Vec::from_iter(splits.map(|it| (it.document.period().0, it.is_confirmed)))
}

fn with_one_server(stage: &Stage, state: &Path) -> lanternway_client::Builder {
    (stage.client().state_dir(state)).only(url(10).parse().unwrap())
}

#[tokio::test(start_paused = true)]
async fn the_victim_of_a_split_takes_a_snapshot_at_once_blames_nobody_and_keeps_its_list() {
    let (stage, state) = (Stage::new(HOUR, FALLBACKS), tempfile::tempdir().unwrap());
    let ([true_one, twin], list) = (twins(&stage, 97), stage.list(100, &[], 0..30));
    let named = publish(&stage, &[&true_one, &list]);
    let start = || stage.client().state_dir(state.path());
    let client = start().holding(twin.clone()).build().unwrap();
    let refreshed = client.refresh().await.unwrap();
    let got = (refreshed.directory.period(), refreshed.via);
    assert_eq!(got, (Period(100), Via::Snapshot));
    assert!(refreshed.report.faults.is_empty(), "{refreshed:?}");
    assert!(named.lock().unwrap().iter().all(|it| [0, 97].contains(it)));

    stage.sleep_until(stage.top_of(101)).await;
    publish(&stage, &[&list, &child(&stage, &list)]);
    let client = start().build().unwrap();
    assert_eq!(client.refresh().await.unwrap().via, Via::Delta);
    assert_eq!(evidence(&client), [(97, true)]);
    let file = client.split_file(&client.splits()[0]).unwrap();
    assert_eq!(std::fs::read(file).unwrap(), twin.text()[..]);
    assert!(!state.path().join("document-97").exists());
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the split goes unseen")]
async fn a_victim_learns_of_a_split_that_the_servers_no_longer_keep() {
    let stage = Stage::new(HOUR, FALLBACKS);
    let [_, twin] = twins(&stage, 97);
    publish(&stage, &[&stage.list(100, &[], 0..30)]);
    let client = stage.client().holding(twin).build().unwrap();
    assert_eq!(client.refresh().await.unwrap().via, Via::Snapshot);
    assert_eq!(evidence(&client).len(), 1, "the split goes unseen");
}

/// The client holds a list of period 98 with the random value `held`, and the servers one with the value 1. Each says
/// that its delta starts from the list with the value that `named` gives for it.
async fn skip_a_list(held: u8, named: fn(u16) -> Option<u8>) -> (Via, Vec<(u64, bool)>) {
    let stage = Stage::new(HOUR, FALLBACKS);
    let with_value = |value| {
        let mut body = Body::clone(stage.list(98, &[], 0..30).body());
        body.random.insert(Default::default()).value.0[0] = value;
        stage.test.sign(body)
    };
    let true_one = with_value(1);
    let content = holding(&[&true_one, &child(&stage, &child(&stage, &true_one))]);
    for number in FALLBACKS.chain(AUTHORITIES) {
        let base = named(number).map(|it| with_value(it).digest());
        let (content, now) = (content.clone(), stage.now());
        stage.put(number, move |call| {
            answer_naming(base, call, number, now, content.clone(), NO_QUEUE)
        });
    }
    let client = stage.client().holding(with_value(held)).build().unwrap();
    let refreshed = client.refresh().await.unwrap();
    assert_eq!(refreshed.directory.period(), Period(100));
    (refreshed.via, evidence(&client))
}

#[tokio::test(start_paused = true)]
async fn a_victim_learns_of_a_twin_that_differs_only_in_lines_which_a_delta_replaces() {
    let found = skip_a_list(2, |_| Some(1)).await;
    assert_eq!(found, (Via::Snapshot, vec![(98, true)]));
}

#[tokio::test(start_paused = true)]
async fn the_fallbacks_and_two_authorities_that_name_a_false_base_raise_no_alarm() {
    let named = |number| Some(if number < AUTHORITY + 2 { 2 } else { 1 });
    assert_eq!(skip_a_list(1, named).await, (Via::Delta, vec![]));
}

/// A known issue: see journal/bugs/a-split-that-nobody-sees.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the split goes unseen")]
async fn a_victim_learns_of_such_a_twin_from_servers_that_name_no_base() {
    let (_, evidence) = skip_a_list(2, |_| None).await;
    assert_eq!(evidence.len(), 1, "the split goes unseen");
}

/// Until the top, a request that names nothing is offered the twin. Whoever showed the client its list
/// is its guard, and says that there is no later one.
async fn assert_running_victim_switches_within(delay: std::time::Duration) {
    let stage = Stage::new(HOUR, FALLBACKS);
    let [true_one, twin] = twins(&stage, 100);
    let next = child(&stage, &true_one);
    let (in_use, ahead) = (holding(&[&true_one]), holding(&[&true_one, &next]));
    let time = stage.clone();
    let content: Content =
        Arc::new(
            move |held| match held < 100 && time.now() < time.top_of(101) {
                true => in_use(held),
                false => ahead(held),
            },
        );
    for servers in [FALLBACKS, AUTHORITIES] {
        stage.serve(servers, &content, NO_QUEUE);
    }
    stage.serve(0..1, &holding(&[&twin]), NO_QUEUE);
    let client = stage.client().first_choice(url(0).parse().unwrap());
    let client = client.holding(twin).build().unwrap();
    let following = tokio::spawn(client.clone().follow_with(|result| {
        for fault in result.unwrap().report.faults {
            assert!(matches!(fault.offence, Offence::Stale { .. }), "{fault}");
        }
    }));
    stage.sleep_until(stage.top_of(101) - SECOND).await;
    let requests = stage.requests.lock().unwrap().clone();
    assert!(requests.iter().all(|(_, head)| !head.contains("range:")));
    stage.sleep_until(stage.top_of(101) + delay).await;
    assert!(!following.is_finished());
    following.abort();
    let period = client.directory().unwrap().period();
    assert_eq!(period, Period(101), "it switches late");
    assert_eq!(evidence(&client), [(100, true)]);
}

#[tokio::test(start_paused = true)]
async fn a_running_victim_gets_the_next_list_and_never_the_twin() {
    assert_running_victim_switches_within(100 * SECOND).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it switches late")]
async fn a_running_victim_switches_at_the_top() {
    assert_running_victim_switches_within(SECOND / 10).await;
}

/// Every fallback lies too. The other authorities have the next list, or there is an outage.
#[tokio::test(start_paused = true)]
async fn it_takes_three_authorities_to_make_a_client_ask_for_a_snapshot() {
    for (liars, is_outage) in [(2, false), (2, true), (3, true)] {
        let stage = Stage::new(HOUR, FALLBACKS);
        let [held, other] = twins(&stage, 99);
        let next = child(&stage, &held);
        let named = publish(&stage, &[&other, &next]);
        let honest = holding(&[&held, &next][..if is_outage { 1 } else { 2 }]);
        stage.serve(AUTHORITY + liars..AUTHORITY + 4, &honest, NO_QUEUE);
        (AUTHORITY + 4..AUTHORITY + 9).for_each(|down| stage.put(down, |_| async { Ok(()) }));
        let client = stage.client().holding(held).build().unwrap();
        let faults = client.refresh().await.unwrap().report.faults;
        let is_blamed = (faults.iter()).any(|it| matches!(it.offence, Offence::Wrong(_)));
        assert_eq!(named.lock().unwrap().contains(&0), liars == 3);
        assert_eq!(
            (is_blamed, client.splits().is_empty()),
            (liars == 2, liars == 2)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_victim_that_reaches_no_authority_recovers_once_its_list_has_expired() {
    for (held, kept) in [(97, vec![]), (96, vec![(96, false)])] {
        let stage = Stage::new(HOUR, FALLBACKS);
        let [true_one, twin] = twins(&stage, held);
        let content = holding(&[&true_one, &stage.list(100, &[], 0..30)]);
        stage.serve(FALLBACKS, &content, NO_QUEUE);
        let client = stage.client().holding(twin).build().unwrap();
        assert_eq!(refresh(&client).await.0 == Some(100), held == 96);
        assert_eq!(evidence(&client), kept);
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_lists_parent_shows_whether_a_lone_server_lied() {
    for is_lie in [false, true] {
        let (stage, state) = (Stage::new(HOUR, FALLBACKS), tempfile::tempdir().unwrap());
        let [other, held] = twins(&stage, 99);
        let next = child(&stage, if is_lie { &held } else { &other });
        publish(&stage, &[&other, &next]);
        let client = with_one_server(&stage, state.path()).holding(held);
        let client = client.build().unwrap();
        let refreshed = client.refresh().await.unwrap();
        assert_eq!(refreshed.directory.period(), Period(100));
        assert_eq!(refreshed.report.faults.len(), usize::from(is_lie));
        assert_eq!(
            evidence(&client),
            Vec::from_iter((!is_lie).then_some((99, true)))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn four_lists_are_kept_and_no_claim_displaces_a_confirmed_one() {
    let (stage, state) = (Stage::new(HOUR, FALLBACKS), tempfile::tempdir().unwrap());
    let [true_one, twin] = twins(&stage, 99);
    publish(&stage, &[&child(&stage, &true_one)]);
    let start = || with_one_server(&stage, state.path());
    let client = start().holding(twin).build().unwrap();
    refresh(&client).await;
    for period in (102..=110).step_by(2) {
        stage.sleep_until(stage.top_of(period)).await;
        let [_, other] = twins(&stage, period - 2);
        publish(&stage, &[&other, &stage.list(period, &[], 0..30)]);
        assert_eq!(refresh(&client).await.0, Some(period));
    }
    let kept = [(104, false), (106, false), (108, false), (99, true)];
    assert_eq!(evidence(&client), kept);
    assert_eq!(evidence(&start().build().unwrap()), kept);
    let names = std::fs::read_dir(state.path()).unwrap();
    let names = names.map(|it| it.unwrap().file_name().into_string().unwrap());
    assert_eq!(names.filter(|it| it.contains("split")).count(), 4);
}

/// As a relay's agent does, the program gives the last list whose annex it got as the base.
#[tokio::test(start_paused = true)]
async fn a_server_whose_delta_does_not_fit_the_annex_held_is_asked_for_the_whole() {
    let stage = Stage::with(HOUR, 10..11, |file| file.sealing_keys.clear());
    let [true_one, twin] = twins(&stage, 99);
    let list = child(&stage, &true_one);
    let served = list.clone();
    stage.put(10, move |mut call| {
        let wants_delta = (call.head).contains(&lanternway_net::wire::annex_update_path(100, 99));
        let base = wants_delta.then(|| &**true_one.body());
        let annex = lanternway_codec::encode_annex(base, &served);
        async move { call.reply(200, "", &annex).await }
    });
    let client = stage.client().holding(list.clone()).build().unwrap();
    let directory = client.directory().unwrap();
    let whole = client.with_annex(&directory, Some(&twin)).await;
    assert_eq!(whole.unwrap().id(), list.id());
}

/// `docs/proven-limits.md` says why no rule can do this.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "4 more are by revoked keys")]
async fn a_client_whose_second_list_revoked_four_keys_takes_the_true_lists() {
    let stage = Stage::new(HOUR, FALLBACKS);
    let [true_one, twin] = twins(&stage, 96);
    let mut revoking = Body::clone(child(&stage, &twin).body());
    let mut forgers = stage.test.clone();
    for (seat, key) in revoking.keys.iter_mut().enumerate().take(4) {
        forgers.signers[seat] = signer(&forgers.identities[seat], 2, 2);
        (key.revoked_below, key.certificate) = (2, forgers.signers[seat].certificate);
    }
    publish(&stage, &[&true_one, &stage.list(100, &[], 0..30)]);
    let client = stage.client().holding(forgers.sign(revoking));
    let refreshed = client.build().unwrap().refresh().await.unwrap();
    let faults = Vec::from_iter(refreshed.report.faults.iter().map(ToString::to_string));
    assert_eq!(refreshed.directory.period(), Period(100), "{faults:?}");
}
