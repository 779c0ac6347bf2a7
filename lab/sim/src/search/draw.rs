//! Draws networks and moves at random.
//!
//! Nothing here knows a trick, or any message by name: those come from what the liars have heard.

use lanternway_format::Standing;
use lanternway_liars::{
    Lie,
    script::{Amount, Change, Edit, Pick, Rule, Shape, Span, Trigger, Vocabulary},
};
use rand::{
    Rng as _,
    seq::{IndexedRandom as _, IteratorRandom as _},
};
use rand_chacha::ChaCha8Rng;

use super::{
    Answers, Data, Keys, Links, Move, Renewal, Revisions, Script, Uploader,
    cast::Cast,
    children::{MANY_COPIES, most_at},
};
use crate::plan::SEATS;

pub(super) const RENEWALS: [Renewal; 4] = [
    Renewal::Nothing,
    Renewal::Date,
    Renewal::Revision,
    Renewal::Key,
];

/// The kinds of move, each with how often it is drawn. The liars' own come first.
const MOVES: [(Draw, u32); 8] = [
    (
        |dice| {
            let kind = dice.kind();
            Move::Send(dice.rule(kind))
        },
        16,
    ),
    (|dice| Move::HangUp(dice.links()), 3),
    (|dice| Move::Stall(dice.links()), 1),
    (|dice| Move::Upload(dice.uploader()), 6),
    (Dice::lie, 3),
    (Dice::restart, 2),
    (Dice::cut_off, 2),
    (Dice::hand_over, 1),
];
type Draw = fn(&mut Dice) -> Move;

/// The fields that a new move mostly leaves as they are by default.
const OPTIONS: [&str; 10] = [
    "span",
    "on",
    "recalls",
    "delay_ms",
    "pace_ms",
    "is_unsigned",
    "every_ms",
    "more_dates",
    "answers",
    "is_forged",
];

/// The choices of one search.
pub(super) struct Dice {
    pub rng: ChaCha8Rng,
    pub vocabulary: Vocabulary,
    /// The kinds of message that the script being changed has brought about, and a calm run lacks.
    pub stirred: Vec<String>,
    /// Those that have yet to be tried on the calm script.
    pub plain_edits: Vec<Rule>,
    pub plain_uploaders: Vec<(Keys, Standing, Renewal)>,
    pub cast: Cast,
    period_s: u64,
    /// The size of the script that is being changed.
    pub size: usize,
    /// Its liars, and the seats that are down.
    pub liars: Vec<usize>,
    pub down: Vec<usize>,
}

impl Dice {
    pub fn new(rng: ChaCha8Rng, cast: Cast) -> Self {
        let mut dice = Self {
            rng,
            vocabulary: Vocabulary::new(),
            stirred: Vec::new(),
            plain_edits: Vec::new(),
            plain_uploaders: Vec::new(),
            down: Vec::new(),
            cast,
            period_s: 0,
            size: 0,
            liars: Vec::new(),
        };
        dice.period_s = dice.pick(&[60, 60, 60, 60, 120, 120, 120, 120, 300, 3600]);
        dice
    }

    /// A network in which nothing happens yet.
    pub fn setting(&mut self) -> Script {
        let mut seats = (0..SEATS).choose_multiple(&mut self.rng, 3);
        seats.rotate_left(self.rng.random_range(0..3));
        // A search starts from the worst case, in which every honest authority is needed.
        let (liars, down) = match self.vocabulary.is_empty() {
            true => self.pick(&[(1, 2), (2, 1), (2, 1)]),
            false => self.pick(&[(1, 0), (2, 0), (2, 1)]),
        };
        Script {
            seed: self.rng.random_range(0..1000),
            period_s: self.period_s,
            rounds: if self.period_s > 120 || self.vocabulary.is_empty() {
                1
            } else {
                self.pick(&[1, 1, 1, 2, 2, 3, 4])
            },
            // A long list is slow to play, so a search starts on a short one.
            relays: match self.vocabulary.is_empty() {
                true => 200,
                false => self.pick(&[200, 1000, 4000, 8000]),
            },
            latency_ms: self.pick(&[10, 40, 140]),
            liars: seats[..liars].to_vec(),
            down: seats[liars..liars + down].to_vec(),
            liars_ahead_ms: self.pick(&[0, 500, 1500]),
            ..Script::default()
        }
    }

