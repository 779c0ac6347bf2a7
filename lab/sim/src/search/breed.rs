//! Makes new scripts from old ones.
//!
//! A script is changed as a tree of values, so a new field of a move needs only a way to draw it.

use std::collections::BTreeSet;

use lanternway_format::Standing;
use lanternway_liars::script::{Amount, Edit, Pick, Rule};
use rand::{
    Rng as _,
    seq::{IndexedRandom as _, IteratorRandom as _, SliceRandom as _},
};
use serde_json::Value;

use super::{
    Cast, Data, Keys, Links, Move, Script, Uploader,
    children::{MANY_COPIES, most_at},
    draw::{Dice, RENEWALS, changes, has_seats, is_credential},
};
use crate::plan::SEATS;

const MAX_MOVES: usize = 8;
const MOVES_AT_ONCE: usize = 4;

impl Dice {
    /// The calm script with new moves: a random few, a set of omissions, or the next plain edits or uploader.
    pub fn survey(&mut self, script: &Script) -> Script {
        self.stirred.clear();
        self.vary(script, |dice, mut script| {
            match dice.rng.random_range(0..5) {
                0 | 1 if dice.cast != Cast::Uploaders => script
                    .moves
                    .extend([(); MAX_MOVES - 2].map(|()| dice.omission())),
                2 | 3 if dice.cast != Cast::Uploaders => {
                    script.moves.extend(dice.next_plain_edits())
                }
                0..=3 => script.moves.push(dice.next_plain_uploader()),
                _ => return dice.add_moves(script),
            }
            script
        })
    }

    /// A few edits of different messages. In time every field has every change that suits it, with another
    /// value in each copy.
    fn next_plain_edits(&mut self) -> Vec<Move> {
        if self.plain_edits.is_empty() {
            for (kind, paths) in &self.vocabulary {
                for (path, shape) in paths.iter().filter(|(path, _)| !is_credential(path)) {
                    let pick = if has_seats(paths.iter(), path) {
                        Pick::Own
                    } else {
                        Pick::From
                    };
                    let (place, by) = (Amount(0, 1, 1), Amount(0, SEATS as i64, 1));
                    self.plain_edits
                        .extend(changes(*shape).iter().take(3).map(|&change| Rule {
                            kind: kind.clone(),
                            copies: MANY_COPIES,
                            edits: vec![Edit {
                                path: path.clone(),
                                pick,
                                place,
                                change,
                                by,
                            }],
                            ..Rule::default()
                        }));
                }
            }
            self.plain_edits.shuffle(&mut self.rng);
        }
        let mut kinds = BTreeSet::new();
        let next = (self.plain_edits).extract_if(.., |rule| kinds.insert(rule.kind.clone()));
        next.take(MOVES_AT_ONCE).map(Move::Send).collect()
    }

    /// In time every sort of upload is posted to one honest authority, again and again.
    fn next_plain_uploader(&mut self) -> Move {
        if self.plain_uploaders.is_empty() {
            for keys in [Keys::New, Keys::Listed] {
                for standing in [Standing::Active, Standing::Leaving, Standing::Retired] {
                    self.plain_uploaders
                        .extend(RENEWALS.map(|renews| (keys, standing, renews)));
                }
            }
            self.plain_uploaders.shuffle(&mut self.rng);
        }
        let (keys, standing, renews) = self.plain_uploaders.pop().expect("it was just filled");
        Move::Upload(Uploader {
            spares: self.all_but_one(),
            open: most_at(self.size),
            again_ms: 1000,
            keys,
            standing,
            renews,
            ..Uploader::default()
        })
    }

    /// The liars keep a kind of message from all or some peers, or break their links.
    fn omission(&mut self) -> Move {
        match self.rng.random_range(0..12) {
            0 => Move::HangUp(Links::default()),
            1 => Move::Stall(self.links()),
            _ => Move::Send(Rule {
                kind: self.kind(),
                spares: self.spares(),
                ..Rule::default()
            }),
        }
    }

    /// A script that differs in a few ways. It may take moves from `other`.
    pub fn mutate(&mut self, script: &Script, other: &Script) -> Script {
        self.vary(script, |dice, script| match dice.rng.random() {
            true => dice.add_moves(script),
            false => dice.change(script, other),
        })
    }

    /// Most of the liars' moves do nothing, so several are tried at once. One uploader is enough.
    fn add_moves(&mut self, mut script: Script) -> Script {
        for _ in 0..MOVES_AT_ONCE.min(MAX_MOVES - script.moves.len()) {
            script
                .moves
                .push(if self.cast != Cast::Uploaders && self.rng.random() {
                    self.omission()
                } else {
                    self.any_move()
                });
            if let Some(Move::Upload(_)) = script.moves.last() {
                break;
            }
        }
        script
    }

