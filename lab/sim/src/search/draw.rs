//! Draws moves at random, and changes scripts a little at a time.
//!
//! Nothing here knows a trick, or any message by name: those come from what the liars have heard.
//! A script is changed as a tree of values, so a new field of a move needs only a way to draw it.

use lanternway_format::{Digest, Standing};
use lanternway_liars::{
    Lie,
    script::{Amount, Change, Edit, Pick, Rule, Shape, Span, Trigger, Vocabulary},
};
use rand::{
    Rng as _,
    seq::{IndexedRandom as _, IteratorRandom as _},
};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use super::{Answers, Keys, Links, Move, Renewal, Script, Uploader};
use crate::plan::SEATS;

const MAX_MOVES: usize = 6;

/// The kinds of move, each with how often it is drawn.
const MOVES: [(Draw, u32); 6] = [
    (|dice| Move::Send(dice.rule()), 10),
    (|dice| Move::Upload(dice.uploader()), 5),
    (|dice| Move::HangUp(dice.links()), 2),
    (|dice| Move::Stall(dice.links()), 1),
    (Dice::lie, 2),
    (Dice::restart, 1),
];
type Draw = fn(&mut Dice) -> Move;

/// The choices of one search.
pub(super) struct Dice {
    pub rng: ChaCha8Rng,
    pub vocabulary: Vocabulary,
    /// Each search leaves out some kinds of move, so that the easiest don't hide the others.
    moves: Vec<(Draw, u32)>,
    /// Likewise it favours a few kinds of message, which follow from this.
    taste: u64,
    period_s: u64,
    /// The most uploads that an uploader starts with.
    most_open: u32,
    /// The liars of the script that is being changed.
    liars: Vec<usize>,
}

impl Dice {
    pub fn new(mut rng: ChaCha8Rng) -> Self {
        let mut moves = Vec::new();
        while moves.iter().map(|(_, weight)| weight).sum::<u32>() < 5 {
            moves = MOVES
                .into_iter()
                .filter(|_| rng.random_ratio(2, 3))
                .collect();
        }
        let mut dice = Self {
            taste: rng.random(),
            rng,
            vocabulary: Vocabulary::new(),
            moves,
            period_s: 0,
            most_open: 0,
            liars: Vec::new(),
        };
        dice.period_s = dice.pick(&[60, 60, 60, 120, 120, 300, 3600]);
        dice.most_open = dice.pick(&[64, 256, 1024]);
        dice
    }

    /// A network in which nothing happens yet.
    pub fn setting(&mut self) -> Script {
        let mut seats = (0..SEATS).choose_multiple(&mut self.rng, 3);
        seats.rotate_left(self.rng.random_range(0..3));
        let (liars, down) = self.pick(&[(1, 0), (1, 2), (2, 0), (2, 1), (2, 1)]);
        Script {
            seed: self.rng.random_range(0..1000),
            period_s: self.period_s,
            rounds: if self.period_s > 120 {
                1
            } else {
                self.pick(&[1, 1, 1, 2, 2, 3, 4])
            },
            // A long list is slow to play, so a search starts on a short one.
            relays: match self.vocabulary.is_empty() {
                true => 100,
                false => self.pick(&[100, 500, 2000, 8000]),
            },
            latency_ms: self.pick(&[10, 40, 140]),
            liars: seats[..liars].to_vec(),
            down: seats[liars..liars + down].to_vec(),
            liars_ahead_ms: self.pick(&[0, 500, 1500]),
            moves: Vec::new(),
        }
    }

    /// A script to start from. Its liars have a batch of their own to play with.
    pub fn first_script(&mut self) -> Script {
        let mut script = self.setting();
        self.liars.clone_from(&script.liars);
        script.moves.push(Move::Upload(Uploader {
            spares: self.honest(),
            open: 32,
            keys: Keys::Listed,
            is_split: true,
            ..Uploader::default()
        }));
        script
    }

    fn honest(&self) -> Vec<u8> {
        let is_honest = |seat: &u8| !self.liars.contains(&(*seat).into());
        (0..SEATS as u8).filter(is_honest).collect()
    }

    /// A script that differs in a few ways. It may take moves from `other`.
    pub fn mutate(&mut self, script: &Script, other: &Script) -> Script {
        let mut script = script.clone();
        self.liars.clone_from(&script.liars);
        for _ in 0..self.pick(&[1, 1, 1, 1, 2, 2, 3]) {
            let (moves, choice) = (&mut script.moves, self.rng.random_range(0..20));
            let (place, gap) = (
                self.rng.random_range(0..moves.len().max(1)),
                self.rng.random_range(0..=moves.len()),
            );
            match choice {
                _ if moves.is_empty() => moves.push(self.any_move()),
                0..=5 => moves.insert(gap, self.any_move()),
                6 => moves.extend(other.moves.choose(&mut self.rng).cloned()),
                7 => moves.extend_from_slice(&other.moves),
                8 => {
                    let setting = self.setting();
                    let moves = script.moves.clone();
                    script = self.cross(&script, &Script { moves, ..setting });
                }
                9..=14 => moves[place] = self.redraw_field(&moves[place]),
                _ => moves[place] = self.scale_number(&moves[place]),
            }
            while script.moves.len() > MAX_MOVES {
                script.moves.remove(self.rng.random_range(0..MAX_MOVES));
            }
        }
        script
    }

