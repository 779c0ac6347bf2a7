//! A sanction by family, address or range sticks to the identities that it hit.

use super::{
    sanctions::{SANCTIONS, is_good, name},
    *,
};

const RELAY: u32 = RELAYS;
const RANGE: &str = "127.222.0.0/16";

type Edit = fn(&mut Descriptor);

fn family() -> PublicKey {
    testing::key("family", 0).public()
}

fn into_range(descriptor: &mut Descriptor) {
    descriptor.profile.ipv4 = "127.222.0.1:1".parse().ok();
}

fn shed_all(descriptor: &mut Descriptor) {
    let profile = &mut descriptor.profile;
    (profile.ipv4, profile.ipv6, profile.family) = ("127.111.0.1:1".parse().ok(), None, None);
}

/// Each kind of pattern that a relay can stop matching, and how it comes to match.
fn selectors() -> [(String, Edit); 5] {
    let join: Edit = |it| it.profile.family = Some(family());
    [
        (family().to_string(), join),
        (family().id().to_string(), join),
        ("127.222.0.1".into(), into_range),
        (RANGE.into(), into_range),
        ("fd00::/16".into(), |it| {
            it.profile.ipv6 = "[fd00::1]:1".parse().ok()
        }),
    ]
}

impl Chain {
    /// These seats have just sanctioned a listed relay.
    async fn after_a_hit(naming: Range<usize>, sanction: Flags, pattern: &str, edit: Edit) -> Self {
        let mut chain = Self::new([]);
        chain.round(&[chain.arrival(RELAY, edit)]).await;
        assert!(is_good(chain.entry(RELAY)));
        name(&chain, naming, sanction, &[pattern]);
        chain.round(&[]).await;
        assert!(!is_good(chain.entry(RELAY)));
        chain
    }

    /// The upload is certified whatever the lists say, as one from just before them may be.
    async fn change(&mut self, edit: impl Fn(&mut Descriptor)) {
        self.round(&[(self.revise(RELAY, 1, edit), ALL)]).await;
    }

    /// Every authority keeps only its configuration, and gets the newest document as text.
    fn lose_all_disks(&mut self) {
        for seat in ALL {
            let policy = Policy::clone(&self.judges[seat].knowledge.policy.borrow());
            let identity = &self.net.signers[seat].identity;
            self.judges[seat] =
                Judge::new(Knowledge::new(self.net.network.clone(), identity, policy));
        }
        self.parent =
            UnverifiedDocument::parse(self.parent.text(), &self.parent.annex_text()).unwrap();
    }

