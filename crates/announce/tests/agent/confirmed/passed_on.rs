//! Testimonies that the origin fetches from authorities that the agent can't reach.

use lanternway_format::KeyCertificate;

use super::*;

/// The seat whose own replies come only after the origin has been asked for them.
const SLOW: u16 = 3;

/// What an origin gives for the testimony of this seat, to the question with this nonce.
type Passing = fn(&World, u16, Digest) -> Option<mock::Reply>;

fn faithfully(world: &World, seat: u16, nonce: Digest) -> Option<mock::Reply> {
    let signer = &world.net.signers[usize::from(seat)];
    Some(world.testify(signer, world.held_by(seat), &nonce))
}

/// It signs for the liars' list with each key that they have.
fn forging(world: &World, seat: u16, nonce: Digest) -> Option<mock::Reply> {
    let signer = &world.forgers().signers[usize::from(seat)];
    let has_key = seat < 2 || world.stolen.contains(&(seat as u8));
    has_key.then(|| world.testify(signer, world.held_by(0), &nonce))
}

impl World {
    /// Whose receipt an agent takes that reaches only these seats.
    async fn through(
        &self,
        reached: &'static [u16],
        passing: Passing,
        held: Option<Document>,
    ) -> Result<Origin, String> {
        let (world, descriptor) = (self.clone(), testing::descriptor(0, system_time()));
        let agent = mock::agent_of(&self.net, descriptor.into(), move |seat, path, body| {
            reached.contains(&seat).then_some(())?;
            let question = path.strip_prefix(wire::TESTIMONY_PREFIX);
            let Some((nonce, identity)) = question.and_then(|it| it.split_once('/')) else {
                let mut reply = world.reply(seat, path, body)?;
                if seat == SLOW {
                    (reply.extensions_mut()).insert(mock::Late(2 * lanternway_announce::PATIENCE));
                }
                return Some(reply);
            };
            let Digest(identity) = identity.parse().unwrap();
            let mut members = world.net.network.founders().members().iter();
            let asked = members.position(|it| it.identity.0 == identity).unwrap();
            passing(&world, asked as u16, nonce.parse().unwrap())
        });
        outcome(agent, || held.clone()).await
    }
}

