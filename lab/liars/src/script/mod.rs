//! Lies as data: rules that drop, delay, repeat, redirect and edit any message.
//!
//! A rule knows no trick. It names messages and fields by the names that they have in the code, and
//! a liar reports the names that it has come across. So a search can compose rules for messages that
//! are added later, and can find tricks that nobody thought of.

mod edit;
mod seal;
mod tree;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use lanternway_format::{Period, PublicKey, Seat, binary};
use lanternway_protocol::{Message, message::MessageKind};
use serde::{Deserialize, Serialize};

use crate::cabal::{Cabal, Letter};
use edit::Occasion;
pub use edit::{Amount, Change, Edit, Pick, Shape};
use tree::Tree;

/// How many messages of each kind are remembered.
const MEMORY: usize = 16;

/// What a liar's rules may make in each second, and save up. The first is 200 Mbit/s, which fills
/// every honest authority's link twice over. A small message counts as [`LEAST_BYTES`].
const BYTES_A_SECOND: f64 = 25e6;
const MOST_SAVED_BYTES: f64 = 250e6;
const LEAST_BYTES: usize = 4096;

/// A path that starts with this leads into the unpacked content of a vote.
const CONTENT: &str = "unpacked";

/// On some occasion, sends edited copies of a message.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rule {
    /// When it applies.
    pub span: Span,
    /// The occasion.
    pub on: Trigger,
    /// The messages that it applies to: those whose [`kind_of`] starts with this.
    pub kind: String,
    /// If not empty, it copies a remembered message of this kind in place of that one.
    pub recalls: String,
    /// The seats that it leaves alone.
    pub spares: Vec<u8>,
    /// How many copies each of the others gets.
    pub copies: u32,
    /// How long the first copy waits.
    pub delay_ms: u32,
    /// The time between copies.
    pub pace_ms: u32,
    /// Made to each copy, in order.
    pub edits: Vec<Edit>,
    /// Whether the signatures are left as they were after the edits.
    pub is_unsigned: bool,
}

/// A stretch of time, in milliseconds from a cut. Without an end, it reaches as far as the run does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs, reason = "the two ends")]
pub struct Span {
    pub from_ms: Option<i64>,
    pub until_ms: Option<i64>,
}

/// What sets a rule off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Trigger {
    /// The liar is about to send a message. The copies go in its place.
    #[default]
    Instead,
    /// The same, and the message goes too.
    Besides,
    /// A message arrives, and the copies go to its sender.
    Answer,
    /// A message arrives, and the copies go to everybody.
    Spread,
    /// This many milliseconds have passed. Everybody gets copies of a remembered message.
    Every(u32),
}

/// The kinds of message that a liar has come across, and the paths that lead into each.
pub type Vocabulary = BTreeMap<String, BTreeSet<(String, Shape)>>;

/// The name of a message's variant. That of a claim goes on with its purpose, as in `ClaimPrepare`.
pub fn kind_of(message: &Message) -> String {
    match message {
        Message::Claim(signed) => format!("Claim{:?}", signed.claim.purpose()),
        message => format!("{:?}", MessageKind::from(message)),
    }
}

/// Follows a script's rules.
pub(crate) struct Player {
    /// Each with the time when its timer is next due.
    rules: Vec<(Rule, Duration)>,
    /// The period from whose cut the spans count.
    period: Period,
    /// By kind, the latest first.
    memory: BTreeMap<String, VecDeque<Message>>,
    /// The time until which what has been made so far is paid for.
    paid_until: f64,
}

impl Player {
    pub fn new(rules: &[Rule], period: Period) -> Self {
        Self {
            rules: (rules.iter().map(|rule| (rule.clone(), Duration::ZERO))).collect(),
            period,
            memory: BTreeMap::new(),
            paid_until: f64::MIN,
        }
    }

    /// What goes out in place of a letter.
    pub fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Vec<Letter> {
        self.remember(&letter.message);
        self.pass(cabal, 0, vec![letter])
    }

