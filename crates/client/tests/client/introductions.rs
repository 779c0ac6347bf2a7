//! A new identity at a URL of the network file, which lacks the file's sealing key.

use std::sync::Arc;

use lanternway_client::{RefreshError, WrongClock};
use lanternway_format::{
    Epoch, Handover, Introduction, Period, Rank, RankedHandover, Seat, SecretKey, testing,
};
use lanternway_net::seal::SealingKey;
use lanternway_net::wire;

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
    let introduction = Arc::new(introduction(&stage, &claim));
    let (content, now) = (holding(&[&stage.list(100, &[], 0..9)]), stage.now());
    stage.put(AUTHORITY, move |mut call| {
        let (introduction, content) = (introduction.clone(), content.clone());
        async move {
            let opened = |key: SealingKey| key.open(&call.body).ok();
            match opened(key(NEW)) {
                Some(question) => assert_eq!(question.ask.held, 0),
                None if call.range().is_some() => {}
                None => {
                    let header = format!("content-type: {}\r\n", wire::INTRODUCTION_TYPE);
                    return call.reply(400, &header, &introduction).await;
                }
            }
            answer(call, NEW, now, content, NO_QUEUE).await
        }
    });
    stage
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

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it sealed to the withdrawn member")]
async fn a_withdrawn_member_gets_no_second_question_from_a_new_client() {
    let questions = questions_to_a_withdrawn_member(false).await;
    assert!(questions > 0);
    assert_eq!(questions, 1, "it sealed to the withdrawn member");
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