    /// A script to start from. Its liars have a batch of their own to play with.
    pub fn first_script(&mut self) -> Script {
        let mut script = self.setting();
        self.liars.clone_from(&script.liars);
        if self.cast == Cast::Uploaders {
            return script;
        }
        script.moves.push(Move::Upload(Uploader {
            spares: self.honest(),
            open: 64,
            ports: 3,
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

    /// Every seat but one honest one that is up.
    pub fn all_but_one(&mut self) -> Vec<u8> {
        let up = self
            .honest()
            .into_iter()
            .filter(|seat| !self.down.contains(&(*seat).into()));
        let one = up.choose(&mut self.rng);
        (0..SEATS as u8).filter(|seat| Some(*seat) != one).collect()
    }

    /// A new move, with most of its options left plain. Each odd one is a chance that it does nothing.
    pub fn any_move(&mut self) -> Move {
        let moves = match self.cast {
            Cast::Liars => &MOVES[..3],
            Cast::Uploaders => &MOVES[3..4],
            Cast::Everybody => &MOVES,
        };
        let chosen = moves.choose_weighted(&mut self.rng, |(_, weight)| *weight);
        let drawn = chosen.expect("some kinds are left").0(self);
        let mut value = drawn.to_value();
        if let Some(fields) = value.as_object_mut() {
            fields
                .retain(|name, _| !OPTIONS.contains(&name.as_str()) || self.rng.random_ratio(1, 3));
        }
        Move::from_value(value).unwrap_or(drawn)
    }

    pub fn rule(&mut self, kind: String) -> Rule {
        let (interval_ms, recalls) = (self.size(50, 5000), self.kind());
        let mut rule = Rule {
            span: self.span(),
            on: self.pick(&[
                Trigger::Instead,
                Trigger::Besides,
                Trigger::Answer,
                Trigger::Spread,
                Trigger::Every(interval_ms),
            ]),
            kind,
            recalls: self.rarely(4, recalls),
            copies: self.pick(&[1, 1, MANY_COPIES]),
            delay_ms: self.maybe(2, 10, 30_000),
            pace_ms: self.maybe(2, 1, 1000),
            is_unsigned: self.rng.random_ratio(1, 6),
            ..Rule::default()
        };
        match self.rng.random_range(0..8) {
            0 => (rule.copies, rule.on, rule.spares) = (0, Trigger::Instead, self.spares()),
            1 | 2 => rule.spares = self.spares(),
            _ => rule.edits.push(self.edit(rule.edited_kind(), false)),
        }
        rule
    }

    /// The name of a kind of message, or now and then a start that several share. A script that has led
    /// the protocol off its usual path is best pushed further along that.
    pub fn kind(&mut self) -> String {
        let any = self.vocabulary.keys().choose(&mut self.rng);
        let stirred = self
            .stirred
            .choose(&mut self.rng)
            .filter(|_| self.rng.random_ratio(2, 3));
        let mut name = stirred.or(any).cloned().unwrap_or_default();
        if self.rng.random_ratio(1, 40) {
            name.truncate(self.rng.random_range(0..3));
        }
        name
    }

    pub fn edit(&mut self, kind: &str, lengthens: bool) -> Edit {
        use Change::{Set, Times};
        let kinds = (self.vocabulary.iter()).filter(|(name, _)| name.starts_with(kind));
        let paths: Vec<_> = kinds.flat_map(|(_, paths)| paths).collect();
        let weight = |(path, shape): &&(String, Shape)| match shape {
            Shape::Number | Shape::Digest | Shape::Other if lengthens => 0,
            _ if is_credential(path) => 1,
            Shape::Other => 3,
            _ => 24,
        };
        let chosen = paths.choose_weighted(&mut self.rng, weight);
        let (path, shape) = chosen.map_or((String::new(), Shape::Bytes), |it| (*it).clone());
        let has_seats = has_seats(paths.into_iter(), &path);
        let change = if lengthens {
            Times
        } else {
            self.pick(changes(shape))
        };
        let by = match (shape, change) {
            (_, Times) => Amount(self.pick(&[2, 4, 8, 64]), 0, 0),
            (Shape::Bytes | Shape::List, Set) if self.rng.random() => {
                Amount(1 << self.rng.random_range(4..19), 1, 0)
            }
            _ => self.amount(),
        };
        Edit {
            path,
            pick: match self.rng.random_ratio(7, 8) && has_seats {
                true => Pick::Own,
                false => self.pick(&[Pick::All, Pick::At, Pick::Except, Pick::From]),
            },
            place: self.amount(),
            change,
            by,
        }
    }

    /// Most lies are worse when each copy and each peer gets another.
    fn amount(&mut self) -> Amount {
        let (for_copy, for_seat) = self.pick(&[(0, 0), (1, 0), (1, 1), (8, 1), (9, 1), (1, 8)]);
        Amount(
            self.pick(&[0, 0, 0, 1, 1, 3, 8, -1, -3]),
            for_copy,
            for_seat,
        )
    }

    pub fn uploader(&mut self) -> Uploader {
        let spares = [self.honest(), self.all_but_one(), self.spares()];
        let spares = spares[self.rng.random_range(0..spares.len())].clone();
        let most_open = most_at(self.size) / self.pick(&[1, 2, 2]) / (SEATS - spares.len()) as u32;
        Uploader {
            span: self.span(),
            spares,
            open: self.size(most_open / 2, most_open),
            pace_ms: self.maybe(3, 1, 200),
            again_ms: self.maybe(2, 200, 20_000),
            renews: self.pick(&RENEWALS),
            revisions: self.pick(&[Revisions::Timed, Revisions::Timed, Revisions::Last]),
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
            ranges: self.maybe(2, 1, 256),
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

    pub fn links(&mut self) -> Links {
        Links {
            span: self.span(),
            spares: self.spares(),
            every_ms: self.maybe(2, 250, 4000).into(),
        }
    }

    /// One of the written lies, other than those that were written for a fault which a search should find.
    pub fn lie(&mut self) -> Move {
        let general = Lie::ALL
            .iter()
            .filter(|lie| !matches!(lie, Lie::PaddedCertificates | Lie::HangUp));
        let lie = *general.choose(&mut self.rng).expect("there are some");
        Move::Lie { lie }
    }

    pub fn restart(&mut self) -> Move {
        Move::Restart {
            span: Span {
                from_ms: Some(self.moment()),
                until_ms: None,
            },
            seat: self.rng.random_range(0..SEATS),
            is_wiped: self.rng.random(),
            // No rule notices every snapshot, so a search would find only that.
            snapshot_ms: None,
        }
    }

    /// A partition that heals.
    pub fn cut_off(&mut self) -> Move {
        let (until_ms, length_ms) = (self.moment(), self.size(200, self.period_s as u32 * 1000));
        let count = self.rng.random_range(1..=3);
        Move::CutOff {
            span: Span {
                from_ms: Some(until_ms - i64::from(length_ms)),
                until_ms: Some(until_ms),
            },
            seats: (0..SEATS).choose_multiple(&mut self.rng, count),
        }
    }

    /// It takes two rounds to name one and make that final, so an earlier one is overdue.
    pub fn hand_over(&mut self) -> Move {
        Move::HandOver {
            span: Span::default(),
            seat: self.rng.random_range(0..SEATS),
            round: self.rng.random_range(1..=3),
            is_move: self.rng.random_ratio(1, 4),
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
    pub fn spares(&mut self) -> Vec<u8> {
        let (seats, count) = (0..SEATS as u8, self.rng.random_range(1..SEATS));
        match self.rng.random_range(0..2) {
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

    pub fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.rng).expect("there are options")
    }
}

/// One edit of a signature's credentials is much like another, and there are many of them.
pub(super) fn is_credential(path: &str) -> bool {
    path.contains("endorsement") || path.contains("certificate.")
}

/// Whether a path leads into a list of signatures, in which the liar can do most with its own.
pub(super) fn has_seats<'a>(
    mut paths: impl Iterator<Item = &'a (String, Shape)>,
    path: &str,
) -> bool {
    let list = path.split_once('*').map(|(list, _)| list);
    list.is_some_and(|list| {
        paths.any(|(other, _)| other.starts_with(list) && other.ends_with("seat"))
    })
}

/// The changes that suit a field, those that go furthest first.
pub(super) fn changes(shape: Shape) -> &'static [Change] {
    use Change::{Add, Bit, Borrow, Flip, Scramble, Set, Times};
    match shape {
        Shape::Number => &[Set, Bit, Scramble, Add, Flip],
        Shape::Digest => &[Scramble, Borrow],
        Shape::Bytes | Shape::List => &[Set, Times, Borrow, Add, Flip],
        Shape::Other => &[Borrow],
    }
}
