//! Authorities that lie, and try to win.
//!
//! A [`Liar`] wraps an honest [`Node`], which keeps it up to date and drafts its messages. Each
//! [`Lie`] then rewrites, withholds or adds messages. Accomplices hold each other's keys, and draw
//! their shared choices from one seed, so they collude without a channel of their own. The same
//! code runs in the simulator and in real processes.

mod behaviour;
mod cabal;
mod canvass;
mod forge;
mod lie;
mod lies;
mod next_merge;
mod operator;
pub mod script;
mod wiretap;
mod withheld;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::{Network, Period, PublicKey, SecretKey, Signer, UnverifiedDocument};
use lanternway_protocol::{Action, Input, Lane, Message, Node, Now};

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
    script::{Player, Rule, Vocabulary},
};
pub use lie::Lie;
pub use next_merge::{NEXT_MERGE_VERSION, upgraded_merges};
pub use wiretap::Wiretap;

/// How many times a period a liar acts on its own initiative.
const BEATS_PER_PERIOD: u32 = 30;

/// What a liar knows from the start.
pub struct Plot {
    /// The network file.
    pub network: Arc<Network>,
    /// Its own signing key.
    pub signer: Signer,
    /// The other liars' signing keys.
    pub accomplices: Vec<Signer>,
    /// Its own identity key and theirs, with which it does all that an operator can.
    pub identities: Vec<SecretKey>,
    /// Puts a signing key that it has made where its driver finds it, so that its links outlast a
    /// revocation.
    pub install_key: Box<dyn Fn(&Signer) + Send>,
    /// The same for all accomplices.
    pub seed: u64,
    /// The lies to tell from just before a period's cut until just before the next. They combine,
    /// and with none the liar is honest.
    pub plan: Box<dyn Fn(Period) -> Vec<Lie> + Send>,
}

/// An authority that tells the lies of a [`Plot`].
pub struct Liar {
    inner: Box<dyn Node>,
    plan: Box<dyn Fn(Period) -> Vec<Lie> + Send>,
    install_key: Box<dyn Fn(&Signer) + Send>,
    cabal: Cabal,
    wiretap: Wiretap,
    /// In the order of [`Lie`], so that what one forges, a later one may delay or withhold.
    behaviours: Vec<Box<dyn Behaviour>>,
    /// Has the last word on every letter.
    script: Option<Player>,
    uploads: BTreeMap<u64, Bytes>,
    next_beat: Duration,
    delayed: BTreeMap<Duration, Vec<Action>>,
    actions: VecDeque<Action>,
}

impl Liar {
    /// Corrupts an authority.
    pub fn new(inner: Box<dyn Node>, plot: Plot) -> Self {
        Self {
            inner,
            plan: plot.plan,
            install_key: plot.install_key,
            cabal: Cabal::new(
                plot.network,
                plot.signer,
                plot.accomplices,
                plot.identities,
                plot.seed,
            ),
            wiretap: Wiretap::default(),
            behaviours: Vec::new(),
            script: None,
            uploads: BTreeMap::new(),
            next_beat: Duration::ZERO,
            delayed: BTreeMap::new(),
            actions: VecDeque::new(),
        }
    }

    /// The same liar, also following these rules. Their times count from this period's cut.
    #[must_use]
    pub fn with_rules(mut self, rules: &[Rule], period: Period) -> Self {
        self.script = Some(Player::new(rules, period));
        self
    }

    /// Tells it of the document that its node started with, which the node doesn't publish again.
    pub fn know(&mut self, document: &UnverifiedDocument) {
        self.cabal.remember_document(document);
    }

    /// What its rules could refer to.
    pub fn vocabulary(&self) -> Vocabulary {
        (self.script.as_ref()).map_or_else(Vocabulary::new, |script| script.vocabulary(&self.cabal))
    }

    /// Shows it a message between other authorities, as a wiretap would.
    pub fn overhear(&mut self, message: &Message) {
        self.cabal.note(message);
    }

    fn follow_plan(&mut self, now: Now) {
        if self.cabal.advance(now) {
            let mut lies = (self.plan)(self.cabal.period);
            lies.sort_unstable();
            lies.dedup();
            self.behaviours = lies.into_iter().map(Lie::behaviour).collect();
        }
    }

    fn hear(&mut self, from: PublicKey, bytes: &[u8]) {
        let Ok(message) = Message::decode(bytes) else {
            return;
        };
        let message = self.wiretap.read(from, message);
        self.cabal.note(&message);
        if self.behaviours.is_empty() && self.script.is_none() {
            return;
        }
        if let Message::Fetch { items, .. } = &message {
            for forgery in self.cabal.forgeries(items) {
                self.pass(0, Letter::new(from, forgery));
            }
        }
        if !self.cabal.is_accomplice(&from) {
            self.let_each(|behaviour, cabal| behaviour.hear(cabal, from, &message));
            self.play(|script, cabal| script.hear(cabal, from, &message));
        }
    }

