//! Requests to a mirror, within a policy's limits and on a report's account.

use std::time::Duration;

use http::header::AGE;
use lanternway_codec::mirror::{Error, Flaw, Head};
use lanternway_format::{MirrorUrl, Timestamp};
use lanternway_net::http::{HttpError, MirrorLink};
use lanternway_net::time::{Instant, reading, timeout_at};
use lanternway_net::{Roots, Transport, wire};

use super::{plain, portal};
use crate::policy::LIVE_BYTES_PER_S;
use crate::{Fault, Offence, Policy, Report, ServerTime, Way};

/// One visit to a mirror. It has the methods that a [`Folder`](lanternway_codec::mirror::Folder) needs.
pub struct MirrorVisit<'a> {
    /// The requests so far.
    pub report: Report,
    mirror: &'a MirrorUrl,
    link: MirrorLink<'a>,
    policy: &'a Policy,
    began: Instant,
    /// That of the reply whose time is reported.
    least_age_s: u64,
}

impl<'a> MirrorVisit<'a> {
    /// It connects with the first request. Certificates must be valid `now`.
    pub fn new(
        mirror: &'a MirrorUrl,
        transport: &'a dyn Transport,
        roots: &'a Roots,
        policy: &'a Policy,
        now: Timestamp,
    ) -> Self {
        Self {
            report: Report::default(),
            mirror,
            link: MirrorLink::new(mirror, transport, roots, now),
            policy,
            began: Instant::now(),
            least_age_s: u64::MAX,
        }
    }

    /// Asks for a file from this byte on, and up to any last.
    pub async fn open(
        &mut self,
        path: &str,
        from_byte: usize,
        last_byte: Option<usize>,
    ) -> Result<Head, Offence> {
        self.report.requests += 1;
        let head = timeout_at(self.deadline(), self.link.get(path, from_byte, last_byte)).await;
        let head = head.map_err(|_| Offence::Slow(self.began.elapsed()))??;
        let time = plain::server_time(&head.headers);
        // A second proxy may have renewed the `Date`, and the time is then too late by the `Age`.
        let age_s = wire::number(&head.headers, &AGE).unwrap_or(0);
        if let Some(time) = time.filter(|_| age_s <= self.least_age_s) {
            self.least_age_s = age_s;
            self.report.times = vec![ServerTime {
                server: self.mirror.into(),
                time,
                heard: reading(),
                is_sealed: false,
            }];
        }
        self.report.way = Some(if self.mirror.is_https() {
            Way::Https
        } else {
            Way::Plain
        });
        Ok(Head {
            status: head.status.as_u16(),
            time: time.map(Timestamp::from),
            is_copy: age_s > 0,
            is_page: portal::check_head(head.status, &head.headers).is_err(),
        })
    }

    /// Adds the reply's next bytes to `into`, and returns whether there were any.
    pub async fn read(&mut self, into: &mut Vec<u8>) -> Result<bool, Offence> {
        let chunk = timeout_at(self.deadline(), self.link.chunk()).await;
        let Some(chunk) = chunk.map_err(|_| Offence::Slow(self.began.elapsed()))?? else {
            return Ok(false);
        };
        self.report.wire_bytes += chunk.len() as u64;
        into.extend_from_slice(&chunk);
        Ok(true)
    }

    /// Whether the path may have cut the connection. Some do so in silence, but a mirror that has never been heard
    /// is likelier to be down.
    pub fn may_be_cut(&self, offence: &Offence) -> bool {
        matches!(offence, Offence::Http(HttpError::Broken(_)))
            || matches!(offence, Offence::Slow(_)) && self.link.has_heard()
    }

    /// Closes the connection.
    pub fn hang_up(&mut self) {
        self.link.hang_up();
    }

    /// Records what the mirror did wrong.
    pub fn blame(&mut self, offence: Offence) {
        self.report.faults.push(Fault {
            cache: self.mirror.into(),
            offence,
        });
    }

    fn deadline(&self) -> Instant {
        let earned = Duration::from_secs(self.report.wire_bytes) / LIVE_BYTES_PER_S;
        let allowed =
            (self.policy.silence_limit * self.report.requests + earned).min(self.policy.time_limit);
        (Instant::now() + self.policy.silence_limit).min(self.began + allowed)
    }
}

impl From<Error<Offence>> for Offence {
    fn from(error: Error<Offence>) -> Self {
        match error {
            Error::Folder(offence) => offence,
            Error::File(_, Flaw::WebPage) => Self::WebPage,
            Error::File(path, flaw) => Self::Mirror(Box::new(Error::<Self>::File(path, flaw))),
        }
    }
}
