//! The order in which a range's relays get its budget, once an origin has had to refuse some.
//!
//! Otherwise a neighbour that asked just after each document would take all of it for ever. Keys are free, so
//! turns go by address: a host has one in its narrow range, and a narrow range has one in its wide range.

use std::collections::BTreeMap;

use lanternway_format::{
    Height, Profile,
    admission::{Prefix, Width},
};

/// As many as an IPv4 range has members.
const MAX_TURNS: usize = 256;

/// A refused relay is told to return after the next document. One that stays away for more loses its turn.
const PATIENCE_DOCUMENTS: u64 = 2;

#[derive(Default)]
pub(super) struct Turns(BTreeMap<Prefix, Vec<Turn>>);

struct Turn {
    member: Option<Prefix>,
    bytes: u32,
    asked_at: Height,
}

fn member_of(prefix: Prefix, profile: &Profile) -> Option<Prefix> {
    let width = match prefix.width() {
        Width::Wide => Width::Narrow,
        Width::Narrow | Width::Host => Width::Host,
    };
    Some(Prefix::of(profile.address()?.ip(), width))
}

impl Turns {
    /// The bytes that are kept for those whose turns come first.
    pub fn bytes_ahead(&self, prefix: Prefix, profile: &Profile) -> u32 {
        let (turns, member) = (self.0.get(&prefix), member_of(prefix, profile));
        let ahead = turns
            .into_iter()
            .flatten()
            .take_while(|it| it.member != member);
        ahead.map(|turn| turn.bytes).sum()
    }

    /// Gives a refused upload the last turn, or keeps the one that it has.
    pub fn wait(&mut self, prefix: Prefix, profile: &Profile, bytes: u32, asked_at: Height) {
        let (turns, member) = (
            self.0.entry(prefix).or_default(),
            member_of(prefix, profile),
        );
        let turn = Turn {
            member,
            bytes,
            asked_at,
        };
        match turns.iter().position(|it| it.member == member) {
            Some(place) => turns[place] = turn,
            None if turns.len() < MAX_TURNS => turns.push(turn),
            None => {}
        }
    }

    /// Ends the turns of an upload that has been paid for, whichever origin took it.
    pub fn end(&mut self, profile: &Profile) {
        for prefix in profile.prefixes() {
            if let Some(turns) = self.0.get_mut(&prefix) {
                turns.retain(|turn| turn.member != member_of(prefix, profile));
            }
        }
    }

    pub fn handle_document(&mut self, height: Height) {
        self.0.retain(|_, turns| {
            turns.retain(|turn| height.since(turn.asked_at) <= PATIENCE_DOCUMENTS);
            !turns.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv6Addr, SocketAddrV6};

    use lanternway_format::testing;

    use super::*;

    fn assert_turn_after(neighbours: u16) {
        let host = |number| Profile {
            ipv4: None,
            ipv6: Some(SocketAddrV6::new(
                Ipv6Addr::new(0x2001, 0xdb8, 0, number, 0, 0, 0, 1),
                9001,
                0,
                0,
            )),
            ..testing::entry(0).profile
        };
        let range = Prefix::of(host(0).address().unwrap().ip(), Width::Narrow);
        let mut turns = Turns::default();
        (0..=neighbours).for_each(|number| turns.wait(range, &host(number), 1, Height(1)));
        (0..neighbours).for_each(|number| turns.end(&host(number)));
        assert_eq!(
            turns.bytes_ahead(range, &host(0)),
            1,
            "the newcomer has no turn"
        );
    }

    #[test]
    #[should_panic(expected = "the newcomer has no turn")]
    fn a_neighbour_with_a_whole_ipv6_range_leaves_a_newcomer_its_turn() {
        assert_turn_after(1000);
    }

    #[test]
    fn control_one_with_255_hosts_does() {
        assert_turn_after(255);
    }
}