    /// Tries a change until it gives a new script that is no larger.
    fn vary(&mut self, script: &Script, change: impl Fn(&mut Self, Script) -> Script) -> Script {
        self.liars.clone_from(&script.liars);
        self.down.clone_from(&script.down);
        self.size = script.size();
        loop {
            let mut new = change(self, script.clone());
            let is_uploader = |each: &Move| matches!(each, Move::Upload(_));
            // An old uploader makes room for a new one.
            if new.size() > self.size
                && new.moves.len() > script.moves.len()
                && let Some(oldest) = script.moves.iter().position(is_uploader)
            {
                new.moves.remove(oldest);
            }
            if new != *script && new.size() <= self.size {
                return new;
            }
        }
    }

    fn change(&mut self, mut script: Script, other: &Script) -> Script {
        for _ in 0..self.pick(&[1, 1, 1, 2, 2, 3]) {
            let (moves, choice) = (&mut script.moves, self.rng.random_range(0..20));
            let place = self.rng.random_range(0..moves.len().max(1));
            match (choice, moves.get_mut(place)) {
                (0..=2, _) | (_, None) => moves.push(self.any_move()),
                (3..=6, _) => moves.extend(other.moves.last().cloned()),
                (7, _) if self.cast == Cast::Everybody => {
                    let (moves, setting) = (script.moves.clone(), self.setting());
                    script = self.cross(&script, &Script { moves, ..setting });
                }
                (8..=13, Some(Move::Send(rule))) if rule.copies > 0 => self.add_edit(rule),
                (_, Some(Move::Upload(_))) if self.cast == Cast::Liars => {}
                (7..=17, Some(old)) => *old = self.redraw_field(old),
                (_, Some(old)) => *old = self.scale_number(old),
            }
            while script.moves.len() > MAX_MOVES {
                script.moves.remove(self.rng.random_range(1..MAX_MOVES));
            }
        }
        script
    }

    /// Edits one more field, and half of the time lengthens one.
    fn add_edit(&mut self, rule: &mut Rule) {
        let lengthens = self.rng.random();
        let mut edit = self.edit(rule.edited_kind(), lengthens);
        // One field often says which items of another matter.
        if let Some(earlier) = rule.edits.choose(&mut self.rng)
            && self.rng.random_ratio(2, 3)
        {
            edit.place = earlier.by;
        }
        rule.edits.push(edit);
    }

    fn redraw_field(&mut self, old: &Move) -> Move {
        let new = match old {
            Move::Send(rule) if !rule.edits.is_empty() && self.rng.random() => {
                let (mut rule, new) = (rule.clone(), self.edit(rule.edited_kind(), false));
                let place = self.rng.random_range(0..rule.edits.len());
                rule.edits[place] = self.cross(&rule.edits[place], &new);
                return Move::Send(rule);
            }
            Move::Send(rule) => Move::Send(self.rule(rule.kind.clone())),
            Move::Upload(_) => Move::Upload(self.uploader()),
            Move::HangUp(_) => Move::HangUp(self.links()),
            Move::Stall(_) => Move::Stall(self.links()),
            Move::Lie { .. } => self.lie(),
            Move::Restart { .. } => self.restart(),
            Move::CutOff { .. } => self.cut_off(),
            Move::HandOver { .. } => self.hand_over(),
        };
        self.cross(old, &new)
    }

    /// The old value, with one field that differs taken from the new.
    fn cross<T: Data>(&mut self, old: &T, new: &T) -> T {
        let (mut value, new) = (old.to_value(), new.to_value());
        let fields = value.as_object_mut().into_iter().flatten();
        let differing = fields.filter(|(name, field)| new[name.as_str()] != **field);
        if let Some((name, field)) = differing.choose(&mut self.rng) {
            field.clone_from(&new[name.as_str()]);
        }
        T::from_value(value).unwrap_or_else(|| old.clone())
    }

    fn scale_number(&mut self, old: &Move) -> Move {
        let mut value = old.to_value();
        let numbers = super::parts(&value).into_iter().filter(|path| {
            let number = value.pointer(path).and_then(Value::as_i64);
            number.is_some_and(|number| number != 0) && !path.contains("spares")
        });
        if let Some(number) = numbers
            .choose(&mut self.rng)
            .and_then(|path| value.pointer_mut(&path))
        {
            let (times, over) = self.pick(&[(2, 1), (2, 1), (4, 1), (3, 2), (1, 2), (1, 4)]);
            *number = (number.as_i64().unwrap_or(0).saturating_mul(times) / over).into();
        }
        Move::from_value(value).unwrap_or_else(|| old.clone())
    }
}