#[tokio::test(start_paused = true)]
async fn one_authority_is_enough_whatever_list_the_agent_holds() {
    let world = World::new(5..6);
    let (old, void) = (world.unaware(Period(50)), world.unaware(Period(1000)));
    for held in [world.chain.last().cloned(), None, Some(old), Some(void)] {
        assert_eq!(
            world.through(&[2], faithfully, held).await,
            Ok(Origin::Honest)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_origin_must_reach_five_others_and_four_are_too_few() {
    let world = World::new(5..6);
    let held = world.chain.last().cloned();
    let five: Passing = |world, seat, nonce| faithfully(world, seat, nonce).filter(|_| seat < 6);
    assert_eq!(
        world.through(&[2], five, held.clone()).await,
        Ok(Origin::Honest)
    );
    let four: Passing = |world, seat, nonce| faithfully(world, seat, nonce).filter(|_| seat < 5);
    assert_unchecked(world.through(&[2], four, held.clone()).await);
    // One that answers both ways counts once.
    assert_unchecked(world.through(&[2, SLOW], four, held).await);
}

#[tokio::test(start_paused = true)]
async fn an_origin_can_neither_replay_answers_nor_give_its_own_for_others() {
    let world = World::new(0..0);
    let held = world.chain.last().cloned();
    assert_eq!(
        world.through(&[0], faithfully, held.clone()).await,
        Ok(Origin::Liar)
    );
    let replaying: Passing = |world, seat, _| faithfully(world, seat, Digest::default());
    let posing: Passing = |world, _, nonce| faithfully(world, 0, nonce);
    for passing in [replaying, posing] {
        assert_unchecked(world.through(&[0], passing, held.clone()).await);
    }
}

#[tokio::test(start_paused = true)]
async fn keys_that_have_expired_confirm_nothing_with_a_clock_that_is_set_back() {
    fn with_keys_until<const END: u64>(
        world: &World,
        seat: u16,
        nonce: Digest,
    ) -> Option<mock::Reply> {
        let (schedule, mut past) = (world.net.network.schedule(), world.clone());
        past.now = schedule.valid_after(Period(2));
        let (identity, end) = (
            &world.net.identities[usize::from(seat)],
            schedule.valid_until(Period(END)),
        );
        let mut signer = world.net.signers[usize::from(seat)].clone();
        signer.certificate =
            KeyCertificate::issue(identity, signer.key.public(), 1, 0, Timestamp(0)..end);
        Some(past.testify(&signer, &world.chain, &nonce))
    }
    let world = World::new(0..0);
    let held = world.chain.last().cloned();
    let outcome = world.through(&[0], with_keys_until::<{ NOW.0 }>, held.clone());
    assert_eq!(outcome.await, Ok(Origin::Liar));
    assert_unchecked(
        world
            .through(&[0], with_keys_until::<{ NOW.0 - 1 }>, held)
            .await,
    );
}

#[tokio::test(start_paused = true)]
async fn a_lying_origin_with_three_stolen_keys_hides_no_revocation() {
    let mut world = World::new(2..5);
    world.liars_list = Some(world.unaware(NOW));
    for passing in [forging, faithfully] {
        let outcome = world.through(&[0], passing, world.liars_list.clone()).await;
        assert!(outcome.is_err(), "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn keys_that_its_list_revokes_take_no_agent_back_to_an_older_one() {
    let mut world = World::new(2..6);
    world.liars_list = Some(world.unaware(NOW.previous()));
    let held = world.chain.last().cloned();
    // Seat 1 gives a true receipt, so that the agent asks.
    assert_unchecked(world.through(&[1], forging, held).await);
}

#[tokio::test(start_paused = true)]
async fn four_stolen_keys_are_outweighed_by_one_of_their_owners_or_by_three_others() {
    let mut world = World::new(2..6);
    world.liars_list = Some(world.unaware(NOW));
    let held = world.liars_list.clone();
    // The limit in docs/proven-limits.md.
    world.sheds_downloads = true;
    assert_eq!(
        world.through(&[0, 6, 7], forging, held.clone()).await,
        Ok(Origin::Liar)
    );
    for reached in [&[0, 2][..], &[0, 6, 7, 8]] {
        assert_unchecked(world.through(reached, forging, held.clone()).await);
    }
}

#[tokio::test(start_paused = true)]
async fn three_others_also_outweigh_a_list_that_is_dated_ahead_of_theirs() {
    for period in [NOW.next(), Period(1000)] {
        let mut world = World::new(2..6);
        (world.liars_list, world.sheds_downloads) = (Some(world.unaware(period)), true);
        let held = world.liars_list.clone();
        assert_unchecked(world.through(&[0, 6, 7, 8], forging, held).await);
    }
}

#[tokio::test(start_paused = true)]
async fn one_list_from_any_honest_authority_refutes_four_stolen_keys() {
    for period in [Period(REVOKED - 1), NOW, NOW.next()] {
        let mut world = World::new(2..6);
        (world.liars_list, world.dated) = (Some(world.unaware(period)), NOW);
        let held = world.liars_list.clone();
        let alone = world.through(&[0], forging, held.clone()).await;
        assert_eq!(alone, Ok(Origin::Liar), "{period}");
        let outcome = world.through(&[0, 6], forging, held).await;
        assert_ne!(outcome, Ok(Origin::Liar), "{period}");
    }
}

#[tokio::test(start_paused = true)]
async fn two_liars_that_name_other_lists_keep_no_receipt_from_an_agent_that_reaches_one_more() {
    for (period, sheds_downloads) in [(50, false), (50, true), (1000, true)] {
        let mut world = World::new(5..6);
        world.liars_list = Some(world.unaware(Period(period)));
        world.sheds_downloads = sheds_downloads;
        let held = world.chain.last().cloned();
        let outcome = world.through(&[0, 1, 2], faithfully, held).await;
        assert_eq!(outcome, Ok(Origin::Honest));
    }
}

#[tokio::test(start_paused = true)]
async fn an_agent_that_reaches_four_gives_up_a_void_list() {
    let world = World::new(5..6);
    let void = Some(world.unaware(Period(1000)));
    let outcome = world.through(&[2, 6, 7, 8], faithfully, void).await;
    assert_eq!(outcome, Ok(Origin::Honest));
}

/// A proven limit: the agent gets the same bytes as from an honest origin in a network that has revoked no key.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it takes a false receipt")]
async fn two_liars_with_four_revoked_keys_deceive_no_agent_that_reaches_only_them() {
    let mut world = World::new(2..6);
    world.liars_list = Some(world.unaware(NOW));
    let outcome = world.through(&[0, 1], forging, world.liars_list.clone());
    assert_ne!(outcome.await, Ok(Origin::Liar), "it takes a false receipt");
}