    fn redraw_field(&mut self, old: &Move) -> Move {
        let new = match old {
            Move::Send(rule) => {
                let kind = if rule.recalls.is_empty() {
                    &rule.kind
                } else {
                    &rule.recalls
                };
                let (mut rule, mut edit) = (rule.clone(), self.edit(kind));
                // One field often says which items of another matter.
                if let Some(earlier) = rule
                    .edits
                    .choose(&mut self.rng)
                    .filter(|_| self.rng.random())
                {
                    edit.place = earlier.by;
                }
                match (
                    self.rng.random_range(0..4),
                    rule.edits.iter_mut().choose(&mut self.rng),
                ) {
                    (0, _) => rule.edits.push(edit),
                    (1, Some(old)) => *old = self.cross(old, &edit),
                    _ => {
                        let new = self.rule();
                        rule = self.cross(&rule, &new);
                    }
                }
                return Move::Send(rule);
            }
            Move::Upload(_) => Move::Upload(self.uploader()),
            Move::HangUp(_) => Move::HangUp(self.links()),
            Move::Stall(_) => Move::Stall(self.links()),
            Move::Lie { .. } => self.lie(),
            Move::Restart { .. } => self.restart(),
        };
        self.cross(old, &new)
    }

    /// The old value, with one field that differs taken from the new.
    fn cross<T: super::Data>(&mut self, old: &T, new: &T) -> T {
        let (mut value, new) = (old.to_value(), new.to_value());
        let fields = value.as_object_mut().into_iter().flatten();
        let differing = fields.filter(|(name, field)| new[name.as_str()] != **field);
        if let Some((name, field)) = differing.choose(&mut self.rng) {
            field.clone_from(&new[name.as_str()]);
        }
        T::from_value(value).unwrap_or_else(|| old.clone())
    }

