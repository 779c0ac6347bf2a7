//! A running client without datagrams waits for a late list, with hourly periods. In virtual time.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanternway_client::{Builder, Client};
use lanternway_format::{Document, Period, Timestamp};
use lanternway_net::datagram::WATCH_TERM;
use lanternway_net::wire;
use tokio::time::Instant;

use self::Conduct::*;
use crate::scripted::*;

const FALLBACK: u16 = 10;
/// A router forgets a connection that has been idle for so long.
pub const ROUTERS_MEMORY: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_secs(90);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Conduct {
    Honest,
    /// Knows no held requests, as release 0.6.
    Old,
    /// Denies the list for ever, and holds every request.
    Lulling,
    /// Denies the list for ever, and answers every held request with a call.
    Calling,
    /// Closes every held request at once.
    Closing,
    /// Calls when the list comes, and then refuses every question.
    Swamped,
    /// Has the list half a second after the others, and refuses questions meanwhile.
    Slow,
}

#[derive(Default)]
struct Seen {
    /// Who got each request to hold, and its question.
    watches: Vec<(u16, Vec<u8>)>,
    polls: usize,
    held: usize,
    most_held: usize,
}

struct Outage {
    stage: Stage,
    client: Client,
    published: Timestamp,
    seen: Arc<Mutex<Seen>>,
}

impl Outage {
    fn new(guards: [Conduct; 4], late: Duration) -> Self {
        Self::of(guards, late, |client| client)
    }

    fn of(guards: [Conduct; 4], late: Duration, edit: impl Fn(Builder) -> Builder) -> Self {
        let stage = Stage::new(HOUR, FALLBACK..FALLBACK + 4);
        let caches = [0, 1, 2, 3].map(|number| cache(number, true));
        let [old, new] = [100, 101].map(|period| stage.list(period, &caches, 0..9));
        let client = edit(stage.client()).holding(old.clone()).build().unwrap();
        let outage = Self {
            published: stage.top_of(101) + late,
            stage,
            client,
            seen: Arc::default(),
        };
        for (number, conduct) in (0..).zip(guards).chain((FALLBACK..).zip([Lulling; 4])) {
            outage.put(number, conduct, &old, &new);
        }
        outage
    }

    fn put(&self, number: u16, conduct: Conduct, old: &Document, new: &Document) {
        let (stage, seen) = (self.stage.clone(), self.seen.clone());
        let contents = [holding(&[old]), holding(&[old, new])];
        let published = match conduct {
            Lulling | Calling => stage.top_of(200),
            Slow => self.published + SECOND / 2,
            _ => self.published,
        };
        self.stage.put(number, move |mut call| {
            let (stage, seen, contents) = (stage.clone(), seen.clone(), contents.clone());
            async move {
                let has_list = stage.now() >= published;
                if !call.head.contains(wire::WATCH_PATH) {
                    seen.lock().unwrap().polls += 1;
                    let is_near = stage.now() + SECOND / 2 >= published;
                    if has_list && conduct == Swamped || is_near && !has_list && conduct == Slow {
                        return call.reply(500, "", &[]).await;
                    }
                    let content = contents[usize::from(has_list)].clone();
                    return answer(call, number, stage.now(), content, NO_QUEUE).await;
                }
                assert_eq!(key(number).open(&call.body).unwrap().ask.held, 100);
                (seen.lock().unwrap().watches).push((number, call.body.clone()));
                match conduct {
                    Old => call.reply(404, "", &[]).await,
                    Calling => call.reply(wire::CALL.as_u16(), "", &[]).await,
                    Closing => Ok(()),
                    _ => hold(call, &stage, published, &seen).await,
                }
            }
        });
    }

    /// From the list's publication until it is in use.
    async fn delay(&self) -> Duration {
        tokio::select! {
            never = self.client.clone().follow() => match never {},
            _ = self.client.directory_after(Some(Period(100))) => {}
        }
        self.stage.clear();
        self.stage.now().since(self.published)
    }

    async fn follow_until(&self, end: Timestamp) {
        tokio::select! {
            never = self.client.clone().follow() => match never {},
            () = self.stage.sleep_until(end) => self.stage.clear(),
        }
    }
}

async fn hold(
    mut call: Call,
    stage: &Stage,
    published: Timestamp,
    seen: &Mutex<Seen>,
) -> std::io::Result<()> {
    let count = |change: isize| {
        let mut seen = seen.lock().unwrap();
        seen.held = seen.held.strict_add_signed(change);
        seen.most_held = seen.most_held.max(seen.held);
    };
    let began = Instant::now();
    count(1);
    tokio::select! {
        biased;
        () = call.hang_up() => {}
        () = stage.sleep_until(published) => {
            if began.elapsed() < ROUTERS_MEMORY {
                call.reply(wire::CALL.as_u16(), "", &[]).await?;
            }
        }
    }
    count(-1);
    Ok(())
}

