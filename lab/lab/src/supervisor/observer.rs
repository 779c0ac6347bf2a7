//! Asks a node's public port what it serves, as anyone could.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt as _;
use lanternway_codec::{decode_lean, encode_lean, lean_part};
use lanternway_format::{Digest, Period, Timestamp, UnverifiedDocument, UnverifiedLean};
use lanternway_net::http::{self, StatusCode};
use lanternway_net::{Tcp, system_time, wire};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::port::{Answer, LONGEST_WAIT, Port};
use crate::bodies::{self, Bodies};
use crate::record::{Event, Recorder};
use crate::stage::{Stage, sleep_until};

/// Between requests that fail at once. A node that is well is waited on, not polled.
const RETRY: Duration = Duration::from_millis(20);

pub struct Observer {
    pub stage: Arc<Stage>,
    pub recorder: Recorder,
    pub port: Port,
    /// An authority's bodies are kept, and it is asked what is in use.
    pub bodies: Option<Arc<Bodies>>,
    pub measures_sizes: bool,
    /// The last document from before the run. A saturated node can still send a delta from it.
    pub prebuilt: Option<UnverifiedDocument>,
}

/// The last document that a node was seen to have.
struct Seen {
    period: Period,
    text: Option<Bytes>,
    /// With its annex, where bodies are kept.
    whole: Option<UnverifiedDocument>,
}

/// The first time that a node was seen to have a document.
struct Sighting {
    period: Period,
    time: Timestamp,
    text: Bytes,
    /// From the last one seen.
    update: Option<Bytes>,
}

impl Observer {
    /// Where a node that binds this address is reached from its own host.
    pub fn endpoint(mut listen: SocketAddr) -> SocketAddr {
        if listen.ip().is_unspecified() {
            listen.set_ip(std::net::Ipv4Addr::LOCALHOST.into());
        }
        listen
    }

    pub async fn run(self) -> anyhow::Result<()> {
        tokio::try_join!(self.follow(), self.note_unbuilt_replies().map(Ok)).map(drop)
    }

    /// The warm-up stands for hours of running. On too few cores, caches end it with the work of their start undone.
    async fn note_unbuilt_replies(&self) {
        let first_top = self.stage.begin(2);
        if self.bodies.is_some() || first_top < system_time() {
            return;
        }
        sleep_until(first_top).await;
        let Ok(Some((_, metrics))) = self.port.get(wire::METRICS_PATH).await else {
            return;
        };
        let metrics = String::from_utf8_lossy(&metrics);
        let mut lines = metrics.lines();
        let count = lines.find_map(|it| it.strip_prefix("lanternway_archive_unbuilt_replies "));
        if let Some(count) = count.filter(|it| *it != "0") {
            let what = format!("it had {count} replies yet to build as the first clients came");
            self.recorder.record(Event::Note { what });
        }
    }

    async fn follow(&self) -> anyhow::Result<()> {
        let schedule = *self.stage.schedule();
        let first = schedule.round_at(self.stage.authorities_start());
        let mut newest = Seen {
            period: first,
            text: self.prebuilt.as_ref().map(|it| it.text().clone()),
            whole: self.prebuilt.clone(),
        };
        if let Some(text) = &newest.text {
            self.port.note_file(first, text);
        }
        // Also in the warm-up, and after the last round while clients may still be asking.
        for period in (first.0 + 1..).map(Period) {
            sleep_until(schedule.cut(period)).await;
            let left = schedule.cut(period.next()).since(system_time());
            let both = async {
                tokio::try_join!(self.watch(period, &mut newest), self.ask_in_use(period))
            };
            if !left.is_zero() {
                timeout(left, both)
                    .await
                    .map_or(Ok(()), |result| result.map(drop))?;
            }
        }
        Ok(())
    }

