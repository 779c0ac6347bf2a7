//! Revocations and the next hand-over.

mod world;

use lanternway_format::{
    Body, Epoch, Handover, Height, KeyCertificate, KeyRecord, Period, Revocation, Revoked, Seat,
    UnverifiedDocument, testing,
};
use lanternway_merge::{Version, Vote};
use world::World;

impl World {
    /// Merges six empty votes, of which the first `count` are edited, and builds on the result.
    fn step(&mut self, count: usize, edit: impl Fn(&mut Vote)) -> Body {
        let vote = |seat: usize| Vote::new(self.test.signers[seat].certificate);
        let mut votes: Vec<_> = (0..6).map(vote).collect();
        votes.iter_mut().take(count).for_each(edit);
        let body = self.merge(&votes, &[]);
        self.parent = UnverifiedDocument::new(body.clone(), Vec::new());
        body
    }

    /// The last authority, which never votes here, revokes its keys below a serial.
    fn revoke(&mut self, serial: u32) -> Body {
        let key = self.key(serial);
        self.step(1, |vote| vote.revocations = vec![(Seat(8), key)])
    }

    fn key(&self, serial: u32) -> KeyCertificate {
        testing::signer(&self.test.identities[8], serial, serial).certificate
    }

    fn counts_for_batch(&self, serial: u32, height: Height) -> bool {
        let mut trust = self.test.trust();
        let body = Body::clone(self.parent.unverified_body());
        trust.learn(&trust.verify(self.test.sign_by(body, 0..6)).unwrap());
        let identity = self.test.identities[8].public();
        !trust.is_revoked(&identity, &self.key(serial), Revoked::BeforeBatch(height))
    }
}

#[test]
fn a_revoked_key_counts_for_batches_up_to_three_documents_past_its_revocation() {
    let mut world = World::new([]);
    let height = world.revoke(2).height;
    assert!(world.counts_for_batch(1, height.after(3)));
    assert!(!world.counts_for_batch(1, height.after(4)));
    assert!(world.counts_for_batch(2, height.after(4)));
}

#[test]
fn a_later_revocation_revives_no_key_while_its_batches_can_be_merged() {
    let mut world = World::new([]);
    let first = world.revoke(2).height;
    world.step(0, |_| {});
    let second = world.revoke(3).height;
    let earlier = Revocation {
        seat: Seat(8),
        below: 2,
        since: first,
    };
    for _ in 0..15 {
        assert_eq!(world.step(0, |_| {}).earlier_revocations, [earlier]);
        assert!(!world.counts_for_batch(1, first.after(4)));
        assert!(world.counts_for_batch(2, second.after(3)));
    }
    let body = world.step(0, |_| {});
    assert!(lanternway_merge::is_expired(second.after(3), body.height));
    assert_eq!(body.earlier_revocations, []);
}

#[test]
fn a_majority_names_the_next_hand_over_and_nothing_renames_it() {
    let mut world = World::new([]);
    let [first, second] = [0, 1].map(|seat| Handover {
        epoch: Epoch(1),
        from: Period(5),
        seat: Seat(seat),
        member: testing::member(9, &testing::key("newcomer", 0)),
        approvals: Vec::new(),
    });
    let mut name = |count, handover: &Handover| {
        let body = world.step(count, |vote| vote.next_handover = Some(handover.clone()));
        body.next_handover.map(|next| next.handover)
    };
    assert_eq!(name(3, &first), None);
    assert_eq!(name(4, &first), Some(first.clone()));
    assert_eq!(name(6, &second), Some(first.clone()));
    let started = world.step(6, |vote| vote.handover = Some(first.clone()));
    assert_eq!(
        (started.next_handover, started.handovers),
        (None, vec![first])
    );
}

#[test]
fn a_sealing_key_stays_while_its_authority_is_away_but_not_for_a_newcomer() {
    let mut world = World::new([]);
    let key = lanternway_format::PublicKey([7; 32]);
    let body = world.step(1, |vote| vote.settings.sealing_key = Some(key));
    assert_eq!(body.sealing_keys, [(Seat(0), key)].into());
    assert_eq!(world.step(0, |_| {}).sealing_keys, body.sealing_keys);

    let mut member = world.test.network.founders().members()[0].clone();
    for (epoch, is_kept) in [(1, true), (2, false)] {
        let handover = Handover {
            epoch: Epoch(epoch),
            from: Period(epoch.into()),
            seat: Seat(0),
            member: member.clone(),
            approvals: Vec::new(),
        };
        let body = world.step(1, |vote| vote.handover = Some(handover.clone()));
        assert_eq!(body.sealing_keys.contains_key(&Seat(0)), is_kept);
        member.identity = key;
    }
}

#[test]
fn a_revocation_leaves_the_seat_with_its_identity_and_comes_back_with_it() {
    let mut world = World::new([]);
    world.only = Some(Version::V4);
    let revoked = world.revoke(2).keys[8];
    let founders = world.test.network.founders().clone();
    let stand_in = testing::member(9, &testing::key("newcomer", 0));
    let hand_over = |world: &mut World, epoch: u32, seat, member| {
        let handover = Handover {
            epoch: Epoch(epoch),
            from: Period(epoch.into()),
            seat: Seat(seat),
            member,
            approvals: Vec::new(),
        };
        world.step(1, |vote| vote.handover = Some(handover.clone()));
        let written = UnverifiedDocument::parse(world.parent.text(), &world.parent.annex_text());
        Body::clone(written.unwrap().unverified_body())
    };
    let away = hand_over(&mut world, 1, 8, stand_in);
    assert!(away.keys.iter().all(|record| record.revoked_below == 0));

    // The vote with which it returns is judged by a document in which it has no seat.
    let mut trust = world.test.trust();
    let unseated = Body {
        handovers: Vec::new(),
        ..away
    };
    trust.learn(&trust.verify(world.test.sign_by(unseated, 0..6)).unwrap());
    let member = founders.members()[8].clone();
    assert!(trust.is_revoked(&member.identity, &world.key(1), Revoked::ByNow));

    let back = hand_over(&mut world, 2, 7, member);
    let seat = Seat(7);
    assert_eq!(back.keys.last(), Some(&KeyRecord { seat, ..revoked }));
    assert!(back.former_keys.is_empty());
}
