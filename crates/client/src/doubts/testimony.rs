//! The authorities' signed word on the time, for a client that can't ask them under seal.
//!
//! Anyone may carry it, since it covers the client's nonce. So it comes from the authorities themselves where they have
//! no sealing keys, and through the user's own servers where no other may see the client.

use std::pin::Pin;

use lanternway_format::{Member, Period, Seat, Testimony, Times, Timestamp, ToldTime, Trust};
use lanternway_net::http::{self, StatusCode};
use lanternway_net::time::Instant;
use lanternway_net::{Endpoint, wire};

use crate::{Client, annex::next_to_end};

/// What a seat has signed, unless it gave no good answer.
type Answer = Option<(Seat, ToldTime)>;

impl Client {
    /// The median of most authorities' signed times, asked for directly or `through` a server.
    ///
    /// It is counted on from the question. So whoever holds an answer back can't make the time early.
    pub(super) async fn hear_testimonies(&self, through: Option<&Endpoint>) -> Option<Timestamp> {
        let trust = self.trust();
        let (committee, schedule) = (trust.committee(), self.schedule());
        let (asked, mut times) = (Instant::now(), Times::new(committee));
        let mut open = self.ask_each(&trust, through);
        while times.agreed(schedule.skew()).is_none()
            && let Some(answer) = next_to_end(&mut open).await
        {
            if let Some((seat, told)) = answer {
                times.add(seat, told);
            }
        }
        Some(times.median()?.time + asked.elapsed())
    }

    /// Whether as many authorities as can sign a list say that they now use one of this period.
    pub(crate) async fn is_used_by_a_quorum(&self, period: Period) -> bool {
        let trust = self.trust();
        let (mut open, mut missing) = (self.ask_each(&trust, None), trust.committee().quorum());
        while missing > 0
            && let Some(answer) = next_to_end(&mut open).await
        {
            missing -= usize::from(answer.is_some_and(|(_, told)| told.in_use == period));
        }
        missing == 0
    }

    /// One question for each seat.
    fn ask_each<'a>(
        &'a self,
        trust: &'a Trust,
        through: Option<&'a Endpoint>,
    ) -> Vec<Pin<Box<impl Future<Output = Answer> + use<'a>>>> {
        let (settings, committee) = (&self.0.settings, trust.committee());
        // The proven time is what is in doubt, and the client goes back no further than its own clock.
        let live_in = self.schedule().period_at(settings.clock.machine_time());
        let ask = move |(seat, member): (Seat, &'a Member)| {
            Box::pin(async move {
                // One for each, so that the authorities can't tell which questions came together.
                let nonce = ToldTime::nonce(crate::random::random());
                let path = wire::testimony_path(&nonce, through.map(|_| &member.identity));
                let server = through.cloned().or_else(|| member.url.parse().ok())?;
                let (transport, limit) = (&*settings.transport, settings.policy.silence_limit);
                let reply = http::exchange(
                    transport,
                    &server,
                    http::get(&path),
                    Testimony::MAX_BYTES,
                    limit,
                );
                let reply = reply
                    .await
                    .ok()
                    .filter(|it| it.status() == StatusCode::OK)?;
                Some((
                    seat,
                    ToldTime::verify(reply.body(), trust, seat, &nonce, live_in)?,
                ))
            })
        };
        Vec::from_iter(committee.seats().zip(committee.members()).map(ask))
    }
}
