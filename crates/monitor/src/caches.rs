//! Asks caches once a period how far they have got.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::join_all;
use lanternway_format::{Body, Network, Period, Schedule, Timestamp, admission};
use lanternway_net::wire::NOW_QUERY;
use lanternway_net::{Endpoint, Tcp, http, wire};
use rand::seq::IteratorRandom as _;
use tokio::time::sleep;

use crate::{Observed, cache_reading::CacheReading};

/// Of more than this many, a different sample is asked each period.
const MAX_ASKED: usize = 48;
const TIMEOUT: Duration = Duration::from_secs(3);

/// Asks caches how far they have got, until it is dropped.
pub async fn watch(state: Arc<Observed>) {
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
        let asked = sample
            .into_iter()
            .map(|cache| read(cache, list.period, &schedule, now));
        let mut readings = join_all(asked).await;
        readings.sort_by(|a, b| (a.keeps_up(), &a.address).cmp(&(b.keeps_up(), &b.address)));
        let mut record = state.record();
        (record.caches, record.caches_asked_at) = (readings, Some(now));
    }
}

/// The fallbacks and the usable listed caches, with the nicknames of the latter.
fn known(network: &Network, list: &Body) -> BTreeMap<String, Option<String>> {
    let fallbacks = network.fallbacks_with(Some(list)).into_iter();
    let fallbacks =
        fallbacks.filter_map(|(url, _)| Some((url.parse::<Endpoint>().ok()?.to_string(), None)));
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

async fn read(
    cache: (String, Option<String>),
    own: Period,
    schedule: &Schedule,
    now: Timestamp,
) -> CacheReading {
    let Ok(server) = cache.0.parse::<Endpoint>() else {
        return CacheReading::new(cache, (own, None), schedule, now);
    };
    // What a cache holds and what it serves differ if its clock is wrong.
    let mut request = http::get(wire::DOCUMENT_PATH);
    *request.method_mut() = ::http::Method::HEAD;
    let served = http::within(&Tcp, &server, TIMEOUT, http::send(&Tcp, &server, request));
    let newest = newest_period(&server).await;
    let reading = CacheReading::new(cache, (own, newest), schedule, now);
    match newest {
        Some(_)
            if served
                .await
                .is_ok_and(|it| it.is_ok_and(|it| it.status() == 404)) =>
        {
            reading.serving_nothing()
        }
        _ => reading,
    }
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

#[cfg(test)]
#[tokio::test]
async fn a_cache_that_holds_the_list_and_gives_clients_none_does_not_keep_up() {
    use std::io::{BufRead as _, BufReader, Write as _};

    let net = lanternway_format::testing::TestNetwork::new(
        lanternway_net::Clock::system().now(),
        Duration::from_secs(60),
    );
    let schedule = net.network.schedule();
    // By period 20 the list has expired, and no cache gives it.
    for (status, period, keeps_up) in [(200, 9, true), (404, 9, false), (404, 20, true)] {
        let cache = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = cache.local_addr().unwrap().to_string();
        std::thread::spawn(move || {
            for mut stream in cache.incoming().flatten().take(2) {
                let lines = BufReader::new(&stream).lines().map(Result::unwrap);
                let head = String::from_iter(lines.take_while(|it| !it.is_empty()));
                let status = if head.starts_with("HEAD") {
                    status
                } else {
                    204
                };
                let reply = format!("HTTP/1.1 {status} \r\n{}: 9\r\n\r\n", wire::PERIOD);
                stream.write_all(reply.as_bytes()).unwrap();
            }
        });
        let now = schedule.valid_after(Period(period));
        let reading = read((address, None), Period(9), schedule, now).await;
        assert_eq!(
            (reading.periods_behind, reading.keeps_up()),
            (Some(0), keeps_up)
        );
    }
}
