//! Asks peers for things named by digest.
//!
//! Each tick, every part of the authority says again what it lacks and who should have it. So a
//! reference that a liar left dangling costs nothing once the message that made it is replaced.

use std::{collections::BTreeMap, mem, time::Duration};

use lanternway_format::PublicKey;

use crate::{Message, context::Context, effects::Effects, message::Item};

/// The most items in one request.
pub(crate) const MAX_FETCH_ITEMS: usize = 512;

/// The most items first asked of one peer in one tick.
const MAX_ITEMS_AT_ONCE: usize = 8 * MAX_FETCH_ITEMS;

#[derive(Default)]
pub(crate) struct Fetcher {
    wants: BTreeMap<Item, Want>,
    requests: BTreeMap<PublicKey, Vec<Item>>,
}

#[derive(Default)]
struct Want {
    /// Whether it was wanted in this tick.
    live: bool,
    /// Until when other sources wait, so that one answer is enough when the first is honest.
    others_wait: Duration,
    asked: BTreeMap<PublicKey, Asked>,
}

#[derive(Default)]
struct Asked {
    times: u32,
    again: Duration,
    answered: bool,
}

impl Fetcher {
    /// Says that we lack an item, and that this peer should have it. It is asked when its turn
    /// comes.
    pub fn want(&mut self, cx: &Context, effects: &mut Effects, item: Item, source: PublicKey) {
        let want = self.wants.entry(item).or_default();
        want.live = true;
        let again = want
            .asked
            .get(&source)
            .map_or(Duration::ZERO, |asked| asked.again);
        if source == cx.identity || !effects.wait_until(again.max(want.others_wait)) {
            return;
        }
        let request = self.requests.entry(source).or_default();
        if request.len() < MAX_ITEMS_AT_ONCE {
            request.push(item);
            let asked = want.asked.entry(source).or_default();
            // The wait doubles, since a large answer may still be on its way.
            *asked = Asked {
                times: asked.times + 1,
                again: cx.after(cx.timing.resend * (1 << asked.times.min(3))),
                answered: false,
            };
            want.others_wait = cx.after(cx.timing.grace / 2);
        }
        effects.wake_at(cx.after(cx.timing.grace / 2));
    }

    /// Sends this tick's requests, and forgets what is no longer wanted.
    pub fn flush(&mut self, cx: &Context, effects: &mut Effects) {
        self.wants.retain(|_, want| mem::take(&mut want.live));
        let base = cx.newest().map(|document| document.digest());
        for (peer, items) in mem::take(&mut self.requests) {
            for items in items.chunks(MAX_FETCH_ITEMS) {
                effects.send(
                    peer,
                    Message::Fetch {
                        items: items.to_vec(),
                        base,
                    },
                );
            }
        }
    }

    /// Whether this is the first answer to a request of ours. Others aren't worth checking.
    pub fn accept_answer(&mut self, item: Item, from: PublicKey) -> bool {
        let asked = self
            .wants
            .get_mut(&item)
            .and_then(|want| want.asked.get_mut(&from));
        asked.is_some_and(|asked| !mem::replace(&mut asked.answered, true))
    }

    /// Requests to this peer may have been lost.
    pub fn retry(&mut self, peer: PublicKey) {
        for want in self.wants.values_mut() {
            want.asked.remove(&peer);
        }
    }
}
