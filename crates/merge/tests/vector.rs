//! Pins the merge's result. Authorities of two releases sign together only if their merges agree
//! byte for byte, so a change to this digest needs a new merge version.

mod world;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV4, SocketAddrV6};

use lanternway_format::{
    Body, Digest, Flags, Profile, Role, SignedDescriptor, Standing, UnverifiedDocument, testing,
};
use lanternway_merge::{Newcomer, Opinion, Version, Vote};
use world::{DOWN, UP, World, newcomer};

const RELAYS: u32 = 400;

/// The same numbers on every machine and with every release of any library.
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: u32) -> u32 {
        self.0 += 1;
        let [a, b, c, d, ..] = Digest::of(&self.0.to_be_bytes()).0;
        u32::from_be_bytes([a, b, c, d]) % bound
    }

    /// Changes some fields. There are few addresses and shared values, so that their limits bind.
    fn edit(&mut self, profile: &mut Profile) {
        let number = self.below(6);
        let ipv4 = Ipv4Addr::new(11, 0, number as u8 % 3, number as u8);
        let ipv6 = Ipv6Addr::new(0x2a01, number as u16 % 2, 0, 0, 0, 0, 0, number as u16);
        match self.below(24) {
            0..4 => profile.ipv4 = Some(SocketAddrV4::new(ipv4, 443)),
            4..10 => profile.ipv6 = Some(SocketAddrV6::new(ipv6, 443, 0, 0)),
            10..14 => profile.onion_key.0[0] ^= 1,
            14..16 => profile.policy = format!("accept:80,{}", 443 + number).parse().unwrap(),
            16 => profile.version = format!("0.{number}").parse().unwrap(),
            17..20 => profile.family = Some(testing::key("family", number.into()).public()),
            20 => profile.role = Role::Cache,
            21 => profile.standing = Standing::Leaving,
            22 if number == 0 => profile.standing = Standing::Retired,
            _ => profile.standing = Standing::Active,
        }
    }

    fn opinion(&mut self) -> Opinion {
        let known = Flags::from_bits_truncate(!(1 << self.below(16)) as u8);
        let set = Flags::from_bits_truncate(self.below(128) as u8) | UP.set;
        let weight = self.below(1000);
        Opinion {
            known,
            set: set & known,
            weight: Some(weight).filter(|weight| *weight > 50),
            measured: [None, Some(false), Some(true), Some(true)][weight as usize % 4],
            second_answers: [None, Some(false), Some(true), Some(true)][self.below(4) as usize],
            is_unheard: false,
            is_hit: false,
        }
    }
}

fn uploads(world: &World, dice: &mut Dice) -> Vec<SignedDescriptor> {
    let upload = |_| {
        // Those past `RELAYS` are newcomers. The first ten never upload, and so run out of time.
        world.upload(10 + dice.below(RELAYS + 100), |profile| {
            if let Some(listed) = world.parent.unverified_body().entry(&profile.identity) {
                profile.clone_from(&listed.profile);
            }
            profile.revision += dice.below(3);
            (0..3).for_each(|_| dice.edit(profile));
        })
    };
    (0..60).map(upload).collect()
}

fn votes(world: &World, dice: &mut Dice, uploads: &[SignedDescriptor]) -> Vec<Vote> {
    let mut votes = vec![world.vote(Vec::new()); 6 + dice.below(4) as usize];
    let stopped: Vec<_> = (0..10).map(|relay| testing::entry(relay).id()).collect();
    for entry in world.entries() {
        let unchanged = Opinion {
            set: entry.flags,
            weight: Some(entry.weight),
            ..UP
        };
        let (kind, agreed) = (dice.below(8), dice.opinion());
        for vote in &mut votes {
            vote.listed.push(match kind {
                _ if stopped.contains(&entry.id()) => DOWN,
                0 => dice.opinion(),
                1 if dice.below(4) > 0 => agreed,
                2 if dice.below(3) == 0 => DOWN,
                3 => Opinion::default(),
                _ => unchanged,
            });
        }
    }
    let body = world.parent.unverified_body();
    let mut new: Vec<_> = (uploads.iter())
        .filter(|upload| !body.supersedes(upload.profile()))
        .collect();
    // An honest vote names each relay's best upload.
    new.sort_by_key(|it| (it.profile().identity, std::cmp::Reverse(it.precedence())));
    new.dedup_by_key(|it| it.profile().identity);
    for vote in &mut votes {
        let judged = new.iter().map(|upload| Newcomer {
            opinion: dice.opinion(),
            ..newcomer(upload)
        });
        vote.newcomers = judged.collect();
        vote.newcomers.sort_by_key(|newcomer| newcomer.upload);
    }
    votes
}

fn digest_after_forty_documents(
    merge: fn(&World, &[Vote], &[&SignedDescriptor]) -> Body,
) -> String {
    let mut world = World::new((0..RELAYS).map(testing::entry));
    world.only = Some(Version::V4);
    let mut first = Body::clone(world.parent.unverified_body());
    // Second addresses then run out of room.
    (first.params).insert("narrow-snapshot-bytes".parse().unwrap(), 600);
    world.parent = UnverifiedDocument::new(first, Vec::new());
    let mut dice = Dice(0);
    for _ in 0..40 {
        let uploads = uploads(&world, &mut dice);
        let votes = votes(&world, &mut dice, &uploads);
        let body = merge(&world, &votes, &Vec::from_iter(&uploads));
        // Each names its parent by digest, so the last digest covers them all.
        world.parent = UnverifiedDocument::new(body, Vec::new());
    }
    world.parent.digest().to_string()
}

#[test]
fn version_4_ends_in_the_digest_that_release_0_4_did() {
    assert_eq!(
        digest_after_forty_documents(World::merge),
        "36784530a3d7c05ebc3bf820abb55de2cb3ce65052880fa261076f2e0486f4c9"
    );
}

#[test]
fn version_3_ends_in_the_digest_that_release_0_3_did() {
    assert_eq!(
        digest_after_forty_documents(World::merge_as_planned),
        "50027847496e36181363be5c48df4d4367811539a9ee3c6e63dbc3945da7b88f"
    );
}