    /// What goes out when a message has arrived.
    pub fn hear(&mut self, cabal: &mut Cabal, from: PublicKey, message: &Message) -> Vec<Letter> {
        let (kind, mut letters) = (self.remember(message), Vec::new());
        for index in 0..self.rules.len() {
            let rule = &self.rules[index].0;
            let receivers = match rule.on {
                _ if !kind.starts_with(&rule.kind) => continue,
                Trigger::Answer => vec![from],
                Trigger::Spread => cabal.victims(),
                _ => continue,
            };
            letters.extend(self.fire(cabal, index, &receivers, message));
        }
        letters
    }

    /// What goes out because its time has come.
    pub fn tick(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        let (now, mut letters) = (cabal.now.monotonic, Vec::new());
        for index in 0..self.rules.len() {
            let (rule, due) = &mut self.rules[index];
            if let Trigger::Every(interval_ms) = rule.on
                && *due <= now
            {
                *due = now + Duration::from_millis(interval_ms.max(10).into());
                if let Some(message) = self.recall(&self.rules[index].0.kind, 0).cloned() {
                    letters.extend(self.fire(cabal, index, &cabal.victims(), &message));
                }
            }
        }
        letters
    }

    pub fn wakeup(&self) -> Duration {
        let timers = (self.rules.iter()).filter(|(rule, _)| matches!(rule.on, Trigger::Every(_)));
        timers.map(|(_, due)| *due).min().unwrap_or(Duration::MAX)
    }

    pub fn vocabulary(&self, cabal: &Cabal) -> Vocabulary {
        let mut vocabulary = Vocabulary::new();
        for (kind, messages) in &self.memory {
            let paths = vocabulary.entry(kind.clone()).or_default();
            let mut note = |path: &[&str], part: &Tree| {
                paths.insert((
                    path.join("."),
                    if path.is_empty() {
                        Shape::Bytes
                    } else {
                        Shape::of(part)
                    },
                ));
            };
            for message in messages.iter().take(2) {
                Tree::of(message).walk(&mut Vec::new(), &mut note);
                if let Message::Vote(vote) = message {
                    cabal.edit_content(&mut vote.clone(), |tree| {
                        tree.walk(&mut vec![CONTENT], &mut note)
                    });
                }
            }
        }
        vocabulary
    }

    /// Returns the message's kind.
    fn remember(&mut self, message: &Message) -> String {
        let kind = kind_of(message);
        let messages = self.memory.entry(kind.clone()).or_default();
        if messages.front() != Some(message) {
            messages.push_front(message.clone());
            messages.truncate(MEMORY);
        }
        kind
    }

    /// One of the remembered messages whose kind starts with this.
    fn recall(&self, kind: &str, choice: usize) -> Option<&Message> {
        let kinds = || {
            self.memory
                .iter()
                .filter(|(name, _)| name.starts_with(kind))
        };
        let count = kinds().count().max(1);
        let (_, messages) = kinds().nth(choice % count)?;
        messages.get(choice / count % messages.len())
    }

    /// Takes letters through the rules from `first` on.
    fn pass(&mut self, cabal: &mut Cabal, first: usize, mut letters: Vec<Letter>) -> Vec<Letter> {
        for index in first..self.rules.len() {
            let on = self.rules[index].0.on;
            if !matches!(on, Trigger::Instead | Trigger::Besides) {
                continue;
            }
            for letter in std::mem::take(&mut letters) {
                let receiver = Some(letter.to)
                    .filter(|_| kind_of(&letter.message).starts_with(&self.rules[index].0.kind))
                    .and_then(|to| self.target(cabal, index, to));
                let copies = receiver.map(|seat| self.copy(cabal, index, seat, &letter));
                if copies.is_none() || on == Trigger::Besides {
                    letters.push(letter);
                }
                letters.extend(copies.into_iter().flatten());
            }
        }
        letters
    }

    fn fire(
        &mut self,
        cabal: &mut Cabal,
        index: usize,
        receivers: &[PublicKey],
        message: &Message,
    ) -> Vec<Letter> {
        let mut letters = Vec::new();
        for to in receivers {
            if let Some(seat) = self.target(cabal, index, *to) {
                letters.extend(self.copy(cabal, index, seat, &Letter::new(*to, message.clone())));
            }
        }
        self.pass(cabal, index + 1, letters)
    }

