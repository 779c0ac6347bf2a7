//! The authorities' signed word on the time, for a client that can't ask them under seal.
//!
//! Anyone may carry it, since it covers the client's nonce. So it comes from the authorities themselves where they have
//! no sealing keys, and through the user's own servers where no other may see the client.

use lanternway_format::{Member, Testimony, Times, Timestamp, ToldTime};
use lanternway_net::http::{self, StatusCode};
use lanternway_net::time::Instant;
use lanternway_net::{Endpoint, wire};

use crate::{Client, annex::next_to_end};

impl Client {
    /// The median of most authorities' signed times, asked for directly or `through` a server.
    ///
    /// It is counted on from the question. So whoever holds an answer back can't make the time early.
    pub(super) async fn hear_testimonies(&self, through: Option<&Endpoint>) -> Option<Timestamp> {
        let (settings, trust) = (&self.0.settings, self.trust());
        let (committee, schedule) = (trust.committee(), self.schedule());
        // The proven time is what is in doubt, and the client goes back no further than its own clock.
        let live_in = schedule.period_at(settings.clock.machine_time());
        let ask = async |seat, member: &Member| {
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
                ToldTime::verify(reply.body(), &trust, seat, &nonce, live_in)?,
            ))
        };
        let (asked, mut times, mut open) = (Instant::now(), Times::new(committee), Vec::new());
        for (seat, member) in committee.seats().zip(committee.members()) {
            open.push(Box::pin(ask(seat, member)));
        }
        while times.agreed(schedule.skew()).is_none()
            && let Some(answer) = next_to_end(&mut open).await
        {
            if let Some((seat, told)) = answer {
                times.add(seat, told);
            }
        }
        Some(times.median()?.time + asked.elapsed())
    }
}
