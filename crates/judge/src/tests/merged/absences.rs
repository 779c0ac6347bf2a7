//! What an authority votes after it was away.

use super::*;

#[tokio::test(start_paused = true)]
async fn authorities_that_come_back_do_not_vote_the_failures_of_their_own_outage() {
    // Seats 6 to 8 are cut off, and come back in time to probe a tenth of the relays again.
    let running = async |periods_away: u32| {
        let mut chain = Chain::new([]);
        (chain.voters, chain.finds) = (0..6, Box::new(|seat, _| Some(seat < 6)));
        for _ in 0..periods_away {
            chain.round(&[]).await;
        }
        let tenth = SocketAddr::from(([127, 10, 0, 0], 0));
        chain.finds = Box::new(move |seat, at| Some(seat < 6 || at < tenth));
        chain.voters = ALL;
        chain.lie = |opinion| opinion.set -= Flags::RUNNING;
        chain.round(&[]).await;
        chain.count(Flags::RUNNING)
    };
    assert_eq!(running(2).await, RELAYS, "control");
    assert_eq!(running(3).await, RELAYS);
}

#[tokio::test(start_paused = true)]
async fn an_authority_that_missed_an_upload_votes_the_figure_that_the_list_shows() {
    // Seats 6 to 8 are away while relay 0 raises its figure from 100 to 1,000.
    let weight = async |knew_the_old_figure: bool| {
        let mut chain = Chain::new([]);
        chain.voters = if knew_the_old_figure { ALL } else { 0..6 };
        for bandwidth in [100, 1000] {
            let upload = chain.revise(0, 1, |descriptor| descriptor.bandwidth = bandwidth);
            chain.round(&[(upload, chain.voters.clone())]).await;
            assert_eq!(chain.entry(0).weight, bandwidth);
            chain.voters = 0..6;
        }
        chain.voters = ALL;
        chain.lie = |opinion| opinion.weight = Some(1);
        for _ in 0..30 {
            chain.round(&[]).await;
        }
        chain.entry(0).weight
    };
    assert_eq!(weight(false).await, 1000, "control");
    assert_eq!(weight(true).await, 1000);
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_period_in_which_an_authority_could_not_tell_costs_no_relay_its_guard_flag() {
    // Seats 6 to 8 lose their disks, and have probed some of the relays by their first vote. No probe ever fails.
    let guards = async |probed: u8| {
        let mut chain = Chain::new([]);
        for _ in 0..200 {
            chain.round(&[]).await;
        }
        for seat in 6..9 {
            chain.judges[seat] = judge(&chain.net, &chain.net.signers[seat].identity);
        }
        let end = SocketAddr::from(([127, probed, 0, 0], 0));
        chain.finds = Box::new(move |seat, at| (seat < 6 || at < end).then_some(true));
        chain.lie = |opinion| opinion.set -= Flags::STABLE | Flags::GUARD;
        for _ in 0..160 {
            chain.round(&[]).await;
            chain.finds = Box::new(|_, _| Some(true));
        }
        chain.count(Flags::GUARD)
    };
    assert_eq!(guards(100).await, RELAYS, "control");
    assert_eq!(guards(55).await, RELAYS);
}