    async fn watch(&self, period: Period, newest: &mut Seen) -> anyhow::Result<()> {
        let (schedule, path) = (self.stage.schedule(), wire::document_path(period.0));
        let (before, mut text) = loop {
            let before = newest.text.clone();
            match self.wait_for(period, newest).await {
                Ok(Some(sighting)) => {
                    self.keep(&sighting, newest).await?;
                    if sighting.period == period {
                        break (before, sighting.text);
                    }
                }
                _ => sleep(RETRY).await,
            }
        };
        // The last look is long after the top, to keep out of the clients' way.
        for again in [
            schedule.deadline(period),
            schedule.cut(period.next()) - schedule.length / 12,
        ] {
            tokio::select! {
                () = sleep_until(again) => {}
                failure = self.look_after_each_restart(period, &mut text) => failure?,
            }
            if let Ok(Answer::Text(began, served)) = self.port.look(&path).await
                && served != text
            {
                text = served;
                self.record(began, period, &text)?;
            }
            if self.bodies.is_some() && again == schedule.deadline(period) {
                self.record_work(period).await;
            }
            if self.measures_sizes && again == schedule.deadline(period) {
                let relays = text
                    .split(|byte| *byte == b'\n')
                    .filter(|line| line.starts_with(b"relay "))
                    .count();
                let (delta_bytes, snapshot_bytes) =
                    block_in_place(|| sizes(before.as_deref(), &text));
                self.recorder.record(Event::Sizes {
                    period,
                    relays,
                    delta_bytes,
                    snapshot_bytes,
                });
            }
        }
        Ok(())
    }

    async fn keep(&self, sighting: &Sighting, newest: &mut Seen) -> anyhow::Result<()> {
        let (period, text) = (sighting.period, &sighting.text);
        self.record(sighting.time, period, text)?;
        let mut whole = None;
        if let Some(bodies) = &self.bodies {
            let (base, update) = (newest.whole.as_ref(), sighting.update.as_ref());
            whole = match block_in_place(|| lanternway_codec::apply(base?, update?).ok()) {
                None => self.with_annex(period, text).await.ok(),
                rebuilt => rebuilt,
            };
            let keep = |whole: &UnverifiedDocument| bodies.annex(period, &whole.annex_text());
            block_in_place(|| whole.iter().try_for_each(keep))?;
        }
        // This comes last, so that a look which the next cut interrupts is made again.
        *newest = Seen {
            period,
            text: Some(text.clone()),
            whole,
        };
        Ok(())
    }

    /// Records what an authority's metrics say of the time by step.
    async fn record_work(&self, period: Period) {
        // Metrics go ahead of heads, so on a thin port they would keep the next look from its answer.
        if self.port.is_slow() {
            return;
        }
        let Ok(Some((_, metrics))) = self.port.get("/metrics").await else {
            return;
        };
        let step = |line: &str| {
            let line = line.strip_prefix("lanternway_round_work_seconds{step=")?;
            let (step, seconds) = line.split_once("} ")?;
            Some((serde_json::from_str(step).ok()?, seconds.parse().ok()?))
        };
        let seconds = String::from_utf8_lossy(&metrics)
            .lines()
            .filter_map(step)
            .collect();
        self.recorder.record(Event::Work { period, seconds });
    }

    /// A node that lost its disk fetches the document anew, and may then serve other signatures.
    /// It could die again before the next look, so a request is kept open to learn of each death.
    async fn look_after_each_restart(
        &self,
        period: Period,
        text: &mut Bytes,
    ) -> anyhow::Result<()> {
        let (path, next) = (wire::document_path(period.0), wire::next_path(period.0));
        loop {
            while http::send(&Tcp, &self.port.server, http::get(&next))
                .await
                .is_ok()
            {
                sleep(RETRY).await;
            }
            let (time, served) = loop {
                sleep(RETRY).await;
                if let Ok(Some(reply)) = self.port.get(&path).await {
                    break reply;
                }
            };
            if served != *text {
                self.record(time, period, &served)?;
                *text = served;
            }
        }
    }

