//! Seeded mixes of lying servers, restarts and steps of the clock, over streams and datagrams.
//!
//! `LANTERNWAY_SEEDS=FIRST..END` chooses the seeds.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use lanternway_client::Client;
use lanternway_format::{Document, Period, Timestamp};
use lanternway_net::datagram::{self, Incoming, MAX_REPLY_BYTES, PART_BYTES};
use lanternway_net::pull::{Pull, Status, Verdict};
use lanternway_net::seal::{
    Answer, AnswerKind, Blocks, Hint, Opened, Outline, PieceKey, ReplyWriter,
};
use lanternway_net::{Connecting, Datagrams, Endpoint, Moving, Opening, Transport, wire};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep, sleep_until};

use crate::mock::address;
use crate::scripted::*;

const LISTED: u16 = 12;
const FALLBACKS: Range<u16> = 20..26;
/// A list is published for each of these periods.
const PERIODS: Range<u64> = 96..112;
const TOKEN: [u8; 8] = [1; 8];

/// A datagram, and when it arrives.
type Timed = (Instant, Vec<u8>);

/// The true lists, and the updates between them.
struct Lists {
    documents: HashMap<u64, Document>,
    updates: Mutex<HashMap<(u64, u64, bool), Bytes>>,
}

impl Lists {
    /// Sixty relays join in each period, so a delta over five periods has several blocks.
    fn new(stage: &Stage) -> Self {
        let caches = Vec::from_iter((0..LISTED).map(|number| cache(number, number % 4 != 3)));
        let list = |period| {
            (
                period,
                stage.list(period, &caches, 0..60 * (period as u32 - 90)),
            )
        };
        Self {
            documents: PERIODS.map(list).collect(),
            updates: Mutex::default(),
        }
    }

    fn update(&self, held: u64, period: u64, is_short_of_signatures: bool) -> Bytes {
        let encode = || {
            let (base, target) = (self.documents.get(&held), &self.documents[&period]);
            let signatures = &target.signatures()[..if is_short_of_signatures { 5 } else { 9 }];
            let target = target.with_signatures(signatures.to_vec());
            lanternway_codec::encode_lean(base.map(|base| &***base), &target).into()
        };
        let mut updates = self.updates.lock().unwrap();
        let key = (held, period, is_short_of_signatures);
        updates.entry(key).or_insert_with(encode).clone()
    }
}

/// The client's own link, which all replies share.
struct Downlink {
    bytes_per_s: u32,
    free: Mutex<Instant>,
}

impl Downlink {
    /// When these bytes have crossed it, unless they would wait for longer than `most`.
    fn cross(&self, bytes: usize, most: Duration) -> Option<Instant> {
        let mut free = self.free.lock().unwrap();
        (free.elapsed() > Duration::ZERO || *free - Instant::now() <= most).then(|| {
            let time = Duration::from_secs(bytes as u64) / self.bytes_per_s;
            *free = Instant::now().max(*free) + time;
            *free
        })
    }
}

struct Server {
    downlink: Arc<Downlink>,
    number: u16,
    stage: Stage,
    lists: Arc<Lists>,
    /// How often it takes each chance to misbehave. An honest one never does.
    malice: f64,
    rng: Mutex<SmallRng>,
    /// What it last described, which its ranges and pieces are of.
    story: Mutex<(u64, Bytes)>,
}

impl Server {
    fn lies(&self) -> bool {
        self.rng.lock().unwrap().random_bool(self.malice)
    }

    fn pick<T: Copy>(&self, choices: &[T]) -> T {
        *choices.choose(&mut *self.rng.lock().unwrap()).unwrap()
    }

    fn instead<T: Copy>(&self, truth: T, lies: &[T]) -> T {
        if self.lies() { self.pick(lies) } else { truth }
    }

    fn in_use(&self) -> u64 {
        let period = self
            .stage
            .test
            .network
            .schedule()
            .period_at(self.stage.now());
        period.0.min(PERIODS.end - 1)
    }

    /// The period and the update that it offers to a holder of `held`.
    fn offer(&self, held: u64) -> (u64, Bytes) {
        let now = self.in_use();
        let period = self.instead(now, &[now - 1, now - 2, now - 4, PERIODS.start]);
        let base = self.instead(held, &[0, held, PERIODS.start]);
        let mut update = self.lists.update(base, period, self.lies());
        if self.lies() {
            let length = self.pick(&[1, 2, 1207, 3584, 3585, 14_336, 14_337, 200_000, 1_500_000]);
            update = vec![self.pick(&[0, 2]); length].into();
        }
        let period = self.instead(period, &[0, 1, now, now + 1, now + 9, u64::MAX]);
        *self.story.lock().unwrap() = (period, update.clone());
        (period, update)
    }

