//! How probes, and the lack of them, count towards a relay's uptime.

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

#[tokio::test(start_paused = true)]
async fn a_relay_that_moves_gains_one_period_of_uptime_in_a_period() {
    let mut chain = Chain::new([]);
    for port in 2..12 {
        let upload = chain.revise(0, 1, |descriptor| set_port(descriptor, port));
        chain.round(&[(upload, ALL)]).await;
    }
    let history = chain.judges[8].knowledge.history();
    let run = |number| (history.of(&chain.entry(number).profile.identity)).mean_run_periods();
    assert_eq!(run(1), 10, "control");
    assert_eq!(run(0), 10);
}
