//! A running client waits for a late list at guards that call, or only say that they will. In virtual time.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanternway_format::{Document, Period, Timestamp};
use lanternway_net::datagram::{self, DATAGRAM_BYTES, Incoming, question_id};
use lanternway_net::seal::{Answer, AnswerKind, QUESTION_BYTES};
use lanternway_net::{Connecting, Datagrams, Endpoint, Moving, Opening, Transport};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep_until};

use self::Conduct::*;
use crate::late_lists::ROUTERS_MEMORY;
use crate::mock::address;
use crate::scripted::*;
use crate::world::PERIOD;

const POLL: Duration = Duration::from_secs(4);
const FALLBACK: u16 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Conduct {
    Honest,
    /// Ignores watches.
    Mute,
    /// Its first call is lost.
    Lossy,
    /// Denies the list for ever, and confirms every watch.
    Lulling,
    /// Denies the list for ever, and answers every watch with a call.
    Calling,
    /// Calls just ahead of the others, and then denies the list.
    Misleading,
    /// Calls just ahead of the others, and then goes silent.
    Vanishing,
    /// Goes silent a second before the list comes.
    Dying,
    /// Gives a place in a line of this many seconds, whose turn never comes.
    Swamped(u64),
    /// The same once it has the list, and then it keeps its word.
    Lined(u64),
    /// The same, but its line forms between each offer and the join.
    Filling(u64),
    Silent,
    /// Restarts 26 s before the list comes, and forgets its watches.
    Restarting,
}

/// Guards 0 to 3, and fallbacks.
struct Servers {
    guards: [Conduct; 4],
    fallbacks: Conduct,
    delta: Vec<u8>,
    published: Instant,
    published_s: u64,
    /// Who got each question, and who got any watch.
    asked: Mutex<Vec<u16>>,
    watched: Mutex<BTreeSet<u16>>,
    /// The questions in all the watches and joins.
    repeated: Mutex<BTreeSet<[u8; QUESTION_BYTES]>>,
}

impl Servers {
    fn new(
        stage: &Stage,
        guards: [Conduct; 4],
        fallbacks: Conduct,
        old: &Document,
        new: &Document,
        published: Timestamp,
    ) -> Arc<Self> {
        Arc::new(Self {
            guards,
            fallbacks,
            delta: lanternway_codec::encode_lean(Some(&old.lean()), &new.lean()).to_vec(),
            published: Instant::now() + published.since(stage.now()),
            published_s: published.as_secs(),
            asked: Mutex::default(),
            watched: Mutex::default(),
            repeated: Mutex::default(),
        })
    }
}

struct Wires(Arc<Servers>);

struct Socket {
    servers: Arc<Servers>,
    number: u16,
    opened: Instant,
    is_ready: AtomicBool,
    replies: UnboundedSender<Vec<u8>>,
    incoming: tokio::sync::Mutex<UnboundedReceiver<Vec<u8>>>,
}

impl Socket {
    fn handle(&self, request: &[u8]) {
        let servers = &self.servers;
        let conduct = *(servers.guards.get(usize::from(self.number))).unwrap_or(&servers.fallbacks);
        // Only one witness is to have such a line, or their number would vouch for it.
        let conduct = match conduct {
            Lined(_) if self.number > FALLBACK => Lulling,
            other => other,
        };
        match conduct {
            Silent => return,
            Swamped(seconds) => return self.line_up(request, Duration::from_secs(seconds)),
            Lined(seconds) | Filling(seconds) if Instant::now() >= servers.published => {
                let wait = Duration::from_secs(seconds);
                if let Some(Incoming::Join { question, .. }) = Incoming::parse(request) {
                    self.answer_at(question, true, Instant::now() + wait);
                } else if conduct == Filling(seconds) {
                    return self.line_up(request, Duration::ZERO);
                }
                return self.line_up(request, wait);
            }
            _ => {}
        }
        let now = Instant::now();
        let has_list =
            now >= servers.published && !matches!(conduct, Lulling | Calling | Misleading);
        // Its address may have changed since, unless a call has just come.
        assert!(
            now < self.opened + 11 * SECOND
                || now >= servers.published
                || servers.guards.contains(&Calling)
        );
        let incoming = Incoming::parse(request);
        if let Some(Incoming::Watch { question, .. } | Incoming::Join { question, .. }) = incoming {
            servers.repeated.lock().unwrap().insert(*question);
        }
        match incoming {
            _ if conduct == Vanishing && now >= servers.published => {}
            _ if conduct == Dying && now + SECOND >= servers.published => {}
            Some(
                Incoming::Question {
                    question, part: 0, ..
                }
                | Incoming::Join {
                    question,
                    parts: 1..,
                    ..
                },
            ) => self.answer(question, has_list),
            Some(Incoming::Knock(id)) => {
                self.reply(now, datagram::offer(id, Duration::ZERO, [1; 8]))
            }
            Some(Incoming::Watch { question, .. }) => {
                servers.watched.lock().unwrap().insert(self.number);
                let call = datagram::call(question_id(question), [1; 8]);
                match conduct {
                    Mute => return,
                    _ if has_list || conduct == Calling => return self.reply(now, call),
                    _ if servers.published - now > ROUTERS_MEMORY => {}
                    Honest => self.reply(servers.published, call),
                    Misleading | Vanishing => self.reply(servers.published - ROUND_TRIP / 2, call),
                    Restarting if now + 26 * SECOND > servers.published => {
                        self.reply(servers.published, call)
                    }
                    _ => {}
                }
                self.reply(now, datagram::placed(question_id(question), Duration::ZERO));
            }
            _ => {}
        }
    }