    fn beat(&mut self, now: Now) {
        if now.monotonic >= self.next_beat {
            self.next_beat = now.monotonic + self.cabal.schedule().length / BEATS_PER_PERIOD;
            self.let_each(|behaviour, cabal| behaviour.beat(cabal));
        }
        self.play(Player::tick);
        while let Some(due) = self
            .delayed
            .first_entry()
            .filter(|due| *due.key() <= now.monotonic)
        {
            self.actions.extend(due.remove());
        }
    }

    fn let_each(&mut self, mut act: impl FnMut(&mut dyn Behaviour, &mut Cabal) -> Vec<Letter>) {
        for index in 0..self.behaviours.len() {
            for letter in act(&mut *self.behaviours[index], &mut self.cabal) {
                self.pass(index + 1, letter);
            }
        }
    }

    fn edit_action(&mut self, action: Action) {
        match action {
            Action::Send { to, ref bytes, .. } => match Message::decode(bytes) {
                Ok(message) => {
                    let mut message = self.wiretap.read(self.cabal.signer.identity, message);
                    self.cabal.note(&message);
                    // It vouches for the liars' forged votes, so that honest leaders take them.
                    if let Message::Ready(ready) = &mut message
                        && !self.behaviours.is_empty()
                        && let Some(votes) = self.cabal.candidates(&ready.votes[0])
                    {
                        ready.votes = votes.iter().map(|vote| vote.signed.claim).collect();
                    }
                    self.pass(0, Letter::new(to, message));
                }
                Err(_) => self.actions.push_back(action),
            },
            Action::Reply {
                ticket,
                mut result,
                passes,
            } => {
                let upload = self.uploads.remove(&ticket).unwrap_or_default();
                for behaviour in &mut self.behaviours {
                    result = behaviour.reply(&mut self.cabal, &upload, result);
                }
                self.actions.push_back(Action::Reply {
                    ticket,
                    result,
                    passes,
                });
            }
            action => {
                self.cabal.learn(&action);
                self.actions.push_back(action);
            }
        }
    }

    /// Takes a letter through the behaviours from `first` on, and sends what is left of it.
    fn pass(&mut self, first: usize, letter: Letter) {
        let mut later = self.behaviours[first..].iter_mut();
        let Some(letter) = later.try_fold(letter, |letter, behaviour| {
            behaviour.send(&mut self.cabal, letter)
        }) else {
            return;
        };
        match self.script {
            Some(_) => self.play(|script, cabal| script.send(cabal, letter)),
            None => self.post(letter),
        }
    }

    fn play(&mut self, act: impl FnOnce(&mut Player, &mut Cabal) -> Vec<Letter>) {
        let letters = (self.script.as_mut()).map(|script| act(script, &mut self.cabal));
        (letters.into_iter().flatten()).for_each(|letter| self.post(letter));
    }

    fn post(&mut self, letter: Letter) {
        let bytes = letter.garbled.unwrap_or_else(|| letter.message.encode());
        // A liar may use any lane. This way junk in the place of one kind of message fills each.
        let lane = match letter.message {
            Message::Told(_) => Lane::Uploads,
            _ => letter.message.lane(),
        };
        let action = Action::Send {
            to: letter.to,
            lane,
            bytes,
            passes: 0,
        };
        if letter.delay.is_zero() {
            self.actions.push_back(action);
        } else {
            self.delayed
                .entry(self.cabal.now.monotonic + letter.delay)
                .or_default()
                .push(action);
        }
    }
}

impl Node for Liar {
    fn handle(&mut self, input: Input, now: Now) {
        self.follow_plan(now);
        match &input {
            Input::Tick => self.beat(now),
            Input::Message { from, bytes } => self.hear(*from, bytes),
            Input::Upload { ticket, bytes, .. } => {
                self.uploads.insert(*ticket, bytes.clone());
                self.cabal.note_upload(bytes);
                self.let_each(|behaviour, cabal| behaviour.upload(cabal, bytes));
            }
            Input::NewKey(signer) => self.cabal.take_up(signer.clone()),
            _ => {}
        }
        for signer in std::mem::take(&mut self.cabal.new_keys) {
            (self.install_key)(&signer);
            self.inner.handle(Input::NewKey(signer), now);
        }
        if !self
            .behaviours
            .iter()
            .any(|behaviour| behaviour.ignores(&input))
        {
            self.inner.handle(input, now);
        }
    }

    fn poll_action(&mut self) -> Option<Action> {
        while self.actions.is_empty() {
            let action = self.inner.poll_action()?;
            self.edit_action(action);
        }
        self.actions.pop_front()
    }

    fn time(&self) -> Option<Now> {
        self.inner.time()
    }

    fn wakeup(&self) -> Duration {
        let own = self
            .delayed
            .keys()
            .next()
            .map_or(self.next_beat, |due| self.next_beat.min(*due));
        let script = self.script.as_ref().map_or(own, Player::wakeup);
        self.inner.wakeup().min(own).min(script)
    }
}
