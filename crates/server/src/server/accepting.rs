//! Takes connections from the kernel's queues, and keeps them in bounded tables.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use lanternway_net::accept::{self, Report, Room};

use super::downloads::Downloads;
use super::listener::{Accepted, Listener};
use super::progress::Progress;
use super::scheduler::Unqueued;
use super::socket::Socket;
use super::{Service, precedence, strangers};

/// The packets that open, acknowledge and close a connection.
const HANDSHAKE_BYTES: usize = 300;

impl<R, F> Service<R>
where
    R: Fn(Request<Bytes>) -> F + Send + Sync + 'static,
    F: Future<Output = Response<Bytes>> + Send + 'static,
{
    pub(super) async fn accept(
        self: &Arc<Self>,
        clients: &Listener,
        servers: Option<&Listener>,
    ) -> Infallible {
        let strangers = std::sync::Mutex::new(strangers::Strangers::default());
        let strangers = || strangers.lock().expect("no holder panics");
        let next_client = &|| async {
            // A client whose datagram lies unread opens a stream. If those were accepted by the dozen, yet
            // more would lie unread. See `journal/speed/connections-starved-the-line.md`.
            // A flood's are, or they would fill the kernel's queue, which knows no ranges.
            let is_crowd = strangers().was_last_new;
            // A port that is about to fall behind still runs dry now and then, but its line doesn't.
            if is_crowd && self.downloads.is_crowded() {
                tokio::task::yield_now().await;
            }
            if is_crowd && self.downloads.are_datagrams_behind.load(Ordering::Relaxed) {
                tokio::task::yield_now().await;
            }
            (clients.accept().await).inspect(|(_, from)| {
                strangers().note(from.ip());
                // Only these have drawn lots. A stranger may also reach the servers' queue.
                if let Some(doorkeeper) = &self.doorkeeper {
                    doorkeeper.note(self.downloads.roll.party(from.ip()));
                }
            })
        };
        let accept = || async {
            match servers {
                // Neither goes first, so that a listed cache's flood keeps no client out.
                Some(servers) => tokio::select! {
                    accepted = servers.accept() => accepted,
                    accepted = next_client() => accepted,
                },
                None => next_client().await,
            }
        };
        self.keep_table(0, self.limits.max_connections, accept)
            .await
    }

    pub(super) async fn accept_apart(self: Arc<Self>, servers: Listener) -> Infallible {
        let max_connections = self.limits.max_connections.div_ceil(2);
        self.keep_table(1, max_connections, || servers.accept())
            .await
    }

    async fn keep_table<A>(
        self: &Arc<Self>,
        table: usize,
        max_connections: usize,
        accept: impl Fn() -> A,
    ) -> Infallible
    where
        A: Future<Output = io::Result<(Accepted, SocketAddr)>>,
    {
        let Downloads {
            archive,
            uplink,
            metrics,
            roll,
            ..
        } = &self.downloads;
        let room = Room {
            max_connections,
            patience: self.limits.patience,
        };
        let serve = |socket, peer: SocketAddr, waiting| {
            uplink.charge(Unqueued::Handshake, HANDSHAKE_BYTES);
            let progress = Progress::new(roll.party(peer.ip()), waiting);
            if precedence::is_server(progress.party()) {
                metrics.stream_callers.note(peer.ip());
            }
            let socket = Socket::new(socket, progress.clone(), self.meter.clone());
            if let Some(doorkeeper) = &self.doorkeeper {
                progress.set_lucky(doorkeeper.is_narrow_for(peer.ip()));
            }
            self.clone().converse(socket, peer, progress)
        };
        let report = |report: Report| {
            metrics.timed_out.inc_by(report.timed_out as u64);
            metrics.evicted.inc_by(report.evicted as u64);
            archive.assert_working();
            archive.look_for_split(Duration::ZERO);
            self.open[table].store(report.open, Ordering::Relaxed);
            self.update_gauges(self.open.iter().map(|it| it.load(Ordering::Relaxed)).sum());
        };
        accept::run(room, accept, serve, report).await
    }

    fn update_gauges(&self, connections: usize) {
        let Downloads {
            archive,
            uplink,
            metrics,
            ..
        } = &self.downloads;
        let newest = archive.newest_period().unwrap_or_default();
        let current = archive.schedule().period_at(archive.now());
        metrics.connections.set(connections as i64);
        metrics.backlog_bytes.set(uplink.backlog_bytes() as i64);
        metrics.reply_bytes.set(archive.reply_bytes() as i64);
        (metrics.unbuilt_replies).set(archive.unbuilt_replies() as i64);
        metrics.documents.set(archive.periods().len() as i64);
        metrics.newest_period.set(newest.0 as i64);
        metrics
            .write_failed
            .set((archive.has_write_failed() || archive.has_stalled()).into());
        // Not by the newest, which may be of the future.
        let in_use = archive.in_use(current).unwrap_or_default();
        let due = archive.signed_ahead().map_or(current, |it| it.previous());
        (metrics.periods_behind).set(due.since(in_use) as i64);
    }
}
