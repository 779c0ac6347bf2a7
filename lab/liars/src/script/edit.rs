//! General changes to one field of a message.

use lanternway_format::{Digest, Seat};
use serde::{Deserialize, Serialize};

use super::tree::Tree;

/// No edit makes a field larger than this. It is above the limit of every message but a document.
const MAX_FIELD_BYTES: usize = 26 << 20;

/// A change to the parts of a message that a path leads to.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Edit {
    /// Field names joined by dots, with `*` for a list's items and `?` for an option's value. An
    /// empty path is the encoded message.
    pub path: String,
    /// Which items each `*` stands for.
    pub pick: Pick,
    /// The position that `pick` refers to.
    pub place: Amount,
    /// What is done to them.
    pub change: Change,
    /// The number that `change` refers to.
    pub by: Amount,
}

/// Some items of a list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pick {
    /// Every item.
    #[default]
    All,
    /// Those that name the liar's own seat.
    Own,
    /// The one at the position, counting round.
    At,
    /// All but that one.
    Except,
    /// That one and those after it.
    From,
}

/// What an edit does with its number. One that doesn't suit the field does nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Change {
    /// Sets a number, or the length of a list or of bytes, which are cut or repeated. Empties an option.
    #[default]
    Set,
    /// Adds to a number or a length.
    Add,
    /// Multiplies a number or a length.
    Times,
    /// Sets a number to that one bit.
    Bit,
    /// Flips that bit of a number or of bytes, or turns a list round by that many places.
    Flip,
    /// Replaces a number or bytes with noise, drawn from that seed.
    Scramble,
    /// Replaces the field with one like it from a remembered message. A list gains the other's items.
    Borrow,
}

/// A number that may differ for each copy of a message and for each peer: `[base, for each copy,
/// for each seat]`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Amount(pub i64, pub i64, pub i64);

/// What a field holds, which decides the changes that suit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "each is named after what it holds")]
pub enum Shape {
    Number,
    Digest,
    Bytes,
    List,
    Other,
}

/// The copy of a message that is being made.
pub(super) struct Occasion<'a> {
    pub copy: i64,
    pub receiver: Seat,
    pub own: Seat,
    /// A remembered message, by any number.
    pub recall: &'a dyn Fn(usize) -> Option<Tree>,
}

impl Amount {
    fn on(self, occasion: &Occasion<'_>) -> i64 {
        let for_seat = self.2.wrapping_mul(occasion.receiver.0.into());
        (self.0.wrapping_add(self.1.wrapping_mul(occasion.copy))).wrapping_add(for_seat)
    }
}

impl Shape {
    pub(super) fn of(tree: &Tree) -> Self {
        match tree {
            Tree::Byte(_) | Tree::Number(_) => Self::Number,
            Tree::Fixed(_) => Self::Digest,
            Tree::Bytes(_) => Self::Bytes,
            Tree::List(_) => Self::List,
            Tree::Maybe(_) | Tree::Record(..) => Self::Other,
        }
    }
}

impl Edit {
    /// Changes whatever `path` leads to.
    pub(super) fn apply(&self, tree: &mut Tree, path: &[&str], occasion: &Occasion<'_>) {
        self.descend(tree, path, occasion, (0, MAX_FIELD_BYTES));
    }

    /// `item` is the position in the nearest list, so that its items get different noise.
    fn descend(
        &self,
        tree: &mut Tree,
        path: &[&str],
        occasion: &Occasion<'_>,
        (item, room): (usize, usize),
    ) {
        match (tree, path) {
            (Tree::List(items), ["*", rest @ ..]) if !items.is_empty() => {
                let room = room / items.len();
                let place = self.place.on(occasion).rem_euclid(items.len() as i64) as usize;
                for (index, item) in items.iter_mut().enumerate() {
                    let is_picked = match self.pick {
                        Pick::All => true,
                        Pick::Own => names(item, occasion.own),
                        Pick::At => index == place,
                        Pick::Except => index != place,
                        Pick::From => index >= place,
                    };
                    if is_picked {
                        self.descend(item, rest, occasion, (index, room));
                    }
                }
            }
            (Tree::Maybe(Some(value)), ["?", rest @ ..]) => {
                self.descend(value, rest, occasion, (item, room));
            }
            (Tree::Record(_, fields), [next, rest @ ..]) => {
                for (name, field) in fields {
                    if name.is_empty() {
                        self.descend(field, path, occasion, (item, room));
                    } else if name == next {
                        self.descend(field, rest, occasion, (item, room));
                    }
                }
            }
            (tree, []) => self.change(tree, occasion, (item, room)),
            _ => {}
        }
    }

