//! When no relay answers or refuses a probe.

use super::*;

/// How many relays are running after each of eight documents, while these seats hear from none.
async fn running(deaf: Range<usize>, voters: Range<usize>) -> Vec<u32> {
    let (mut chain, mut counts) = (Chain::new([]), Vec::new());
    chain.round(&[]).await;
    (chain.voters, chain.finds) = (voters, Box::new(move |seat, _| Some(!deaf.contains(&seat))));
    for _ in 0..8 {
        chain.round(&[]).await;
        counts.push(chain.count(Flags::RUNNING));
    }
    counts
}

#[tokio::test(start_paused = true)]
async fn relays_that_all_stop_on_silent_hosts_lose_running_once_six_authorities_agree() {
    let lost = [RELAYS, RELAYS, RELAYS, RELAYS, RELAYS, RELAYS, 0, 0];
    assert_eq!(running(ALL, ALL).await, lost);
    assert_eq!(running(ALL, 3..9).await, lost);
    assert_eq!(running(0..5, 0..6).await, [RELAYS; 8]);
}

#[tokio::test(start_paused = true)]
async fn a_silence_in_which_no_document_was_made_costs_no_relay_its_flag() {
    let mut chain = Chain::new([]);
    chain.finds = Box::new(|_, _| Some(false));
    let parent = chain.parent.clone();
    for _ in 0..10 {
        chain.parent = parent.clone();
        chain.round(&[]).await;
    }
    assert_eq!(chain.count(Flags::RUNNING), RELAYS);
}