    /// What ranges and pieces are taken from.
    fn body(&self, held: u64) -> (u64, Bytes) {
        match self.malice > 0.0 && !self.lies() {
            true => self.story.lock().unwrap().clone(),
            false => (self.in_use(), self.lists.update(held, self.in_use(), false)),
        }
    }

    fn wait_ms(&self) -> u32 {
        self.instead(0, &[1, 300, 2000, 59_000, 65_534, 65_535, u32::MAX])
    }

    fn pause(&self) -> Duration {
        Duration::from_millis(self.instead(0, &[0, 1, 30, 200, 340, 700, 3000, 12_000]))
    }

    fn hints(&self) -> Vec<Hint> {
        let hint = |number| Hint {
            address: address(self.instead(number, &[0, 3, 20, 21, 22, 99, self.number])),
            second: self.instead(None, &[Some(address(3)), Some(address(98))]),
            key: self.instead(
                Some(key(number).public()),
                &[None, Some(Default::default())],
            ),
        };
        (0..self.instead(LISTED, &[0, 1, 16])).map(hint).collect()
    }

    fn outline(&self, period: u64, update: &[u8]) -> Outline {
        let mut outline = Outline::of(period, update);
        if self.lies() {
            outline.tail.truncate(self.pick(&[0, 1, 100]));
        }
        let hints = self.hints();
        Outline { hints, ..outline }
    }

    /// The sealed reply, and the key of any pieces that may follow.
    fn reply(&self, opened: &Opened, room: Option<usize>) -> (Vec<u8>, Option<PieceKey>) {
        let (held, asked) = (opened.ask.held, opened.ask.extent.clone().unwrap().range);
        let (period, update) = match asked.end {
            u32::MAX => self.offer(held),
            _ => self.body(held),
        };
        let is_delta = self.lists.documents.contains_key(&held);
        let honest = match (period > held, is_delta) {
            (false, _) => 0,
            (true, false) => 1,
            (true, true) => 2,
        };
        let (mut body, mut piece_key, wait_ms) = (Bytes::new(), None, self.wait_ms());
        let now_s = self.instead(self.stage.now().as_secs(), &[0, i64::MAX as u64, u64::MAX]);
        let kind = match self.instead(honest, &[0, 1, 2, 3, 4, 5]) {
            0 => AnswerKind::Unchanged { newest: period },
            1 => AnswerKind::Outline(self.outline(period, &update)),
            2 => {
                let mut outline = self.outline(period, &update);
                outline.hints.clear();
                outline.padding = self.instead(0, &[1, outline.length]);
                piece_key = Some(opened.piece_key(&outline));
                let start = self.instead(asked.start, &[1, 3000]).min(outline.length);
                let mut blocks = Blocks {
                    range: start..asked.end.clamp(start, outline.length),
                    outline,
                    wait_ms,
                    token: self.instead(TOKEN, &[[0; 8]]),
                    base: None,
                };
                if let Some(room) = room {
                    let kind = AnswerKind::Blocks(blocks.clone());
                    let room = ReplyWriter::room_after(&Answer { now_s, kind }, room) as u32;
                    blocks.range.end = blocks.range.end.min(start + self.instead(room, &[0, 1]));
                }
                body = update.slice(start as usize..blocks.range.end as usize);
                AnswerKind::Blocks(blocks)
            }
            3 if room.is_none() || update.len() < MAX_REPLY_BYTES - 200 => {
                body = update;
                let length = body.len() as u32;
                AnswerKind::Body {
                    period,
                    length,
                    wait_ms,
                }
            }
            3 | 4 => {
                let length = self.instead(update.len() as u32, &[0, 1, u32::MAX]);
                AnswerKind::TooLarge {
                    period,
                    length,
                    wait_ms,
                }
            }
            _ => AnswerKind::Busy {
                hints: self.hints(),
            },
        };
        (opened.reply(&Answer { now_s, kind }, &body), piece_key)
    }