    fn line_up(&self, request: &[u8], wait: Duration) {
        let reply = match Incoming::parse(request) {
            Some(Incoming::Knock(id)) => datagram::offer(id, wait, [1; 8]),
            Some(Incoming::Question { question, .. }) => {
                datagram::offer(question_id(question), wait, [1; 8])
            }
            Some(Incoming::Join { question, .. }) => datagram::placed(question_id(question), wait),
            _ => return,
        };
        self.reply(Instant::now(), reply);
    }

    fn answer(&self, question: &[u8; QUESTION_BYTES], has_list: bool) {
        self.answer_at(question, has_list, Instant::now());
    }

    fn answer_at(&self, question: &[u8; QUESTION_BYTES], has_list: bool, now: Instant) {
        let servers = &self.servers;
        servers.asked.lock().unwrap().push(self.number);
        let (period, length, wait_ms) = (101, servers.delta.len() as u32, 0);
        let (kind, body) = match has_list {
            true => (
                AnswerKind::Body {
                    period,
                    length,
                    wait_ms,
                },
                &servers.delta[..],
            ),
            false => (AnswerKind::Unchanged { newest: 100 }, &[][..]),
        };
        let now_s = servers.published_s + (now - servers.published).as_secs()
            - (servers.published - now).as_secs();
        let reply = (key(self.number).open(question).unwrap()).reply(&Answer { now_s, kind }, body);
        for fragment in datagram::reply_part(question, &reply, 0).chunks(DATAGRAM_BYTES) {
            self.reply(now, fragment.to_vec());
        }
    }

    fn reply(&self, at: Instant, datagram: Vec<u8>) {
        let replies = self.replies.clone();
        tokio::spawn(async move {
            sleep_until(at + ROUND_TRIP).await;
            let _closed = replies.send(datagram);
        });
    }
}

impl Datagrams for Socket {
    fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a> {
        Box::pin(async {
            // A real socket takes nothing until its runtime has seen that it has room.
            if !self.is_ready.load(Relaxed) {
                tokio::task::yield_now().await;
                self.is_ready.store(true, Relaxed);
            }
            self.handle(datagram);
            Ok(datagram.len())
        })
    }

    fn recv<'a>(&'a self, buffer: &'a mut [u8]) -> Moving<'a> {
        Box::pin(async {
            let datagram = self.incoming.lock().await.recv().await.unwrap();
            let length = datagram.len().min(buffer.len());
            buffer[..length].copy_from_slice(&datagram[..length]);
            Ok(length)
        })
    }
}

impl Transport for Wires {
    fn connect<'a>(&'a self, _: &'a Endpoint) -> Connecting<'a> {
        Box::pin(std::future::pending())
    }

    fn carries_datagrams(&self) -> bool {
        true
    }

    fn datagrams<'a>(&'a self, server: &'a Endpoint) -> Opening<'a> {
        let (replies, incoming) = unbounded_channel();
        let socket = Socket {
            servers: self.0.clone(),
            number: server.port.wrapping_sub(address(0).port()),
            opened: Instant::now(),
            is_ready: false.into(),
            replies,
            incoming: incoming.into(),
        };
        Box::pin(async { Ok(Box::new(socket) as _) })
    }
}

/// The worst of many runs.
#[derive(Debug, Default)]
struct Worst {
    /// From the list's publication until it is in use.
    delay: Duration,
    questions: usize,
    watched: usize,
}