    /// A receiver's seat, if the rule applies to it now. Liars don't lie to each other.
    fn target(&self, cabal: &Cabal, index: usize, to: PublicKey) -> Option<Seat> {
        let Rule { span, spares, .. } = &self.rules[index].0;
        let now_ms = cabal.now.wall.0 as i64 - cabal.schedule().cut(self.period).0 as i64;
        let is_due =
            (span.from_ms.unwrap_or(i64::MIN)..span.until_ms.unwrap_or(i64::MAX)).contains(&now_ms);
        let seat = cabal.trust.committee().seat_of(&to)?;
        (is_due && !cabal.is_accomplice(&to) && !spares.contains(&seat.0)).then_some(seat)
    }

    /// The copies that one receiver gets.
    fn copy(
        &mut self,
        cabal: &mut Cabal,
        index: usize,
        receiver: Seat,
        letter: &Letter,
    ) -> Vec<Letter> {
        let (rule, mut letters) = (&self.rules[index].0, Vec::new());
        let now = cabal.now.monotonic.as_secs_f64();
        let mut paid_until = self.paid_until.max(now - MOST_SAVED_BYTES / BYTES_A_SECOND);
        for copy in 0..rule.copies {
            let message = match rule.recalls.as_str() {
                "" => Some(&letter.message),
                kind => self.recall(kind, copy as usize),
            };
            let (Some(message), true) = (message, paid_until < now) else {
                break;
            };
            let occasion = Occasion {
                copy: copy.into(),
                receiver,
                own: cabal.seat(cabal.epoch()).unwrap_or(receiver),
                recall: &|choice| self.recall("", choice).map(Tree::of),
            };
            let mut made = Letter::new(letter.to, message.clone());
            rule.rewrite(cabal, &mut made, &occasion);
            let wait_ms = u64::from(rule.delay_ms) + u64::from(rule.pace_ms) * u64::from(copy);
            made.delay = letter.delay + Duration::from_millis(wait_ms);
            let bytes = made.garbled.get_or_insert_with(|| made.message.encode());
            paid_until += bytes.len().max(LEAST_BYTES) as f64 / BYTES_A_SECOND;
            letters.push(made);
        }
        self.paid_until = paid_until;
        letters
    }
}

impl Rule {
    /// The kind of message that its edits are made to.
    pub fn edited_kind(&self) -> &str {
        if self.recalls.is_empty() {
            &self.kind
        } else {
            &self.recalls
        }
    }

    fn rewrite(&self, cabal: &mut Cabal, letter: &mut Letter, occasion: &Occasion<'_>) {
        if self.edits.is_empty() {
            return;
        }
        let paths =
            (self.edits.iter()).map(|edit| (edit, edit.path.split('.').collect::<Vec<_>>()));
        for (edit, path) in paths.clone() {
            if let (Message::Vote(vote), [CONTENT, inner @ ..]) = (&mut letter.message, &path[..]) {
                cabal.edit_content(vote, |tree| edit.apply(tree, inner, occasion));
            }
        }
        let mut tree = Tree::of(&letter.message);
        paths.for_each(|(edit, path)| edit.apply(&mut tree, &path, occasion));
        let mut bytes = vec![binary::VERSION];
        tree.encode(&mut bytes);
        // Its own limits on size don't bind a liar.
        if let Ok(mut message) = binary::open(&bytes) {
            if !self.is_unsigned {
                cabal.seal(&mut message);
                bytes = binary::seal(&message);
            }
            letter.message = message;
        }
        let mut whole = Tree::Bytes(bytes.into());
        for edit in self.edits.iter().filter(|edit| edit.path.is_empty()) {
            edit.apply(&mut whole, &[], occasion);
        }
        if let Tree::Bytes(bytes) = whole {
            letter.garbled = Some(bytes);
        }
    }
}