    async fn answer(self: Arc<Self>, mut call: Call) -> io::Result<()> {
        sleep(self.pause()).await;
        let wait = self.instead(self.wait_ms().into(), &[u64::MAX]);
        let mut headers = format!("{}: {wait}\r\n", wire::WAIT);
        let (status, mut body) = if call.head.contains(wire::SEALED_PATH) {
            match key(self.number).open(&call.body) {
                Ok(opened) => (200, self.reply(&opened, None).0),
                Err(_) => (400, Vec::new()),
            }
        } else if let Some(range) = call.range().filter(|_| !self.lies()) {
            let (period, update) = self.body(0);
            headers += &range_headers(period, &range, update.len());
            update
                .get(range)
                .map_or((416, Vec::new()), |it| (206, it.to_vec()))
        } else {
            let held = call.held().unwrap_or(0);
            let (period, update) = self.offer(held);
            if !self.lies() {
                headers += &period_header(period);
            }
            match (period > held, call.wants_outline()) {
                (false, _) => (204, Vec::new()),
                (true, true) => (200, self.outline(period, &update).to_bytes()),
                (true, false) => (200, update.to_vec()),
            }
        };
        let status = self.instead(status, &[status, status, 200, 204, 206, 404, 503]);
        if self.lies() && self.lies() {
            call.write(format!("HTTP/1.1 {status} -\r\n{headers}\r\n").as_bytes())
                .await?;
        } else {
            let length = self.instead(body.len(), &[body.len(), body.len() + 1, 0, 1 << 40]);
            call.begin(status, &headers, length).await?;
        }
        if self.lies() && !body.is_empty() {
            let place = self.pick(&[0, body.len() / 2, body.len() - 1]);
            body[place] ^= self.pick(&[0, 1]);
        }
        let (pause, step) = (self.pause() / 4, self.instead(16_000, &[150, 1448, 3584]));
        for bytes in body.chunks(step) {
            sleep(pause).await;
            for packet in bytes.chunks(1448) {
                sleep_until(self.downlink.cross(packet.len(), HOUR).unwrap()).await;
                call.write(packet).await?;
            }
        }
        Ok(())
    }

    /// Serves one of the client's sockets. What it sends is timed, and end to end.
    async fn listen(
        self: Arc<Self>,
        mut incoming: UnboundedReceiver<Vec<u8>>,
        outgoing: UnboundedSender<Timed>,
    ) {
        let (mut reply, mut held, mut sent_below) = (None, 0, 0);
        let send = |bytes: Vec<u8>| {
            let delay = self.stage.round_trip + self.pause() / 8;
            for datagram in bytes.chunks(datagram::DATAGRAM_BYTES) {
                if let Some(due) = self.downlink.cross(datagram.len(), Duration::from_secs(1)) {
                    let _ = outgoing.send((due + delay, datagram.to_vec()));
                }
            }
        };
        while let Some(bytes) = incoming.recv().await {
            // A join draws its first part, and repairs draw the rest.
            let request = Incoming::parse(&bytes).map(|it| match it {
                Incoming::Join {
                    question,
                    parts: parts @ 1..,
                    ..
                } => Incoming::Question {
                    question,
                    part: parts.trailing_zeros() as u8,
                    token: None,
                    spare_bytes: 0,
                },
                other => other,
            });
            match (request, Pull::parse(&bytes)) {
                (Some(Incoming::Question { question, part, .. }), _) => {
                    let Ok(opened) = key(self.number).open(question) else {
                        send(datagram::unreadable(question));
                        continue;
                    };
                    held = opened.ask.held;
                    let room = usize::from(opened.ask.extent.as_ref().unwrap().parts) * PART_BYTES;
                    let (reply, _) = reply.get_or_insert_with(|| self.reply(&opened, Some(room)));
                    match self.instead(0, &[0, 0, 1, 2, 3, 4, 5]) {
                        1 => send(datagram::busy(question)),
                        2 => send(datagram::unreadable(question)),
                        3 => send(datagram::offer(
                            datagram::question_id(question),
                            self.pause(),
                            TOKEN,
                        )),
                        4 => continue,
                        _ => {}
                    }
                    send(datagram::reply_part(question, reply, part));
                }
                (Some(Incoming::Knock(id)), _) => send(datagram::offer(id, self.pause(), TOKEN)),
                (Some(Incoming::Probe(id)), _) => send(datagram::wait(id, self.pause())),
                (_, Some(pull)) => {
                    let (period, body) = self.body(held);
                    let piece_key = reply.as_ref().and_then(|(_, key)| key.as_ref());
                    let is_served = pull.fits(body.len()) && period == pull.period;
                    let (is_proved, piece_bytes) =
                        (pull.token != [0; 8], 1207 - 16 * piece_key.iter().count());
                    for run in pull.runs.iter().take(if is_proved { 64 } else { 1 }) {
                        if !is_served || self.lies() && self.lies() {
                            break;
                        }
                        let mut pieces = run.datagrams(pull.id, &body, piece_key);
                        pieces[9] ^= self.instead(0, &[0, 1]);
                        let sent = sent_below.max(run.number) - run.number;
                        let start = sent as usize * datagram::DATAGRAM_BYTES;
                        send(pieces.get(start..).unwrap_or_default().to_vec());
                        sent_below =
                            sent_below.max(run.number + run.length.div_ceil(piece_bytes as u32));
                    }
                    let verdict = match is_served {
                        true => Verdict::Wait(self.wait_ms() as u16),
                        false => Verdict::Lacks,
                    };
                    for _ in 0..self.instead(1, &[0, 1, 3]) {
                        let status = Status {
                            id: pull.id,
                            token: self.instead(TOKEN, &[TOKEN, [0; 8], [2; 8]]),
                            sent_below: self.instead(sent_below, &[0, sent_below, u32::MAX]),
                            verdict: self.instead(
                                verdict,
                                &[Verdict::Wait(0), Verdict::Busy, Verdict::Lacks],
                            ),
                        };
                        send(status.to_bytes());
                    }
                }
                _ if bytes.len() == datagram::PROBE_BYTES && self.lies() => {
                    send(datagram::wait(
                        *bytes[1..].first_chunk().unwrap(),
                        self.pause(),
                    ));
                }
                _ => {}
            }
        }
    }
}

