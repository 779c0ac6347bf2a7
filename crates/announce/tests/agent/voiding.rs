//! Documents and receipts of the future, from authorities whose clocks were ahead, and the true ones that
//! follow once those periods are void.

use super::*;

const VOID: Period = Period(1000);

/// What the agent reports after its first receipt, as it is given these documents, one a period. Each revision's
/// receipt has the next epoch and period of `receipts`.
async fn events(
    receipts: &'static [(u32, Period)],
    documents: impl Fn(&TestNetwork) -> Vec<Document>,
) -> Vec<String> {
    let net = mock::network(system_time());
    let (documents, signing) = (documents(&net), net.clone());
    let description = testing::descriptor(0, system_time()).into();
    let (start, lists) = (tokio::time::Instant::now(), documents.clone());
    let newest = move || {
        let passed = (start.elapsed().as_secs() / 60) as usize;
        lists.get(passed.checked_sub(1)?).cloned()
    };
    let agent = mock::agent_beside(&net, description, newest.clone(), move |_, _, body| {
        let upload = SignedDescriptor::parse(body).ok()?;
        let (epoch, from) = *receipts.get(mock::nth(&upload) as usize - 1)?;
        let receipt = mock::first_receipt(&signing, Epoch(epoch), upload.digest(), from, 6);
        Some(Response::new(receipt.to_bytes().into()))
    });
    let mut events = Vec::new();
    let report = |event: Event<'_>| {
        events.push(match event {
            Event::Acknowledged(..) => "receipt".into(),
            Event::Listed(period, ..) => format!("listed in {period}"),
            Event::Missing(period) => format!("missing in {period}"),
            Event::Displaced { takes_back, .. } => format!("takes back: {takes_back}"),
            other => format!("{other:?}"),
        });
        match events.len() {
            10 => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        }
    };
    let time = mock::PERIOD * (documents.len() as u32 + 1);
    let _ = tokio::time::timeout(time, agent.run(newest, report)).await;
    events.split_off(1)
}

fn listing(net: &TestNetwork, period: Period, entry: Option<Entry>) -> Document {
    net.sign(net.body(period, None, entry.into_iter().collect()))
}

#[tokio::test(start_paused = true)]
async fn a_true_document_counts_after_a_void_one_and_so_does_its_hand_over() {
    let documents = |net: &TestNetwork| {
        let void = listing(net, VOID, Some(mock::entry()));
        vec![void, net.after_moves(Period(6), 2)]
    };
    assert_eq!(
        events(&[(0, LISTED_FROM), (2, Period(7))], documents).await,
        ["listed in 1000", "missing in 6", "receipt"]
    );
}

#[tokio::test(start_paused = true)]
async fn true_documents_count_six_periods_after_a_receipt_that_names_a_void_one() {
    let documents = |net: &TestNetwork| (1..=7).map(|it| listing(net, Period(it), None)).collect();
    assert_eq!(
        events(&[(0, VOID), (0, Period(8))], documents).await,
        ["missing in 6", "receipt"]
    );
}

#[tokio::test(start_paused = true)]
async fn hand_overs_that_only_void_documents_record_are_forgotten() {
    let documents =
        |net: &TestNetwork| vec![net.after_moves(VOID, 2), listing(net, Period(6), None)];
    assert_eq!(
        events(
            &[(0, LISTED_FROM), (2, LISTED_FROM), (0, Period(7))],
            documents
        )
        .await,
        ["missing in 1000", "receipt", "missing in 6", "receipt"]
    );
}

#[tokio::test(start_paused = true)]
async fn a_truce_that_began_in_a_void_period_does_not_last_until_then() {
    let mut copy = mock::entry();
    (copy.flags, copy.profile.ipv4) = (Flags::VALID, "127.0.0.9:9".parse().ok());
    let documents = |net: &TestNetwork| {
        ([VOID, Period(6)].map(|period| listing(net, period, Some(copy.clone())))).into()
    };
    assert_eq!(
        events(&[(0, LISTED_FROM); 3], documents).await,
        ["takes back: true", "receipt", "takes back: true", "receipt"]
    );
}
