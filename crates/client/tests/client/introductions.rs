//! A new identity at a URL of the network file, which lacks the file's sealing key.

use std::sync::Arc;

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
}

fn newcomer() -> SecretKey {
    testing::key("newcomer", 0)
}

fn introduction(stage: &Stage, claim: &Claim) -> Vec<u8> {
    let network = &stage.test.network;
    let mut member = testing::member(9, &newcomer());
    member.url = claim.url.clone();
    let handover = Handover {
        epoch: Epoch(1),
        from: Period(50),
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
    let mut signer = testing::signer(&claim.signer, 1, 0);
    signer.identity = newcomer().public();
    let (key, period) = (key(NEW).public(), Period(claim.period));
    let introduction = Introduction::new(network, &[ranked.handover], &signer, key, period);
    introduction.unwrap().to_bytes()
}

/// Whether a client that holds the list of this period, or none, then gets the present one.
async fn gets_the_list(held: Option<u64>, edit: impl FnOnce(&mut Claim)) -> bool {
    let stage = Stage::new(HOUR, 0..0);
    let mut claim = Claim {
        approvals: 6,
        url: url(AUTHORITY),
        signer: newcomer(),
        period: 100,
    };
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