#[derive(Clone)]
struct Wires {
    stage: Stage,
    servers: Arc<HashMap<Endpoint, Arc<Server>>>,
    carries_datagrams: bool,
    /// One datagram in so many is lost.
    loss: u64,
    count: Arc<AtomicU64>,
}

struct Socket {
    wires: Wires,
    outgoing: UnboundedSender<Vec<u8>>,
    incoming: tokio::sync::Mutex<(UnboundedReceiver<Timed>, Option<Timed>)>,
}

impl Wires {
    fn loses(&self) -> bool {
        let count = self.count.fetch_add(1, Relaxed);
        assert!(count < 5_000_000, "the client sends without end");
        (count.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % self.loss == 1
    }
}

impl Datagrams for Socket {
    fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a> {
        if !self.wires.loses() {
            let _ = self.outgoing.send(datagram.to_vec());
        }
        Box::pin(std::future::ready(Ok(datagram.len())))
    }

    fn recv<'a>(&'a self, buffer: &'a mut [u8]) -> Moving<'a> {
        Box::pin(async {
            let (incoming, next) = &mut *self.incoming.lock().await;
            while next.is_none() {
                let Some(datagram) = incoming.recv().await else {
                    return std::future::pending().await;
                };
                *next = Some(datagram).filter(|_| !self.wires.loses());
            }
            sleep_until(next.as_ref().unwrap().0).await;
            let (_, datagram) = next.take().unwrap();
            let length = datagram.len().min(buffer.len());
            buffer[..length].copy_from_slice(&datagram[..length]);
            Ok(length)
        })
    }
}

impl Transport for Wires {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        self.stage.connect(server)
    }

    fn carries_datagrams(&self) -> bool {
        self.carries_datagrams
    }

    fn datagrams<'a>(&'a self, server: &'a Endpoint) -> Opening<'a> {
        assert!(self.carries_datagrams, "a datagram passed the proxy by");
        let number = server.port - address(0).port();
        self.stage.dialled.lock().unwrap().push(number);
        let ((outgoing, requests), (replies, incoming)) =
            (unbounded_channel(), unbounded_channel());
        if let Some(server) = self.servers.get(server) {
            tokio::spawn(server.clone().listen(requests, replies));
        }
        let socket = Socket {
            wires: self.clone(),
            outgoing,
            incoming: (incoming, None).into(),
        };
        Box::pin(async { Ok(Box::new(socket) as _) })
    }
}

