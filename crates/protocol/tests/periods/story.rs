//! A world with honest authorities, two-faced liars and thieves, which plays a script.

mod commands;
mod links;
mod moves;
mod operators;
mod stage;

use std::{
    collections::BTreeMap,
    ops::{Deref, DerefMut},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::{
    Digest, Flags, Height, Network, Period, PublicKey, SecretKey, Signer, Timestamp,
    testing::{self, TestNetwork},
};
use lanternway_protocol::Message;
use lanternway_world::{Backup, Check, Desk, Operator, World};

use crate::{division, relics, script::*};

pub const GENESIS: Timestamp = Timestamp(1_800_000_000_000);
pub const PERIOD: Duration = Duration::from_secs(60);
/// A round's moves begin this long before its cut.
const LEAD: Duration = Duration::from_secs(20);
/// The relays that the first document lists.
const LISTED: u32 = 6;

/// What the story knows of a host, besides what the world does.
pub struct Part {
    pub identity: SecretKey,
    /// Oldest first.
    pub keys: Vec<Signer>,
    /// The key that waits for the heal.
    reported: Option<Signer>,
    /// Its disk as each round's moves began.
    backups: Vec<Backup>,
    /// How far its clock is ahead, besides the periods that all are.
    pub skew_ms: u64,
    /// Whom its links would let in.
    pub roster: Vec<PublicKey>,
    pub last_trouble: String,
    /// When it last caught up after being lost.
    pub recovered: Timestamp,
    pub is_founded: bool,
    backdates: bool,
    /// Whether it is a thief that doesn't get what is sent to its seat's address.
    is_off_path: bool,
}

pub struct Story {
    world: World,
    /// By host.
    pub cast: Vec<Part>,
    /// The most that the network was ever divided, and the first round after which it was.
    pub division: (usize, u64),
    excused: &'static [Check],
    pub start: u64,
    is_traced: bool,
    /// What honest hosts have said since a test set this to an empty list.
    pub tap: Option<Vec<Message>>,
    /// When an honest host last started without its journal.
    pub rebooted: Timestamp,
    /// The highest view that any host has entered in each round.
    pub views: BTreeMap<Period, u64>,
    partition: (Verb, Hosts),
    is_brisk: bool,
    overheard: Option<Bytes>,
    /// Those who have no seat and no links.
    outside: Hosts,
    /// For each hand-over its leaver, its newcomer, and who has pledged.
    handovers: BTreeMap<Digest, (usize, usize, Hosts)>,
    talk_to: [Hosts; 2],
    hidden: [u64; HOSTS],
    /// Whom each host reaches.
    links: [Hosts; HOSTS],
    waiting: Vec<Move>,
    due: Vec<Move>,
    /// The first of the periods that will be void, and how far all clocks are ahead in them.
    first_void: Option<Period>,
    periods_ahead: u32,
}

impl Deref for Story {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for Story {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}

impl Story {
    /// A breach that [isn't excused](World::excuse) panics.
    pub fn new(start: u64, excused: &'static [Check]) -> Self {
        Self::of_version(start, excused, lanternway_merge::MERGE_VERSION)
    }

    fn of_version(start: u64, excused: &'static [Check], merge_version: u32) -> Self {
        let net = TestNetwork::new(GENESIS, PERIOD);
        let mut body = net.body(
            Period(start),
            None,
            (0..LISTED).map(testing::entry).collect(),
        );
        body.height = Height(start);
        body.merge_version = merge_version;
        let first = net.sign(body);
        let mut world = World::new(net, first.body().valid_after);
        world.excuse(excused);
        world.probe_time = Duration::from_millis(50);
        world.checker.documents.first_period = relics::LAST.next();
        let part = |(host, number)| {
            let identity = testing::key("authority", number);
            Part {
                keys: vec![testing::signer(&identity, 1, 0)],
                reported: None,
                backups: Vec::new(),
                skew_ms: 0,
                roster: Vec::new(),
                last_trouble: String::new(),
                recovered: GENESIS,
                is_founded: host < 11,
                backdates: false,
                is_off_path: false,
                identity,
            }
        };
        let identities = [0, 1, 2, 3, 4, 5, 6, 7, 8, 7, 8, 9, 10, 0, 1];
        let cast = Vec::from_iter((0..HOSTS).zip(identities).map(part));
        for part in &cast {
            let host = world.add_host(part.keys[0].clone(), Some(first.clone()));
            world.hosts[host].hides_losses = FACES.contains(host);
            world.hosts[host].operator = Operator::at(Desk {
                known: Flags::RUNNING | Flags::VALID,
                set: Flags::RUNNING | Flags::VALID,
                weight: Some(1000),
                ..Desk::default()
            });
        }
        (FIRST_FACES.iter()).for_each(|face| world.checker.add_liar(cast[face].identity.public()));
        (THIEVES.iter()).for_each(|thief| world.checker.add_thief(thief));
        let mut story = Self {
            world,
            cast,
            division: (0, 0),
            excused,
            start,
            is_traced: std::env::var_os("TRACE").is_some(),
            partition: (Verb::Cut, Hosts(0)),
            rebooted: GENESIS,
            views: BTreeMap::new(),
            tap: None,
            is_brisk: false,
            overheard: None,
            outside: Hosts(0),
            handovers: BTreeMap::new(),
            talk_to: [HONEST, Hosts(0)],
            hidden: [0; HOSTS],
            links: Default::default(),
            waiting: Vec::new(),
            due: Vec::new(),
            first_void: None,
            periods_ahead: 0,
        };
        (0..11).for_each(|host| story.start(host));
        story
    }

    pub fn id(&self, host: usize) -> PublicKey {
        self.hosts[host].signer.identity
    }

    pub fn network(&self) -> &Arc<Network> {
        &self.net.network
    }

    pub fn cut(&self, round: u64) -> Timestamp {
        (self.network().schedule()).cut(Period(self.start + round))
    }

    /// Plays every move. Those of round 0 come just after the start.
    pub fn play(&mut self, moves: &[Move]) {
        (moves.iter().filter(|it| it.round == 0)).for_each(|it| self.make(*it));
        let first = moves.iter().map(|it| it.round).find(|it| *it > 0);
        for round in first.unwrap_or(1)..=moves.last().map_or(0, |it| it.round) {
            self.play_until(self.cut(round) - LEAD);
            let score = division::score(self);
            if score > self.division.0 {
                self.division = (score, round - 1);
            }
            self.back_up();
            self.waiting = moves
                .iter()
                .filter(|it| it.round == round)
                .copied()
                .collect();
            let at = |it: &Move| match it.when {
                When::At(ms) => Some((ms, *it)),
                When::On(_) => None,
            };
            let mut timed = Vec::from_iter(self.waiting.iter().filter_map(at));
            timed.sort_by_key(|(ms, _)| *ms);
            for (ms, it) in timed {
                let at = Timestamp(self.cut(round).0.strict_add_signed(ms));
                // Moves of one instant come before anything else in it.
                self.play_until(at - Duration::from_millis(1));
                self.make(it);
                if it.verb == Verb::Heal {
                    return;
                }
            }
        }
    }

    fn trace(&self, line: impl FnOnce() -> String) {
        if self.is_traced {
            let round = self.network().schedule().round_at(self.time() + LEAD);
            let ms = self.time().0 as i64 - self.network().schedule().cut(round).0 as i64;
            println!("period {round} {ms:>6}: {}", line());
        }
    }
}
