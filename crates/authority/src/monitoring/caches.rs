//! Asks caches once a period how far they have got.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::join_all;
use lanternway_format::{Body, Network, Period, admission};
use lanternway_net::wire::NOW_QUERY;
use lanternway_net::{Endpoint, Tcp, http, wire};
use rand::seq::IteratorRandom as _;
use tokio::time::sleep;

use crate::{cache_reading::CacheReading, state::State};

/// Of more than this many, a different sample is asked each period.
const MAX_ASKED: usize = 48;
const TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) async fn watch(state: Arc<State>) {
    let schedule = *state.network.schedule();
    loop {
        let start = schedule.valid_after(schedule.period_at(state.clock.now()).next());
        // Bounded, because the clock may step.
        sleep(start.since(state.clock.now()).min(schedule.length)).await;
        let list = state.list.borrow().clone();
        // By then the clients' rush is over, and even a late document has had time to spread.
        sleep(schedule.length / 4).await;
        let Some(list) = list else { continue };
        let sample = known(&state.network, &list).into_iter();
        let sample = sample.choose_multiple(&mut rand::rng(), MAX_ASKED);
        let now = state.clock.now();
        let asked = sample.into_iter().map(async |(address, nickname)| {
            let newest = newest_at(&address).await;
            CacheReading::new((address, nickname), (list.period, newest), &schedule, now)
        });
        let mut readings = join_all(asked).await;
        readings.sort_by(|a, b| (a.keeps_up(), &a.address).cmp(&(b.keeps_up(), &b.address)));
        let mut record = state.record();
        (record.caches, record.caches_asked_at) = (readings, Some(now));
    }
}

/// The fallbacks and the usable listed caches, with the nicknames of the latter.
fn known(network: &Network, list: &Body) -> BTreeMap<String, Option<String>> {
    let fallbacks = network.fallbacks().iter();
    let fallbacks =
        fallbacks.filter_map(|url| Some((url.parse::<Endpoint>().ok()?.to_string(), None)));
    let listed = list
        .caches()
        .filter(|cache| cache.is_usable())
        .filter_map(|cache| {
            let address = cache.profile.address()?;
            let nickname = cache.profile.nickname.to_string();
            admission::may_dial(address, network).then(|| (address.to_string(), Some(nickname)))
        });
    fallbacks.chain(listed).collect()
}

async fn newest_at(address: &str) -> Option<Period> {
    newest_period(&address.parse().ok()?).await
}

/// The newest period that a cache or an authority says it holds. The reply has no body.
pub async fn newest_period(server: &Endpoint) -> Option<Period> {
    let request = http::get(&format!("{}?{NOW_QUERY}", wire::next_path(u32::MAX.into())));
    let reply = http::within(&Tcp, server, TIMEOUT, http::send(&Tcp, server, request))
        .await
        .ok()?
        .ok()?;
    wire::number(reply.headers(), &wire::PERIOD).map(Period)
}