/// Returns how long the slowest refresh took.
async fn run(seed: u64, stage: Stage, lists: Arc<Lists>) -> Duration {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut stage = stage;
    stage.round_trip = Duration::from_millis(*[2, 50, 50, 300, 700].choose(&mut rng).unwrap());
    // In one run of four, no server need be honest.
    let honest = Some(rng.random_range(FALLBACKS)).filter(|_| rng.random_bool(0.75));
    let downlink = Arc::new(Downlink {
        bytes_per_s: *[12_500, 60_000, u32::MAX].choose(&mut rng).unwrap(),
        free: Instant::now().into(),
    });
    let mut servers = HashMap::new();
    for number in (0..LISTED).chain(FALLBACKS) {
        let malice = *[0.0, 0.03, 0.1, 0.1, 0.3, 0.6].choose(&mut rng).unwrap();
        let server = Arc::new(Server {
            downlink: downlink.clone(),
            number,
            stage: stage.clone(),
            lists: lists.clone(),
            malice: match honest {
                Some(honest) if honest == number => 0.0,
                Some(_) => malice,
                None => f64::max(malice, 0.1),
            },
            rng: SmallRng::seed_from_u64(rng.random()).into(),
            story: (100, lists.update(0, 100, false)).into(),
        });
        servers.insert(address(number).into(), server.clone());
        stage.put(number, move |call| server.clone().answer(call));
    }
    let wires = Wires {
        stage: stage.clone(),
        servers: Arc::new(servers),
        carries_datagrams: rng.random_bool(0.7),
        loss: *[1, 1, 50, 8].choose(&mut rng).unwrap(),
        count: Arc::default(),
    };
    let (state, error_ms) = (tempfile::tempdir().unwrap(), Arc::new(AtomicI64::new(0)));
    let start = || {
        let (stage, error_ms) = (stage.clone(), error_ms.clone());
        let client = stage
            .client()
            .transport(wires.clone())
            .state_dir(state.path());
        let clock = move || Timestamp(stage.now().0.saturating_add_signed(error_ms.load(Relaxed)));
        client.clock(clock).build().unwrap()
    };
    let schedule = *stage.test.network.schedule();
    let (mut client, mut newest, mut slowest): (Client, _, _) = (start(), None, Duration::ZERO);
    for step in 0..6 {
        let (began, case) = (Instant::now(), format!("seed {seed}, step {step}"));
        let (period, limit) = (
            schedule.period_at(stage.now()),
            [0.2, 1.0, 3.0, 700.0, 700.0, 700.0],
        );
        if period.0 >= PERIODS.end {
            break;
        }
        let limit = Duration::from_secs_f64(*limit.choose(&mut rng).unwrap());
        let refresh = tokio::time::timeout(limit, client.refresh()).await;
        if let Ok(directory) = client.directory() {
            let text = directory.document().unwrap().text();
            assert_eq!(
                text,
                lists.documents[&directory.period().0].text(),
                "{case}"
            );
            schedule
                .check_usable(directory.period(), client.now())
                .unwrap();
        }
        assert!(refresh.is_ok() || limit < HOUR / 6, "{case}");
        if let Ok(refresh) = refresh {
            assert!(client.newest_period() >= newest, "{case}");
            newest = client.newest_period();
            if error_ms.load(Relaxed) == 0 && honest.is_some() {
                slowest = slowest.max(began.elapsed());
                let in_use = refresh.as_ref().map(|it| it.directory.period());
                assert!(in_use.is_ok_and(|it| it >= period), "{case}: {refresh:?}");
            }
        } else {
            client = start();
        }
        let error = *[0, 0, 0, 0, -50, -10, 10, 70].choose(&mut rng).unwrap();
        error_ms.store(error * 60_000, Relaxed);
        let later = *[0, 0, 1, 1, 2, 6].choose(&mut rng).unwrap();
        let period = Period(schedule.period_at(stage.now()).0 + later);
        stage
            .sleep_until(schedule.valid_after(period) + HOUR / 4)
            .await;
        if rng.random() {
            client = start();
        }
    }
    // A server with a key is never told in plain text what is held.
    for (number, head) in stage.requests.lock().unwrap().iter() {
        let is_keyed = *number >= LISTED || number % 4 != 3;
        let names_a_period = crate::mock::held(head) > Some(0);
        assert!(!(is_keyed && names_a_period), "seed {seed}: {head}");
    }
    stage.clear();
    slowest
}

#[test]
#[ignore = "long"]
fn no_mix_of_lies_restarts_and_clock_steps_breaks_a_promise_while_one_fallback_is_honest() {
    let seeds = std::env::var("LANTERNWAY_SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let (mut made, mut failed) = (None::<(Stage, Arc<Lists>)>, Vec::new());
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().unwrap();
        let _entered = runtime.enter();
        let (stage, lists) = made.get_or_insert_with(|| {
            let stage = Stage::new(HOUR, FALLBACKS);
            let lists = Arc::new(Lists::new(&stage));
            (stage, lists)
        });
        let run = || runtime.block_on(run(seed, stage.anew(), lists.clone()));
        match std::panic::catch_unwind(std::panic::AssertUnwindSafe(run)) {
            Ok(slowest) if slowest > HOUR / 20 => eprintln!("seed {seed} took {slowest:?}"),
            Ok(_) => {}
            Err(_) => failed.push(seed),
        }
    }
    assert_eq!(failed, []);
}
