//! A new identity at a URL of the network file, which lacks the file's sealing key.

use std::sync::Arc;
use std::time::Duration;

use lanternway_client::{RefreshError, WrongClock};
use lanternway_format::{
    Epoch, Handover, Introduction, Period, Rank, RankedHandover, Seat, SecretKey, testing,
};
use lanternway_net::seal::{Ask, Extent, SealingKey};
use lanternway_net::wire;

use crate::mock::Content;
use crate::scripted::*;

/// The number of the newcomer's sealing key.
const NEW: u16 = 77;

/// What the only server in reach says, which is at the URL of seat 0.
struct Claim {
    approvals: u8,
    url: String,
    signer: SecretKey,
    period: u64,
    /// The first period of its hand-over.
    from: u64,
}

impl Claim {
    fn true_one() -> Self {
        Self {
            approvals: 6,
            url: url(AUTHORITY),
            signer: newcomer(),
            period: 100,
            from: 50,
        }
    }
}

fn newcomer() -> SecretKey {
    testing::key("newcomer", 0)
}

fn handover(stage: &Stage, claim: &Claim, identity: &SecretKey) -> Handover {
    let network = &stage.test.network;
    let mut member = testing::member(9, identity);
    member.url = claim.url.clone();
    let handover = Handover {
        epoch: Epoch(1),
        from: Period(claim.from),
        seat: Seat(0),
        member,
        approvals: Vec::new(),
    };
    let rank = Rank {
        number: 0,
        approvals: Vec::new(),
    };
    let mut ranked = RankedHandover { handover, rank };
    for (identity, seat) in stage.test.identities.iter().zip(0..claim.approvals) {
        ranked.approve(network.id(), Seat(seat), identity);
    }
    ranked.handover
}

fn introduction(stage: &Stage, claim: &Claim) -> Vec<u8> {
    let (network, handover) = (&stage.test.network, handover(stage, claim, &newcomer()));
    let mut signer = testing::signer(&claim.signer, 1, 0);
    signer.identity = newcomer().public();
    let (key, period) = (key(NEW).public(), Period(claim.period));
    let introduction = Introduction::new(network, &[handover], &signer, key, period);
    introduction.unwrap().to_bytes()
}

/// A stage on which only the server that makes this claim answers.
fn stage_of(edit: impl FnOnce(&mut Claim)) -> Stage {
    let (stage, mut claim) = (Stage::new(HOUR, 0..0), Claim::true_one());
    edit(&mut claim);
    introduce(&stage, &claim, holding(&[&stage.list(100, &[], 0..9)]));
    stage
}

/// Puts a server that makes this claim at the URL of seat 0.
fn introduce(stage: &Stage, claim: &Claim, content: Content) {
    let (introduction, now) = (Arc::new(introduction(stage, claim)), stage.now());
    stage.put(AUTHORITY, move |mut call| {
        let (introduction, content) = (introduction.clone(), content.clone());
        async move {
            let opened = |key: SealingKey| key.open(&call.body).ok();
            match opened(key(NEW)) {
                // It learns that a snapshot is wanted, as a mirror does, and nothing of the list or the clock.
                Some(question) => {
                    let form = lanternway_format::Form::Map;
                    assert_eq!(
                        question.ask,
                        Ask {
                            form,
                            ..Ask::update(0).padded(0, 0, Extent::ALL)
                        }
                    )
                }
                None if call.range().is_some() => {}
                None => {
                    let header = format!("content-type: {}\r\n", wire::INTRODUCTION_TYPE);
                    return call.reply(400, &header, &introduction).await;
                }
            }
            answer(call, NEW, now, content, NO_QUEUE).await
        }
    });
}

/// Whether a client that holds the list of this period, or none, then gets the present one.
async fn gets_the_list(held: Option<u64>, edit: impl FnOnce(&mut Claim)) -> bool {
    let stage = stage_of(edit);
    let client = match held {
        Some(period) => stage.client().holding(stage.list(period, &[], 0..9)),
        None => stage.client(),
    };
    let refresh = client.build().unwrap().refresh().await;
    let has_it = refresh.is_ok_and(|it| it.directory.period() == Period(100));
    // Blocks are asked for only after an outline, and no question is ever plain.
    for (_, head) in stage.requests.lock().unwrap().iter() {
        assert!(
            head.contains(wire::SEALED_PATH) || has_it && head.contains("range: "),
            "{head}"
        );
    }
    has_it
}