    async fn leave_until_dropped(&mut self) {
        self.change(|it| it.profile.standing = lanternway_format::Standing::Leaving)
            .await;
        self.rounds(Entry::IDLE_DOCUMENTS + 1).await;
        assert!(
            self.body()
                .entry(&founder(RELAY).profile.identity)
                .is_none()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_sheds_what_named_it_stays_sanctioned_until_the_pattern_is_taken_out() {
    for sanction in SANCTIONS {
        for (pattern, edit) in selectors() {
            let mut chain = Chain::after_a_hit(4..9, sanction, &pattern, edit).await;
            chain.change(shed_all).await;
            chain.lose_all_disks();
            chain.rounds(2).await;
            assert!(!is_good(chain.entry(RELAY)), "{sanction} by {pattern}");
            let profile = chain.entry(RELAY).profile.clone();
            assert_eq!(chain.judges[8].rejects(&profile), sanction == Flags::VALID);
            name(&chain, 8..9, sanction, &[]);
            chain.round(&[]).await;
            assert!(is_good(chain.entry(RELAY)));
            for (seats, hits) in [(7..8, 1), (6..7, 0)] {
                name(&chain, seats, sanction, &[]);
                chain.round(&[]).await;
                assert_eq!(chain.entry(RELAY).hits().count(), hits);
            }
        }
    }
}

/// A refusal or `explain` shows it the pattern as soon as one operator has added that.
#[tokio::test(start_paused = true)]
async fn a_relay_that_sheds_what_names_it_before_the_first_vote_on_that_is_hit_all_the_same() {
    for sanction in SANCTIONS {
        for (pattern, edit) in selectors() {
            let mut chain = Chain::new([]);
            chain.round(&[chain.arrival(RELAY, edit)]).await;
            name(&chain, 4..9, sanction, &[&pattern]);
            chain.change(shed_all).await;
            for _ in 0..2 {
                assert!(!is_good(chain.entry(RELAY)), "{sanction} by {pattern}");
                chain.round(&[]).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_can_be_replaced_by_the_family_that_a_relay_had_when_it_was_hit() {
    let edit: Edit = |it| {
        into_range(it);
        it.profile.family = Some(family());
    };
    let mut chain = Chain::after_a_hit(ALL, Flags::BAD_EXIT, RANGE, edit).await;
    chain.change(shed_all).await;
    name(&chain, ALL, Flags::BAD_EXIT, &[&family().to_string()]);
    chain.rounds(2).await;
    assert!(!is_good(chain.entry(RELAY)));
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_is_sanctioned_as_it_arrives_and_moves_at_once_stays_so() {
    for sanction in SANCTIONS {
        let mut chain = Chain::new([]);
        name(&chain, HONEST, sanction, &[RANGE]);
        chain.round(&[chain.arrival(RELAY, into_range)]).await;
        chain.change(shed_all).await;
        chain.rounds(2).await;
        assert!(!is_good(chain.entry(RELAY)), "{sanction}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_is_dropped_returns_sanctioned_though_few_of_the_merged_votes_name_it() {
    for sanction in SANCTIONS {
        let mut chain = Chain::after_a_hit(4..9, sanction, RANGE, into_range).await;
        chain.leave_until_dropped().await;
        chain.lose_all_disks();
        chain.round(&[]).await;
        let back = chain.arrival(RELAY, |it| it.profile.role = Role::Cache);
        assert_eq!(
            chain.judges[8].rejects(back.0.profile()),
            sanction == Flags::VALID
        );
        chain.voters = 0..6;
        chain.round(&[back]).await;
        chain.voters = ALL;
        chain.change(|it| it.profile.role = Role::Relay).await;
        chain.round(&[]).await;
        assert!(!is_good(chain.entry(RELAY)), "{sanction}");
        assert_eq!(chain.body().all_sanctioned().count(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_sanction_that_was_lifted_while_a_relay_was_away_is_over_when_it_returns() {
    for sanction in SANCTIONS {
        let mut chain = Chain::after_a_hit(ALL, sanction, RANGE, into_range).await;
        chain.leave_until_dropped().await;
        name(&chain, ALL, sanction, &[]);
        chain.round(&[chain.arrival(RELAY, into_range)]).await;
        assert!(is_good(chain.entry(RELAY)), "{sanction}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_pattern_sticks_too_however_often_the_relay_has_moved_within_the_first() {
    let mut chain = Chain::after_a_hit(ALL, Flags::BAD_EXIT, RANGE, into_range).await;
    name(&chain, ALL, Flags::BAD_EXIT, &[RANGE, "127.223.0.0/16"]);
    for range in [222, 223, 222] {
        for host in 2..7 {
            let address = SocketAddrV4::new([127, range, 0, host].into(), 1);
            chain.change(|it| it.profile.ipv4 = Some(address)).await;
        }
    }
    name(&chain, ALL, Flags::BAD_EXIT, &["127.223.0.0/16"]);
    chain.change(shed_all).await;
    assert!(!is_good(chain.entry(RELAY)));
    assert_eq!(chain.entry(RELAY).hits().count(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_sanction_does_not_spread_to_the_family_or_the_address_that_a_relay_takes_on() {
    let mut chain = Chain::after_a_hit(HONEST, Flags::BAD_EXIT, RANGE, into_range).await;
    chain.lie = |opinion| opinion.is_hit = true;
    let joined = chain.revise(0, 1, |it| it.profile.family = Some(family()));
    chain.round(&[(joined, ALL)]).await;
    let address = chain.entry(0).profile.ipv4;
    chain
        .change(|it| (it.profile.ipv4, it.profile.family) = (address, Some(family())))
        .await;
    chain.rounds(2).await;
    assert_eq!([0, RELAY].map(|it| is_good(chain.entry(it))), [true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_left_a_range_before_three_named_it_is_free() {
    for sanction in SANCTIONS {
        let mut chain = Chain::new([]);
        chain.round(&[chain.arrival(RELAY, into_range)]).await;
        name(&chain, 7..9, sanction, &[RANGE]);
        chain.rounds(2).await;
        let moved = chain.revise(RELAY, 1, shed_all);
        assert!(!chain.judges[8].rejects(moved.profile()));
        chain.round(&[(moved, ALL)]).await;
        assert!(is_good(chain.entry(RELAY)), "{sanction}");
        name(&chain, ALL, sanction, &[RANGE]);
        chain.rounds(2).await;
        assert!(is_good(chain.entry(RELAY)), "{sanction}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_neighbour_that_has_moved_away_is_freed_by_a_narrower_range_or_a_pardon() {
    for sanction in SANCTIONS {
        let mut chain = Chain::after_a_hit(ALL, sanction, RANGE, into_range).await;
        chain.change(shed_all).await;
        name(&chain, ALL, sanction, &["127.222.9.0/24"]);
        chain.round(&[]).await;
        assert!(is_good(chain.entry(RELAY)));

        let mut chain = Chain::after_a_hit(ALL, sanction, RANGE, into_range).await;
        let id = Pattern::Id(chain.entry(RELAY).id());
        chain.set(4..9, |policy| policy.pardoned = vec![id].into());
        chain.round(&[]).await;
        assert!(!is_good(chain.entry(RELAY)), "it is still in the range");
        chain.change(shed_all).await;
        assert!(is_good(chain.entry(RELAY)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_rejection_that_became_a_bad_exits_mark_is_not_shed_by_returning_as_a_cache() {
    let mut chain = Chain::after_a_hit(ALL, Flags::VALID, RANGE, into_range).await;
    chain.leave_until_dropped().await;
    name(&chain, ALL, Flags::VALID, &[]);
    name(&chain, ALL, Flags::BAD_EXIT, &[RANGE]);
    let as_cache = chain.arrival(RELAY, |it| it.profile.role = Role::Cache);
    chain.round(&[as_cache]).await;
    chain.rounds(2).await;
    chain.change(|it| it.profile.role = Role::Relay).await;
    chain.round(&[]).await;
    assert!(!is_good(chain.entry(RELAY)));
}

#[tokio::test(start_paused = true)]
async fn a_bad_exit_by_its_family_stays_valid_when_its_former_address_is_rejected() {
    let edit: Edit = |it| {
        into_range(it);
        it.profile.family = Some(family());
    };
    let mut chain = Chain::after_a_hit(ALL, Flags::BAD_EXIT, &family().to_string(), edit).await;
    chain.change(shed_all).await;
    for (rejected, is_valid) in [(RANGE.into(), true), (family().to_string(), false)] {
        name(&chain, ALL, Flags::VALID, &[&rejected]);
        chain.rounds(2).await;
        let flags = chain.entry(RELAY).flags;
        assert!(flags.contains(Flags::BAD_EXIT));
        assert_eq!(flags.contains(Flags::VALID), is_valid, "{rejected}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_moves_while_operators_come_to_agree_is_sanctioned() {
    for (sanction, first) in SANCTIONS
        .into_iter()
        .flat_map(|it| [(it, 5..9), (it, 6..9)])
    {
        for (pattern, edit) in selectors() {
            let mut chain = Chain::new([]);
            chain.round(&[chain.arrival(RELAY, edit)]).await;
            name(&chain, first.clone(), sanction, &[&pattern]);
            chain.change(shed_all).await;
            chain.lose_all_disks();
            // A lying leader leaves out those who name it.
            chain.voters = 0..6;
            chain.round(&[]).await;
            chain.voters = ALL;
            chain.rounds(2).await;
            let entry = chain.entry(RELAY).clone();
            assert!(is_good(&entry), "fewer than five have sanctioned it");
            assert!(!chain.judges[8].rejects(&entry.profile));
            name(&chain, 4..9, sanction, &[&pattern]);
            chain.round(&[]).await;
            assert!(!is_good(chain.entry(RELAY)), "it has escaped {pattern}");
        }
    }
}

impl Chain {
    /// Three operators name the range of a relay and its `neighbours`, and the relay moves.
    async fn after_a_move(sanction: Flags, neighbours: &[Edit]) -> Self {
        let mut chain = Self::new([]);
        for (number, edit) in (RELAY + 2..).zip(neighbours) {
            chain.round(&[chain.arrival(number, *edit)]).await;
        }
        chain.round(&[chain.arrival(RELAY, into_range)]).await;
        name(&chain, 6..9, sanction, &[RANGE]);
        chain.change(shed_all).await;
        chain
    }

    /// Whether the relay is spared when two more name the range.
    async fn is_spared(&mut self, sanction: Flags) -> bool {
        name(self, 4..9, sanction, &[RANGE]);
        self.round(&[]).await;
        is_good(self.entry(RELAY))
    }
}

fn next_door(descriptor: &mut Descriptor) {
    descriptor.profile.ipv4 = "127.222.9.1:1".parse().ok();
}

#[tokio::test(start_paused = true)]
async fn operators_have_a_week_to_agree_on_an_address_that_a_relay_has_left() {
    for (documents, is_spared) in [(167, false), (168, true)] {
        let mut chain = Chain::after_a_move(Flags::VALID, &[]).await;
        chain.rounds(documents).await;
        assert_eq!(chain.is_spared(Flags::VALID).await, is_spared);
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_is_spared_by_a_sanction_of_the_next_days_tenant() {
    for sanction in SANCTIONS {
        // Six votes are too few to clear a hit.
        for (documents, voters) in [(0, ALL), (24, ALL), (24, 3..9)] {
            let mut chain = Chain::after_a_move(sanction, &[]).await;
            chain.round(&[chain.arrival(RELAY + 1, into_range)]).await;
            chain.voters = voters;
            chain.rounds(documents).await;
            chain.voters = ALL;
            chain.lose_all_disks();
            assert!(chain.is_spared(sanction).await);
            assert!(!is_good(chain.entry(RELAY + 1)));
            // The tenant is dropped in the end.
            chain.rounds(Entry::IDLE_DOCUMENTS + 2).await;
            assert!(is_good(chain.entry(RELAY)));
        }
    }
}

/// A known limit. To spare it would free a bad relay whenever anyone joins the range that it has left.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "sanctioned with the newcomer")]
async fn a_relay_is_spared_by_a_sanction_of_a_newcomer_next_door() {
    let mut chain = Chain::after_a_move(Flags::VALID, &[]).await;
    chain.round(&[chain.arrival(RELAY + 1, next_door)]).await;
    let is_spared = chain.is_spared(Flags::VALID).await;
    assert!(is_spared, "sanctioned with the newcomer");
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_is_down_while_its_tenant_comes_is_spared_unless_it_runs_there_again() {
    for runs_again in [false, true] {
        let mut chain = Chain::new([]);
        chain.round(&[chain.arrival(RELAY, into_range)]).await;
        name(&chain, 6..9, Flags::VALID, &[RANGE]);
        let address = chain.entry(RELAY).profile.address();
        chain.finds = Box::new(move |_, at| Some(Some(at) != address));
        chain.rounds(3).await;
        let tenant: Edit = |it| it.profile.ipv4 = "127.222.0.1:2".parse().ok();
        chain.round(&[chain.arrival(RELAY + 1, tenant)]).await;
        chain.rounds(5).await;
        assert!(!chain.entry(RELAY).is_usable());
        if runs_again {
            chain.finds = Box::new(|_, _| Some(true));
            chain.rounds(2).await;
        }
        chain.change(shed_all).await;
        chain.rounds(2).await;
        assert_eq!(chain.is_spared(Flags::VALID).await, !runs_again);
    }
}

#[tokio::test(start_paused = true)]
async fn a_neighbour_that_was_named_with_it_is_no_tenant() {
    let mut chain = Chain::after_a_move(Flags::VALID, &[next_door]).await;
    chain.rounds(24).await;
    assert!(!chain.is_spared(Flags::VALID).await);
}

#[tokio::test(start_paused = true)]
async fn nor_is_one_that_came_with_it_and_then_stops_or_goes_and_returns() {
    for place in [next_door, into_range] {
        let mut chain = Chain::new([]);
        name(&chain, 6..9, Flags::VALID, &[RANGE]);
        let both = [(RELAY, into_range as Edit), (RELAY + 1, place)];
        chain.round(&both.map(|it| chain.arrival(it.0, it.1))).await;
        chain.change(shed_all).await;
        let address = chain.entry(RELAY + 1).profile.address();
        chain.finds = Box::new(move |_, at| Some(Some(at) != address));
        chain.rounds(5).await;
        let away: Edit = |it| it.profile.ipv4 = "127.224.0.1:1".parse().ok();
        for edit in [away, place] {
            let moved = chain.revise(RELAY + 1, 1, edit);
            chain.round(&[(moved, ALL)]).await;
        }
        assert!(!chain.is_spared(Flags::VALID).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cache_frees_no_bad_exit() {
    let as_cache: Edit = |it| {
        into_range(it);
        it.profile.role = Role::Cache;
    };
    let mut chain = Chain::after_a_move(Flags::BAD_EXIT, &[as_cache]).await;
    chain.round(&[chain.arrival(RELAY + 1, as_cache)]).await;
    chain.rounds(2).await;
    assert!(!chain.is_spared(Flags::BAD_EXIT).await);
}

#[tokio::test(start_paused = true)]
async fn an_old_neighbour_in_a_wider_range_frees_nobody() {
    let far: Edit = |it| it.profile.ipv4 = "127.221.0.1:1".parse().ok();
    let mut chain = Chain::after_a_move(Flags::VALID, &[far]).await;
    name(&chain, ALL, Flags::VALID, &["127.220.0.0/14"]);
    chain.rounds(2).await;
    assert!(!is_good(chain.entry(RELAY)));
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_stays_in_the_range_is_hit_again_once_its_first_address_has_a_tenant() {
    let mut chain = Chain::new([]);
    chain.round(&[chain.arrival(RELAY, into_range)]).await;
    name(&chain, 6..9, Flags::VALID, &[RANGE]);
    chain.change(next_door).await;
    chain.round(&[chain.arrival(RELAY + 1, into_range)]).await;
    chain.change(shed_all).await;
    chain.rounds(2).await;
    assert!(!chain.is_spared(Flags::VALID).await);
}

#[tokio::test(start_paused = true)]
async fn a_tenant_lifts_no_sanction() {
    for sanction in SANCTIONS {
        let mut chain = Chain::after_a_hit(ALL, sanction, RANGE, into_range).await;
        chain.change(shed_all).await;
        chain.round(&[chain.arrival(RELAY + 1, into_range)]).await;
        chain.rounds(2).await;
        assert!(!is_good(chain.entry(RELAY)));
    }
}

/// The next tenant's sanction must not reach it.
#[tokio::test(start_paused = true)]
async fn two_liars_neither_make_a_hit_nor_keep_one() {
    for was_named in [false, true] {
        let mut chain = Chain::new([]);
        chain.round(&[chain.arrival(RELAY, into_range)]).await;
        chain.lie = |opinion| {
            (opinion.is_hit, opinion.known) = (true, Flags::all());
            opinion.set = (opinion.set | Flags::BAD_EXIT) - Flags::VALID;
        };
        let hits = |chain: &Chain| chain.body().entries.iter().flat_map(Entry::hits).count();
        if was_named {
            name(&chain, 8..9, Flags::VALID, &[RANGE]);
        }
        chain.change(shed_all).await;
        assert_eq!(hits(&chain), usize::from(was_named));
        name(&chain, 8..9, Flags::VALID, &[]);
        chain.round(&[]).await;
        assert_eq!(hits(&chain), 0);
        name(&chain, HONEST, Flags::VALID, &[RANGE]);
        chain.round(&[]).await;
        assert!(is_good(chain.entry(RELAY)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_was_never_sanctioned_leaves_no_record() {
    let mut chain = Chain::new([]);
    chain.round(&[chain.arrival(RELAY, into_range)]).await;
    name(&chain, 5..9, Flags::VALID, &[RANGE]);
    chain.leave_until_dropped().await;
    assert_eq!(chain.body().all_sanctioned().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_cache_in_a_range_of_bad_exits_is_not_marked() {
    let mut chain = Chain::new([]);
    name(&chain, ALL, Flags::BAD_EXIT, &[RANGE]);
    let cache = chain.arrival(RELAY, |it| {
        into_range(it);
        it.profile.role = Role::Cache;
    });
    chain.round(&[cache]).await;
    chain.voters = 0..6;
    chain.rounds(3).await;
    assert!(!chain.entry(RELAY).flags.contains(Flags::BAD_EXIT));
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_moves_while_operators_come_to_agree_is_caught_by_its_id() {
    let mut chain = Chain::new([]);
    chain.round(&[chain.arrival(RELAY, into_range)]).await;
    let id = chain.entry(RELAY).id().to_string();
    name(&chain, 8..9, Flags::VALID, &[RANGE, &id]);
    chain.change(shed_all).await;
    name(&chain, 4..9, Flags::VALID, &[RANGE, &id]);
    chain.round(&[]).await;
    assert!(!is_good(chain.entry(RELAY)));
}