/// The list comes at any moment between two polls, ten minutes after the top.
async fn worst_delay(guards: [Conduct; 4]) -> Duration {
    let mut worst = Duration::ZERO;
    for late_s in (600..690).step_by(9) {
        worst = worst.max(Outage::new(guards, late_s * SECOND).delay().await);
    }
    worst
}

#[tokio::test(start_paused = true)]
async fn a_held_request_brings_the_list_at_once_though_a_router_forgets_idle_connections() {
    let delay = worst_delay([Honest; 4]).await;
    assert!(delay < SECOND / 2, "{delay:?}");
}

#[tokio::test(start_paused = true)]
async fn two_guards_that_hold_requests_for_ever_hide_nothing() {
    let delay = worst_delay([Lulling, Lulling, Honest, Honest]).await;
    assert!(delay < SECOND / 2, "{delay:?}");
}

#[tokio::test(start_paused = true)]
async fn a_call_that_comes_to_nothing_leaves_the_other_watches_standing() {
    let delay = worst_delay([Swamped, Swamped, Slow, Slow]).await;
    assert!(delay < 2 * SECOND, "{delay:?}");
}

#[tokio::test(start_paused = true)]
async fn only_guards_hold_requests_and_three_at_a_time_and_each_has_a_new_question() {
    let outage = Outage::new([Honest; 4], 600 * SECOND);
    outage.follow_until(outage.published + SECOND).await;
    let seen = outage.seen.lock().unwrap();
    let questions = BTreeSet::from_iter(seen.watches.iter().map(|it| &it.1));
    assert!(seen.watches.iter().all(|it| it.0 < FALLBACK));
    assert_eq!((seen.most_held, questions.len()), (3, seen.watches.len()));
}

#[tokio::test(start_paused = true)]
async fn no_request_is_held_before_the_list_is_due() {
    // About a third of the clients first ask so early.
    for _ in 0..20 {
        let outage = Outage::new([Honest; 4], SECOND);
        let deadline = outage.client.network().schedule().deadline(Period(101));
        outage.follow_until(deadline).await;
        assert!(outage.seen.lock().unwrap().watches.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn no_guard_makes_the_client_ask_more_than_once_a_term() {
    // From the deadline on, the outage lasts under twenty minutes.
    let terms = (1200 / (WATCH_TERM.as_secs() * 3 / 4)) as usize;
    // A call ends the other requests, which are then made again.
    for (conduct, most_watches) in [(Old, 4), (Calling, 3 + 3 + 2 + 1), (Closing, 4 * terms)] {
        let outage = Outage::new([conduct; 4], 600 * SECOND);
        outage.follow_until(outage.published).await;
        let seen = outage.seen.lock().unwrap();
        let (watches, polls) = (seen.watches.len(), seen.polls);
        assert!(
            (1..=most_watches).contains(&watches) && polls < 60,
            "{conduct:?}: {watches}, {polls}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn guards_that_hold_nothing_leave_the_list_to_the_polls() {
    let delay = worst_delay([Old; 4]).await;
    assert!(delay < POLL + SECOND, "{delay:?}");
}

/// Behind a proxy it would be an errand.
#[tokio::test(start_paused = true)]
async fn no_request_is_held_through_a_proxy_once_the_list_has_expired() {
    let outage = Outage::new([Honest; 4], 10 * HOUR);
    let expiry = outage.client.network().schedule().usable_until(Period(100));
    let count = async {
        outage.stage.sleep_until(expiry + SECOND).await;
        outage.seen.lock().unwrap().watches.len()
    };
    let (before, ()) = tokio::join!(count, outage.follow_until(expiry + 600 * SECOND));
    assert!(before > 0 && outage.seen.lock().unwrap().watches.len() == before);
}

#[tokio::test(start_paused = true)]
async fn watches_go_on_when_an_outage_lasts_into_another_period() {
    for late_s in (3600..4200).step_by(50) {
        let outage = Outage::new([Lulling, Lulling, Honest, Honest], late_s * SECOND);
        let delay = outage.delay().await;
        assert!(delay < SECOND / 2, "{late_s}: {delay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_is_heard_and_followed_while_a_mirror_is_silent() {
    const MIRROR: u16 = 30;
    for late_s in (600..720).step_by(4) {
        let mirror = |it: Builder| it.mirrors([format!("{}/lists/", url(MIRROR)).parse().unwrap()]);
        let outage = Outage::of([Honest; 4], late_s * SECOND, mirror);
        outage.stage.put(MIRROR, |mut call| async move {
            call.hang_up().await;
            Ok(())
        });
        let delay = outage.delay().await;
        assert!(outage.stage.dialled.lock().unwrap().contains(&MIRROR));
        assert!(delay < SECOND / 2, "{late_s}: {delay:?}");
    }
}
