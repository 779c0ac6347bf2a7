//! What the operators' lists do when some votes miss an upload, and when a seat changes hands.

use super::*;

pub(super) const SANCTIONS: [Flags; 2] = [Flags::BAD_EXIT, Flags::VALID];

pub(super) fn name(chain: &Chain, seats: Range<usize>, sanction: Flags, patterns: &[&str]) {
    let patterns = Vec::from_iter(patterns.iter().map(|it| it.parse::<Pattern>().unwrap()));
    chain.set(seats, |policy| match sanction {
        Flags::VALID => policy.reject = patterns.clone().into(),
        _ => policy.bad_exits = patterns.clone().into(),
    });
}

pub(super) fn is_good(entry: &Entry) -> bool {
    entry.is_usable() && !entry.flags.contains(Flags::BAD_EXIT)
}

/// Whether a relay that comes or moves to a range which these seats name is in good use, in the next two documents.
async fn arrives(
    relay: u32,
    sanction: Flags,
    naming: Range<usize>,
    stampers: Range<usize>,
) -> [bool; 2] {
    let mut chain = Chain::new([]);
    name(&chain, naming, sanction, &["127.222.0.0/16"]);
    let mut descriptor = testing::descriptor(relay, Timestamp(0));
    (descriptor.profile.revision, descriptor.profile.ipv4) = (2, "127.222.0.1:1".parse().ok());
    let upload = descriptor.sign(&chain.net.network, &testing::key("relay", relay.into()));
    chain.round(&[(upload, stampers)]).await;
    let first = is_good(chain.entry(relay));
    chain.round(&[]).await;
    [first, is_good(chain.entry(relay))]
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_five_name_is_never_in_good_use_whichever_votes_miss_its_upload() {
    for (relay, sanction) in [0, RELAYS]
        .into_iter()
        .flat_map(|it| SANCTIONS.map(|of| (it, of)))
    {
        for (naming, stampers) in [(4..9, 0..8), (4..9, 0..5), (2..9, 0..6)] {
            assert_eq!(arrives(relay, sanction, naming, stampers).await, [false; 2]);
        }
        assert_eq!(arrives(relay, sanction, 5..9, ALL).await, [true; 2]);
        assert_eq!(arrives(relay, sanction, 0..0, 0..5).await, [true; 2]);
        // Four against it and one that has yet to hear of it could be five.
        assert_eq!(arrives(relay, sanction, 0..4, 0..8).await, [false, true]);
    }
}

#[tokio::test(start_paused = true)]
async fn five_operators_mark_an_exit_that_moves_in_each_period_and_keeps_that_from_one_of_them() {
    let mut chain = Chain::new([]);
    name(&chain, 4..9, Flags::BAD_EXIT, &["127.0.0.0/16"]);
    for port in 2..5 {
        let upload = chain.revise(0, 1, |descriptor| set_port(descriptor, port));
        chain.round(&[(upload, 0..8)]).await;
        assert!(chain.entry(0).flags.contains(Flags::BAD_EXIT));
    }
}

/// Five operators name relay 0, and one of their seats is then handed over.
async fn after_a_handover(sanction: Flags) -> Chain {
    let mut chain = Chain::new([]);
    name(&chain, 4..9, sanction, &["127.0.0.0/16"]);
    chain.round(&[]).await;
    chain.judges[8] = judge(&chain.net, &testing::key("newcomer", 0).public());
    chain
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_lifts_no_sanction_until_its_operator_writes_a_list() {
    for sanction in SANCTIONS {
        let mut chain = after_a_handover(sanction).await;
        for _ in 0..20 {
            chain.round(&[]).await;
            assert!(!is_good(chain.entry(0)), "{sanction} was lifted");
        }
        name(&chain, 8..9, sanction, &[]);
        chain.round(&[]).await;
        assert!(is_good(chain.entry(0)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_gives_valid_back_once_every_rejection_from_before_its_time_is_over() {
    let mut chain = after_a_handover(Flags::BAD_EXIT).await;
    for _ in 0..48 {
        chain.round(&[]).await;
    }
    name(&chain, 3..8, Flags::VALID, &["127.1.0.0/16"]);
    chain.round(&[]).await;
    assert!(!is_good(chain.entry(1)));
    name(&chain, 3..4, Flags::VALID, &[]);
    chain.round(&[]).await;
    assert_eq!([0, 1].map(|it| is_good(chain.entry(it))), [false, true]);
}

/// Seats 7 and 8 are handed over to operators with no lists. A new relay then comes, at an address that
/// `naming` reject, and is first judged by `stampers` alone. Returns its flags in the next three documents.
async fn comes_after_two_handovers(
    voters: Range<usize>,
    naming: Range<usize>,
    stampers: Range<usize>,
) -> Vec<Flags> {
    let mut chain = Chain::new([]);
    for seat in [7, 8] {
        chain.judges[seat] = judge(&chain.net, &testing::key("newcomer", seat as u64).public());
    }
    chain.voters = voters;
    name(&chain, naming, Flags::VALID, &["127.222.0.0/16"]);
    let mut descriptor = testing::descriptor(RELAYS, Timestamp(0));
    descriptor.profile.ipv4 = "127.222.0.1:1".parse().ok();
    let upload = descriptor.sign(&chain.net.network, &testing::key("relay", RELAYS.into()));
    let mut flags = Vec::new();
    for uploads in [vec![(upload, stampers)], vec![], vec![]] {
        chain.round(&uploads).await;
        flags.push(chain.entry(RELAYS).flags & (Flags::RUNNING | Flags::VALID));
    }
    flags
}

#[tokio::test(start_paused = true)]
async fn votes_that_miss_a_new_relay_impose_no_sanction_for_newcomers_to_leave_alone() {
    let usable = Flags::RUNNING | Flags::VALID;
    assert_eq!(
        comes_after_two_handovers(3..9, 0..0, ALL).await,
        [usable; 3]
    );
    for (naming, stampers) in [(0..0, 3..4), (0..0, 3..6), (3..5, 3..8)] {
        let flags = comes_after_two_handovers(3..9, naming, stampers).await;
        assert_eq!(flags, [Flags::VALID, usable, usable]);
    }
}

#[tokio::test(start_paused = true)]
async fn newcomers_give_no_use_to_a_new_relay_that_half_of_the_votes_reject() {
    for (voters, naming, stampers) in [(ALL, 2..7, 7..9), (ALL, 2..7, ALL), (3..9, 3..6, ALL)] {
        let flags = comes_after_two_handovers(voters, naming, stampers).await;
        assert!(!flags[0].contains(Flags::RUNNING | Flags::VALID));
        assert_eq!(flags[1..], [Flags::RUNNING; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_authority_that_has_not_read_all_its_ids_lifts_no_sanction() {
    for sanction in SANCTIONS {
        let mut chain = Chain::new([]);
        name(&chain, ALL, sanction, &["127.0.0.0/16"]);
        chain.round(&[]).await;
        name(&chain, ALL, sanction, &[]);
        for (unread, is_lifted) in [(sanction, false), (Flags::empty(), true)] {
            chain.set(ALL, |policy| policy.partly_unread = unread);
            chain.round(&[]).await;
            assert_eq!(is_good(chain.entry(0)), is_lifted, "{sanction}");
        }
    }
}