/// The list comes 20 to 30 s after the top. Each run draws another order of the guards.
async fn wait_at(guards: [Conduct; 4]) -> Worst {
    wait_beside(guards, Honest, 4).await
}

async fn wait_beside(guards: [Conduct; 4], fallbacks: Conduct, count: u16) -> Worst {
    let mut worst = Worst::default();
    let stage = Stage::new(PERIOD, FALLBACK..FALLBACK + count);
    let caches = [0, 1, 2, 3].map(|number| cache(number, true));
    let [old, new] = [100, 101].map(|period| stage.list(period, &caches, 0..9));
    for late_ms in (20_000..30_000).step_by(250) {
        let stage = stage.anew();
        let published = stage.top_of(101) + Duration::from_millis(late_ms);
        let servers = Servers::new(&stage, guards, fallbacks, &old, &new, published);
        let client = stage.client().transport(Wires(servers.clone()));
        let client = client.holding(old.clone()).build().unwrap();
        tokio::select! {
            never = client.clone().follow() => match never {},
            _ = client.directory_after(Some(Period(100))) => {}
        }
        let watched = servers.watched.lock().unwrap();
        assert!(watched.iter().all(|it| *it < FALLBACK), "{watched:?}");
        worst = Worst {
            delay: worst.delay.max(servers.published.elapsed()),
            questions: worst.questions.max(servers.asked.lock().unwrap().len()),
            watched: worst.watched.max(watched.len()),
        };
    }
    worst
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn four_watches_bring_the_list_at_once() {
    let worst = wait_at([Honest; 4]).await;
    assert!(
        worst.delay < 3 * ROUND_TRIP && worst.questions <= 26 && worst.watched == 4,
        "{worst:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn two_guards_that_never_call_hide_nothing() {
    let worst = wait_at([Lulling, Lulling, Honest, Honest]).await;
    assert!(worst.delay < 3 * ROUND_TRIP, "{worst:?}");
}

#[tokio::test(start_paused = true)]
async fn a_lost_call_leaves_the_list_to_the_polls() {
    let worst = wait_at([Lulling, Lulling, Lossy, Lossy]).await;
    assert!(worst.delay < 3 * POLL + SECOND, "{worst:?}");
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn two_liars_hide_a_list_for_three_polls_at_most_if_the_third_guard_cannot_call() {
    for liars in [[Lulling; 2], [Calling; 2], [Lulling, Calling]] {
        for others in [[Mute; 2], [Mute, Lossy]] {
            let worst = wait_at([liars[0], liars[1], others[0], others[1]]).await;
            assert!(
                worst.delay < 3 * POLL + SECOND && worst.questions < 32,
                "{liars:?}, {others:?}: {worst:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_guard_that_dies_beside_two_liars_is_replaced_within_four_polls() {
    let worst = wait_at([Lulling, Lulling, Dying, Mute]).await;
    assert!(worst.delay < 4 * POLL, "{worst:?}");
}

/// A machine may wake in another network. Its timers have stood still, and only its clock has gone on.
#[tokio::test(start_paused = true)]
async fn a_client_that_has_slept_repeats_nothing_that_it_sent_before() {
    let stage = Stage::new(HOUR, FALLBACK..FALLBACK + 4);
    let caches = [0, 1, 2, 3].map(|number| cache(number, true));
    let [old, new] = [100, 101].map(|period| stage.list(period, &caches, 0..9));
    for sleep in [90 * SECOND, HOUR] {
        let (stage, slept) = (stage.anew(), Arc::new(Mutex::new(Duration::ZERO)));
        let servers = Servers::new(&stage, [Lulling; 4], Honest, &old, &new, stage.top_of(110));
        let (timers, gap) = (stage.clone(), slept.clone());
        let client = stage.client().transport(Wires(servers.clone()));
        let client = client.clock(move || timers.now() + *gap.lock().unwrap());
        let following = tokio::spawn(client.holding(old.clone()).build().unwrap().follow());
        stage.sleep_until(stage.top_of(101) + 300 * SECOND).await;
        let before = std::mem::take(&mut *servers.repeated.lock().unwrap());
        *slept.lock().unwrap() = sleep;
        tokio::time::sleep(300 * SECOND).await;
        following.abort();
        let after = servers.repeated.lock().unwrap();
        assert!(before.len() >= 3 && before.is_disjoint(&after), "{sleep:?}");
        assert!(after.len() >= 3, "it watches anew after {sleep:?}");
    }
}

/// The address changes just before the list comes. See `docs/proven-limits.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a question came from both addresses")]
async fn a_client_whose_address_changes_in_a_watch_repeats_nothing_that_it_sent_before() {
    let stage = Stage::new(PERIOD, FALLBACK..FALLBACK + 4);
    let caches = [0, 1, 2, 3].map(|number| cache(number, true));
    let [old, new] = [100, 101].map(|period| stage.list(period, &caches, 0..9));
    let published = stage.top_of(101) + 25 * SECOND;
    let servers = Servers::new(&stage, [Honest; 4], Honest, &old, &new, published);
    let client = stage.client().transport(Wires(servers.clone()));
    let client = client.holding(old).build().unwrap();
    tokio::spawn(client.clone().follow());
    stage.sleep_until(published - ROUND_TRIP).await;
    let before = std::mem::take(&mut *servers.repeated.lock().unwrap());
    stage.sleep_until(published + POLL).await;
    assert_eq!(client.newest_period(), Some(Period(101)));
    assert!(
        before.is_disjoint(&servers.repeated.lock().unwrap()),
        "a question came from both addresses"
    );
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn swamped_fallbacks_keep_no_client_from_its_guards() {
    let mut delays = Vec::new();
    for fallbacks in [Silent, Swamped(3), Swamped(20)] {
        delays.push(wait_beside([Honest; 4], fallbacks, 40).await.delay);
    }
    // Calls are heard while the fallbacks are awaited.
    assert!(delays.iter().all(|it| *it < SECOND), "{delays:?}");
}

/// The call has ended the other watches, and the download that waits for the fallbacks goes on.
#[tokio::test(start_paused = true)]
async fn a_call_that_comes_to_nothing_during_a_download_leads_to_the_other_guards() {
    let mut delays = Vec::new();
    for caller in [Misleading, Vanishing] {
        let guards = [caller, Honest, Honest, Honest];
        delays.push(wait_beside(guards, Swamped(20), 4).await.delay);
    }
    assert!(delays.iter().all(|it| *it < 3 * SECOND / 2), "{delays:?}");
}

#[tokio::test(start_paused = true)]
async fn a_long_line_at_the_only_guard_with_the_list_is_waited_out() {
    assert_waited_out(Lined(10)).await;
}

#[tokio::test(start_paused = true)]
async fn a_line_that_forms_after_the_offer_is_waited_out() {
    assert_waited_out(Filling(10)).await;
}

async fn assert_waited_out(guard: Conduct) {
    let guards = [guard, Lulling, Lulling, Silent];
    let wait = tokio::time::timeout(HOUR * 3, wait_beside(guards, Lulling, 4));
    let delay = wait.await.expect("no poll kept its place").delay;
    assert!(delay < 35 * SECOND, "{delay:?}");
}

#[tokio::test(start_paused = true)]
async fn a_long_line_at_the_only_fallback_is_waited_out_if_no_guard_has_the_list() {
    let wait = tokio::time::timeout(HOUR * 3, wait_beside([Lulling; 4], Lined(10), 1));
    let delay = wait.await.expect("no poll kept its place").delay;
    // Witnesses are asked once a period.
    assert!(delay < PERIOD + 35 * SECOND, "{delay:?}");
}

#[tokio::test(start_paused = true)]
async fn a_false_line_at_a_guard_keeps_no_client_from_the_others() {
    let delay = wait_at([Swamped(30), Lulling, Mute, Mute]).await.delay;
    assert!(delay < 4 * POLL + SECOND, "{delay:?}");
}

/// Polls are then 90 s apart.
#[tokio::test(start_paused = true)]
async fn with_hourly_periods_watches_outlast_routers_and_guards_that_forget_them() {
    let stage = Stage::new(HOUR, FALLBACK..FALLBACK + 4);
    let caches = [0, 1, 2, 3].map(|number| cache(number, true));
    let [old, new] = [100, 101].map(|period| stage.list(period, &caches, 0..9));
    for guards in [
        [Honest; 4],
        [Restarting; 4],
        [Lulling, Lossy, Dying, Honest],
    ] {
        for late_s in (600..690).step_by(9) {
            let stage = stage.anew();
            let published = stage.top_of(101) + late_s * SECOND;
            let servers = Servers::new(&stage, guards, Lulling, &old, &new, published);
            let client = stage.client().transport(Wires(servers.clone()));
            let client = client.holding(old.clone()).build().unwrap();
            tokio::select! {
                never = client.clone().follow() => match never {},
                _ = client.directory_after(Some(Period(100))) => {}
            }
            let delay = servers.published.elapsed();
            assert!(delay < SECOND / 2, "{guards:?}: {delay:?}");
        }
    }
}