    fn scale_number(&mut self, old: &Move) -> Move {
        use super::Data as _;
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

    fn any_move(&mut self) -> Move {
        let chosen = self
            .moves
            .choose_weighted(&mut self.rng, |(_, weight)| *weight);
        chosen.expect("some kinds are left").0(self)
    }

    fn rule(&mut self) -> Rule {
        let interval_ms = self.size(50, 5000);
        let on = self.pick(&[
            Trigger::Instead,
            Trigger::Instead,
            Trigger::Instead,
            Trigger::Instead,
            Trigger::Besides,
            Trigger::Answer,
            Trigger::Spread,
            Trigger::Every(interval_ms),
        ]);
        let (kind, recalls) = (self.kind(), self.kind());
        let recalls = self.rarely(6, recalls);
        let many = self.size(2, 256);
        let copies = match on {
            Trigger::Instead => self.pick(&[0, 0, 1, 1, 1, many]),
            _ => self.pick(&[1, many]),
        };
        let edits = if copies == 0 {
            0
        } else {
            self.pick(&[0, 1, 1, 1, 2, 3])
        };
        let edited = if recalls.is_empty() { &kind } else { &recalls };
        Rule {
            span: self.span(),
            on,
            edits: (0..edits).map(|_| self.edit(edited)).collect(),
            kind,
            recalls,
            spares: self.spares(),
            copies,
            delay_ms: self.maybe(4, 10, 30_000),
            pace_ms: self.maybe(4, 1, 1000),
            is_unsigned: self.rng.random_ratio(1, 10),
        }
    }

    /// The name of a kind of message, or now and then a start that several share.
    fn kind(&mut self) -> String {
        let names: Vec<_> = self.vocabulary.keys().collect();
        let weight = |name: &&String| match Digest::of_value(&(self.taste, name)).0[0] {
            0..40 => 12,
            _ => 1,
        };
        let name = names.choose_weighted(&mut self.rng, weight);
        let mut name = name.map_or(String::new(), |name| name.to_string());
        if self.rng.random_ratio(1, 8) {
            name.truncate(self.rng.random_range(0..3));
        }
        name
    }

    fn edit(&mut self, kind: &str) -> Edit {
        let kinds = (self.vocabulary.iter()).filter(|(name, _)| name.starts_with(kind));
        let paths: Vec<_> = kinds.flat_map(|(_, paths)| paths).collect();
        // One edit of a signature's credentials is much like another, and there are many of them.
        let weight = |(path, _): &&(String, Shape)| match path.contains("endorsement") {
            true => 1,
            false => 12,
        };
        let chosen = paths.choose_weighted(&mut self.rng, weight);
        // In a list of signatures, the liar can do most with its own.
        let list = chosen
            .as_ref()
            .ok()
            .and_then(|(path, _)| Some(path.split_once('*')?.0));
        let is_seat =
            |path: &str| list.is_some_and(|list| path.starts_with(list)) && path.ends_with("seat");
        let has_seats = paths.iter().any(|(path, _)| is_seat(path));
        let (path, shape) =
            chosen.map_or((String::new(), Shape::Bytes), |chosen| (*chosen).clone());
        let change = self.pick(match shape {
            Shape::Number => &[
                Change::Set,
                Change::Add,
                Change::Add,
                Change::Bit,
                Change::Flip,
                Change::Scramble,
            ][..],
            Shape::Digest => &[Change::Scramble, Change::Borrow],
            Shape::Bytes | Shape::List => &[
                Change::Set,
                Change::Set,
                Change::Add,
                Change::Flip,
                Change::Borrow,
            ],
            Shape::Other => &[Change::Set, Change::Borrow],
        });
        let base = match (shape, change) {
            (Shape::Bytes | Shape::List, Change::Set) if self.rng.random() => {
                1 << self.rng.random_range(4..19)
            }
            _ => self.pick(&[0, 0, 1, 1, 2, 3, 4, 8, -1, -3]),
        };
        let place = self.pick(&[0, 0, 1, 4, 8]);
        Edit {
            path,
            pick: match self.rng.random_ratio(3, 4) && has_seats {
                true => Pick::Own,
                false => self.pick(&[Pick::All, Pick::At, Pick::Except, Pick::From]),
            },
            place: self.amount(place),
            change,
            by: self.amount(base),
        }
    }

    fn amount(&mut self, base: i64) -> Amount {
        let [for_copy, for_seat] = [(); 2].map(|()| self.pick(&[0, 0, 1, 1, 8]));
        Amount(base, for_copy, for_seat)
    }

    fn uploader(&mut self) -> Uploader {
        let spares = [self.honest(), self.spares(), self.spares()];
        Uploader {
            span: self.span(),
            spares: spares[self.rng.random_range(0..spares.len())].clone(),
            open: self.size(self.most_open / 64, self.most_open),
            pace_ms: self.maybe(3, 1, 200),
            again_ms: self.maybe(2, 200, 20_000),
            renews: self.pick(&[
                Renewal::Nothing,
                Renewal::Date,
                Renewal::Revision,
                Renewal::Key,
            ]),
            keys: self.pick(&[
                Keys::New,
                Keys::New,
                Keys::Listed,
                Keys::Listed,
                Keys::Unchanged,
                Keys::Others,
            ]),
            more_dates: self.maybe(4, 1, 64),
            is_split: self.rng.random(),
            ranges: self.maybe(2, 1, 64),
            standing: self.pick(&[
                Standing::Active,
                Standing::Active,
                Standing::Leaving,
                Standing::Retired,
            ]),
            ports: self.maybe(4, 1, 160),
            answers: self.pick(&[
                Answers::All,
                Answers::All,
                Answers::OnlyAdmission,
                Answers::None,
            ]),
            is_forged: self.rng.random_ratio(1, 12),
        }
    }

    fn links(&mut self) -> Links {
        Links {
            span: self.span(),
            spares: self.spares(),
            every_ms: self.maybe(2, 250, 4000).into(),
        }
    }

    /// One of the written lies, other than those that were written for a fault which a search should find.
    fn lie(&mut self) -> Move {
        let general = Lie::ALL
            .iter()
            .filter(|lie| !matches!(lie, Lie::PaddedCertificates | Lie::HangUp));
        let lie = *general.choose(&mut self.rng).expect("there are some");
        Move::Lie { lie }
    }

    fn restart(&mut self) -> Move {
        Move::Restart {
            span: Span {
                from_ms: Some(self.moment()),
                until_ms: None,
            },
            seat: self.rng.random_range(0..SEATS),
            is_wiped: self.rng.random(),
        }
    }

    fn span(&mut self) -> Span {
        let (from_ms, length_ms) = (self.moment(), self.size(200, self.period_s as u32 * 1000));
        let from_ms = self.rarely(3, Some(from_ms));
        let until_ms = from_ms.map(|from_ms| from_ms + i64::from(length_ms));
        Span {
            from_ms,
            until_ms: self.rarely(3, until_ms),
        }
    }

    /// Mostly before the cut, and often close to it.
    fn moment(&mut self) -> i64 {
        i64::from(self.size(100, self.period_s as u32 * 600)) * self.pick(&[-1, -1, -1, 1])
    }

    /// Nobody, or any number of seats.
    fn spares(&mut self) -> Vec<u8> {
        let (seats, count) = (0..SEATS as u8, self.rng.random_range(1..SEATS));
        match self.rng.random_range(0..3) {
            0 => seats.choose_multiple(&mut self.rng, count),
            _ => Vec::new(),
        }
    }

    /// Each order of magnitude is as likely as another.
    fn size(&mut self, least: u32, most: u32) -> u32 {
        let exponent = self
            .rng
            .random_range(f64::from(least).ln()..=f64::from(most).ln());
        exponent.exp().round() as u32
    }

    /// A size once in so many times, and otherwise 0.
    fn maybe(&mut self, times: u32, least: u32, most: u32) -> u32 {
        let size = self.size(least, most);
        self.rarely(times, size)
    }

    fn rarely<T: Default>(&mut self, times: u32, value: T) -> T {
        if self.rng.random_ratio(1, times) {
            value
        } else {
            T::default()
        }
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.rng).expect("there are options")
    }
}