#[tokio::test(start_paused = true)]
async fn a_client_without_a_usable_list_seals_to_the_key_that_a_newcomer_introduces() {
    for (held, expected) in [(None, true), (Some(40), true), (Some(99), false)] {
        assert_eq!(gets_the_list(held, |_| {}).await, expected, "{held:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_introduction_needs_a_quorum_the_newcomers_key_its_own_url_and_a_recent_date() {
    assert!(gets_the_list(None, |it| it.period = 97).await);
    assert!(!gets_the_list(None, |it| it.period = 96).await);
    assert!(!gets_the_list(None, |it| it.approvals = 5).await);
    assert!(!gets_the_list(None, |it| it.signer = testing::key("path", 0)).await);
    let elsewhere = |it: &mut Claim| it.url = url(AUTHORITY + 1);
    assert!(!gets_the_list(None, elsewhere).await);
}

#[tokio::test(start_paused = true)]
async fn a_member_whose_handover_has_not_begun_introduces_nothing() {
    assert!(gets_the_list(None, |it| it.from = 101).await);
    assert!(!gets_the_list(None, |it| it.from = 102).await);
}

/// The path has the keys of a member whose hand-over was approved and then replaced by another's. Returns
/// how many questions it gets from a client that holds an expired list with that other, or no list.
async fn questions_to_a_withdrawn_member(holds_a_list: bool) -> usize {
    let (stage, other) = (stage_of(|_| {}), testing::key("newcomer", 1));
    let mut body = stage.test.body(Period(60), None, Vec::new());
    body.handovers = vec![handover(&stage, &Claim::true_one(), &other)];
    let list = stage
        .test
        .trust()
        .verify(stage.test.sign_by(body, 1..9))
        .unwrap();
    let client = match holds_a_list {
        true => stage.client().holding(list),
        false => stage.client(),
    };
    _ = client.build().unwrap().refresh().await;
    let requests = stage.requests.lock().unwrap();
    (requests
        .iter()
        .filter(|it| it.1.contains(wire::SEALED_PATH)))
    .count()
}

#[tokio::test(start_paused = true)]
async fn a_withdrawn_member_gets_no_second_question_from_a_client_that_knows_its_rival() {
    assert_eq!(questions_to_a_withdrawn_member(true).await, 1);
}

/// Nothing tells it from a true newcomer, whose clients would otherwise be locked out.
#[tokio::test(start_paused = true)]
async fn a_new_client_asks_a_withdrawn_member_only_what_it_would_ask_a_mirror() {
    assert_eq!(questions_to_a_withdrawn_member(false).await, 2);
}

fn no_list() -> Content {
    Arc::new(|_| (0, None))
}

/// An introduced server and so many authorities deny the list. One more has it, and answers after `delay`.
async fn assert_list_is_found(denials: u16, delay: Duration) {
    let (stage, holder) = (Stage::new(HOUR, 0..0), AUTHORITY + 8..AUTHORITY + 9);
    introduce(&stage, &Claim::true_one(), no_list());
    stage.serve(AUTHORITY + 1..AUTHORITY + 1 + denials, &no_list(), NO_QUEUE);
    stage.serve(
        holder.clone(),
        &holding(&[&stage.list(100, &[], 0..9)]),
        NO_QUEUE,
    );
    stage.delay(holder, delay);
    // Each client asks in an order of its own.
    for _ in 0..60 {
        assert_eq!(refresh(&stage.client().build().unwrap()).await.0, Some(100));
    }
}

#[tokio::test(start_paused = true)]
async fn an_introduced_servers_denial_is_not_the_third_that_ends_the_wait_for_a_slow_authority() {
    assert_list_is_found(2, 5 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn an_introduced_servers_denial_is_not_the_fourth_that_ends_the_search() {
    assert_list_is_found(3, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn an_introduced_server_does_not_confirm_a_liars_stale_list() {
    let stage = Stage::new(HOUR, 10..11);
    let stale = holding(&[&stage.list(40, &[], 0..9)]);
    stage.serve(10..11, &stale, NO_QUEUE);
    introduce(&stage, &Claim::true_one(), stale);
    let client = stage.client().build().unwrap();
    assert_eq!(refresh(&client).await.0, None);
    assert_eq!(client.newest_period(), Some(Period(40)));

    let (sender, named) = std::sync::mpsc::channel();
    stage.put(10, move |call| {
        sender
            .send(key(10).open(&call.body).unwrap().ask.held)
            .unwrap();
        async { Ok(()) }
    });
    refresh(&client).await;
    assert_eq!(
        named.try_recv(),
        Ok(0),
        "the liar's period marks the client"
    );
}

#[tokio::test(start_paused = true)]
async fn an_introduced_server_is_believed_about_a_long_list_only_if_no_other_answers() {
    for is_alone in [true, false] {
        let stage = Stage::new(HOUR, 10..12);
        let mut entries = Vec::from_iter((0..4000).map(testing::entry));
        for entry in &mut entries {
            entry.extension = format!(" {}", "x".repeat(2800)).parse().unwrap();
        }
        let swollen = holding(&[&stage.list(100, &entries, 0..0)]);
        if !is_alone {
            stage.serve(10..11, &swollen, NO_QUEUE);
            stage.serve(11..12, &no_list(), NO_QUEUE);
        }
        introduce(&stage, &Claim::true_one(), swollen);
        let (period, _) = refresh(&stage.client().build().unwrap()).await;
        assert_eq!(period, is_alone.then_some(100));
    }
}

#[tokio::test(start_paused = true)]
async fn the_time_that_comes_under_an_introduced_key_is_no_authoritys_word() {
    let stage = stage_of(|_| {});
    let refresh = stage.client().build().unwrap().refresh().await.unwrap();
    let sealed = Vec::from_iter(refresh.report.times.iter().map(|it| it.is_sealed));
    assert_eq!(sealed, [false]);
}

#[tokio::test(start_paused = true)]
async fn a_good_introduction_of_another_time_names_the_clock_and_not_the_network_file() {
    let cause = async |period, approvals| {
        let stage = stage_of(|it| (it.period, it.approvals) = (period, approvals));
        let refresh = stage.client().build().unwrap().refresh().await;
        let RefreshError::NoList(cause) = refresh.unwrap_err();
        (cause.clock, cause.suggests_outdated_network_file())
    };
    let (ahead, behind) = (WrongClock::Ahead(10 * HOUR), WrongClock::Behind(5 * HOUR));
    assert_eq!(cause(90, 6).await, (Some(ahead), false));
    assert_eq!(cause(105, 6).await, (Some(behind), false));
    assert_eq!(cause(90, 5).await, (None, true));
}
