//! A mirror: the product's files for an archive's lists, served as a stock web server would.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use std::{collections::HashMap, net::SocketAddrV4};

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{DATE, RANGE};
use hyper::server::conn::http1;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use lanternway_codec::mirror::{INDEX_PATH, Index, Publisher, SNAPSHOT_PERIODS};
use lanternway_format::{Period, Timestamp};
use lanternway_server::{Archive, Carrier};
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::bad_cache::Front;

const PREFIX: &str = "/lists/";

type Files = HashMap<String, Bytes>;

pub(crate) fn url() -> lanternway_client::Mirror {
    format!("http://{ADDRESS}{PREFIX}")
        .parse()
        .expect("a mirror's URL")
}

/// Where it is reached.
pub const ADDRESS: SocketAddrV4 = crate::link::MIRROR_ADDRESS;

/// Serves at [`ADDRESS`] on the kernel's sockets.
pub async fn listen(archive: Archive) -> io::Result<Infallible> {
    let front = Front::new(TcpListener::bind(ADDRESS).await?).await?;
    Ok(serve(Arc::new(front), archive).await)
}

/// Serves the files of each list from when `archive` has it.
pub async fn serve(port: Arc<dyn Carrier>, archive: Archive) -> Infallible {
    let files = watch::Sender::<Files>::default();
    let answering = async {
        loop {
            let (stream, _) = poll_fn(|context| port.poll_accept(context)).await;
            let (files, archive) = (files.clone(), archive.clone());
            let service = hyper::service::service_fn(move |request| {
                std::future::ready(reply(&request, &files.borrow(), archive.now()))
            });
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        }
    };
    tokio::select! {
        biased;
        never = publish(&archive, &files) => never,
        never = answering => never,
    }
}

async fn publish(archive: &Archive, files: &watch::Sender<Files>) -> Infallible {
    let (mut newest, mut publisher, mut periods) =
        (archive.subscribe(), Publisher::default(), Vec::new());
    loop {
        let held = archive.periods();
        // Before its top, the newest list is not yet the one in use.
        for &period in &held[held.len().saturating_sub(2)..] {
            if periods.contains(&period) {
                continue;
            }
            // A mirror that has run for long starts new clients from a snapshot of up to a day ago.
            let day = Period(period.0 - period.0 % SNAPSHOT_PERIODS);
            let start = held[held.partition_point(|it| *it < day)];
            let make = move |archive: &Archive| {
                let load = |period| archive.load(period).ok().flatten();
                let made = load(period).zip(load(start)).map(|(target, start)| {
                    (
                        target.body().network,
                        publisher.files(&target, &start, load),
                    )
                });
                (made, publisher)
            };
            let made;
            (made, publisher) = archive.work(make).await;
            let Some((network, made)) = made else {
                continue;
            };
            periods.push(period);
            let periods = periods[periods.len().saturating_sub(2)..].to_vec();
            files.send_modify(|files| {
                files.extend(made.into_iter().map(|it| (it.path, it.bytes.into())));
                files.insert(
                    INDEX_PATH.into(),
                    Index { network, periods }.to_text().into(),
                );
            });
        }
        newest.changed().await.expect("the archive outlives this");
    }
}

fn reply<B>(
    request: &Request<B>,
    files: &Files,
    now: Timestamp,
) -> hyper::http::Result<Response<Full<Bytes>>> {
    let now = UNIX_EPOCH + Duration::from_millis(now.0);
    let head = Response::builder().header(DATE, httpdate::fmt_http_date(now));
    let file = request
        .uri()
        .path()
        .strip_prefix(PREFIX)
        .and_then(|it| files.get(it));
    // Clients ask only for the rest of a file.
    let from = request.headers().get(RANGE).and_then(|range| {
        range
            .to_str()
            .ok()?
            .strip_prefix("bytes=")?
            .strip_suffix('-')?
            .parse::<usize>()
            .ok()
    });
    let (status, body) = match (file, from) {
        (None, _) => (StatusCode::NOT_FOUND, Bytes::new()),
        (Some(file), Some(from)) if from < file.len() => {
            (StatusCode::PARTIAL_CONTENT, file.slice(from..))
        }
        (Some(file), _) => (StatusCode::OK, file.clone()),
    };
    head.status(status).body(body.into())
}