    /// One try. It may bring an earlier period's document, since a round may end at the next cut, and its
    /// document be served any time later. A saturated node rightly refuses megabytes of text, so then its delta counts.
    async fn wait_for(&self, open: Period, newest: &Seen) -> anyhow::Result<Option<Sighting>> {
        let next = http::send(
            &Tcp,
            &self.port.server,
            http::get(&wire::next_path(newest.period.0)),
        );
        let (reply, time) = (timeout(LONGEST_WAIT, next).await??, system_time());
        let named = wire::number(reply.headers(), &wire::PERIOD).map(Period);
        let is_awaited =
            |it: &Period| reply.status() == StatusCode::OK && newest.period < *it && *it <= open;
        let Some(period) = named.filter(is_awaited) else {
            // The reply names only the newest document, which may already be a later one.
            let served = self.port.get(&wire::document_path(open.0)).await?;
            return Ok(served.map(|(time, text)| Sighting {
                period: open,
                time,
                text,
                update: None,
            }));
        };
        let update = reply.into_body().collect(wire::MAX_UPDATE_BYTES).await?;
        let text = match self.port.get_if_quick(&wire::document_path(period.0)).await {
            Some(Some((_, text))) => text,
            _ => block_in_place(|| {
                let base = newest.text.as_deref().map(UnverifiedLean::parse);
                let rebuilt = decode_lean(base.transpose()?.as_ref(), lean_part(&update)?)?;
                anyhow::Ok(rebuilt.text().clone())
            })?,
        };
        Ok(Some(Sighting {
            period,
            time,
            text,
            update: Some(update),
        }))
    }

    fn record(&self, time: Timestamp, period: Period, text: &[u8]) -> anyhow::Result<()> {
        let event = block_in_place(|| match &self.bodies {
            Some(bodies) => bodies.served(period, text),
            None => Ok(bodies::describe(period, text)),
        });
        self.port.note_file(period, text);
        self.recorder.record_at(time, event?);
        Ok(())
    }

    async fn ask_in_use(&self, period: Period) -> anyhow::Result<()> {
        let schedule = self.stage.schedule();
        if self.bodies.is_none() {
            return Ok(());
        }
        sleep_until(schedule.valid_after(period) + schedule.length / 4).await;
        let asked = system_time();
        let (period, file) = match self.port.look(wire::DOCUMENT_PATH).await {
            Ok(Answer::Text(_, text)) => (period_of(&text), Some(Digest::of(&text))),
            Ok(Answer::Known(period, file)) => (Some(period), Some(file)),
            Ok(Answer::NotFound) => (None, None),
            Err(_) => return Ok(()),
        };
        self.recorder
            .record_at(asked, Event::InUse { period, file });
        Ok(())
    }

    async fn with_annex(&self, period: Period, text: &[u8]) -> anyhow::Result<UnverifiedDocument> {
        let reply = timeout(
            self.stage.schedule().length / 4,
            self.port.get(&wire::annex_path(period.0)),
        )
        .await??;
        let annex = reply.map(|(_, annex)| annex).unwrap_or_default();
        Ok(block_in_place(|| UnverifiedDocument::parse(text, &annex))?)
    }
}

fn period_of(text: &[u8]) -> Option<Period> {
    let mut lines = text.split(|byte| *byte == b'\n');
    let number = lines.find_map(|line| line.strip_prefix(b"period "))?;
    str::from_utf8(number).ok()?.parse().ok().map(Period)
}

/// The bytes that a client is sent with the document before, and with none. They are encoded here,
/// as a server does it, since a client is sent the snapshot only once its period has begun.
fn sizes(before: Option<&[u8]>, text: &[u8]) -> (Option<usize>, Option<usize>) {
    let parse = |text| UnverifiedLean::parse(text).ok();
    let (base, document) = (before.and_then(parse), parse(text));
    let size = |base| Some(encode_lean(base, document.as_ref()?).len());
    (base.as_ref().and_then(|base| size(Some(base))), size(None))
}