    fn change(&self, tree: &mut Tree, occasion: &Occasion<'_>, (item, room): (usize, usize)) {
        let by = self.by.on(occasion);
        let noise = Digest::of_value(&(by as u64, item as u64)).0;
        let number = |old: u64| match self.change {
            Change::Set => by as u64,
            Change::Add => old.saturating_add_signed(by),
            Change::Times => old.saturating_mul(by as u64),
            Change::Bit => 1 << (by & 63),
            Change::Flip => old ^ 1 << (by & 63),
            _ => u64::from_le_bytes(std::array::from_fn(|index| noise[index])),
        };
        let spoil = |bytes: &mut [u8]| match self.change {
            Change::Scramble => {
                (bytes.iter_mut().zip(noise.iter().cycle())).for_each(|(a, b)| *a ^= b)
            }
            _ if bytes.is_empty() => {}
            _ => bytes[(by as usize / 8) % bytes.len()] ^= 1 << (by & 7),
        };
        match (self.change, tree) {
            (Change::Borrow, tree) => self.borrow(tree, occasion, (by as usize).wrapping_add(item)),
            (_, Tree::Byte(byte)) => *byte = number((*byte).into()) as u8,
            (_, Tree::Number(value)) => *value = number(*value),
            (_, Tree::Fixed(bytes)) => spoil(bytes),
            (Change::Set | Change::Add | Change::Times, Tree::Bytes(bytes)) => {
                let mut resized = bytes.to_vec();
                resized.resize((number(bytes.len() as u64) as usize).min(room), 1);
                *bytes = resized.into();
            }
            (_, Tree::Bytes(bytes)) => {
                let mut spoilt = bytes.to_vec();
                spoil(&mut spoilt);
                *bytes = spoilt.into();
            }
            (_, Tree::List(items)) if items.is_empty() => {}
            (Change::Set | Change::Add | Change::Times, Tree::List(items)) => {
                // In memory an item is many times its size.
                let most = room / items[0].size().max(32);
                let length = (number(items.len() as u64) as usize).min(most);
                *items = items.iter().cycle().take(length).cloned().collect();
            }
            (_, Tree::List(items)) => {
                let places = by.rem_euclid(items.len() as i64) as usize;
                items.rotate_left(places);
            }
            (_, Tree::Maybe(value)) => *value = None,
            (_, Tree::Record(..)) => {}
        }
    }

    /// Digests stand in for each other whatever they are called. Anything else needs the same name.
    fn borrow(&self, tree: &mut Tree, occasion: &Occasion<'_>, choice: usize) {
        let name = self.path.rsplit('.').next();
        for other in (0..8).filter_map(|more| (occasion.recall)(choice.wrapping_add(more))) {
            let mut alike = Vec::new();
            other.walk(&mut Vec::new(), &mut |path, part| {
                let is_alike = match (&*tree, part) {
                    (Tree::Fixed(a), Tree::Fixed(b)) => a.len() == b.len(),
                    _ => path.last().copied() == name && Shape::of(tree) == Shape::of(part),
                };
                alike.extend(is_alike.then_some(part));
            });
            match (&mut *tree, alike.get(choice % alike.len().max(1))) {
                (_, None) => continue,
                (Tree::List(items), Some(Tree::List(more))) => items.extend_from_slice(more),
                (tree, Some(other)) => tree.clone_from(other),
            }
            return;
        }
    }
}

fn names(tree: &Tree, seat: Seat) -> bool {
    let mut is_named = false;
    tree.walk(&mut Vec::new(), &mut |path, part| {
        is_named |= path.last() == Some(&"seat") && *part == Tree::Byte(seat.0);
    });
    is_named
}
