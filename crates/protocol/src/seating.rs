//! Which committee acts in a period.
//!
//! Six of the old nine and six of the new nine share only two authorities, who may both lie. So
//! the new committee acts only once a quorum of the old one has *released* the period: pledged,
//! beside its keys, never to act in the old committee from then on.

use std::{collections::BTreeMap, sync::Arc};

use lanternway_format::{
    Committee, Document, Handover, HandoverError, Period, PublicKey, Revoked, Seat, Trust,
};
use serde::{Deserialize, Serialize};

use crate::{
    Action, Claim, Event, Message, Signed, Stored,
    context::Context,
    offence::{Offence, require},
    records::{self, PLEDGE, StartError},
};

/// How long before a cut a pledge for that round is made, so that it reaches every member in time.
const NOTICE_SKEWS: u32 = 3;

pub(crate) struct Seating {
    /// What documents alone have shown.
    learned: Trust,
    /// Approved hand-overs, by epoch, whether or not a document shows them yet.
    known: BTreeMap<u32, Handover>,
    /// The period from which we don't act in any epoch below the key.
    pledges: BTreeMap<u32, Period>,
    /// For the pending hand-over.
    releases: BTreeMap<Seat, Signed>,
}

#[derive(Serialize, Deserialize)]
struct Pledge {
    handover: Handover,
    from: Period,
}

impl Seating {
    pub fn restore(cx: &mut Context, stored: &Stored) -> Result<Self, StartError> {
        let mut seating = Self {
            learned: cx.trust.clone(),
            known: BTreeMap::new(),
            pledges: BTreeMap::new(),
            releases: BTreeMap::new(),
        };
        for (_, Pledge { handover, from }) in records::read_all(stored, PLEDGE)? {
            seating.pledges.insert(handover.epoch, from);
            seating.known.insert(handover.epoch, handover);
        }
        seating.refresh(cx);
        Ok(seating)
    }

    /// What documents are checked against. It doesn't retire a committee that still acts.
    pub fn learned(&self) -> &Trust {
        &self.learned
    }

    pub fn learn(&mut self, cx: &mut Context, document: &Document) {
        let before = self.epoch();
        self.learned.learn(document);
        if self.epoch() != before {
            self.releases.clear();
        }
        self.refresh(cx);
        // Peers refuse a release whose key is now revoked. Its signer makes another.
        self.releases
            .retain(|_, release| release.check(&cx.trust, Revoked::ByNow).is_ok());
    }

    pub fn install(&mut self, cx: &mut Context, handover: Handover) -> Result<(), HandoverError> {
        let is_new = handover.epoch > cx.trust.committee().epoch();
        cx.trust.extended(std::slice::from_ref(&handover))?;
        if is_new {
            self.known.insert(handover.epoch, handover);
            self.refresh(cx);
        }
        Ok(())
    }

    pub fn handle_handover(
        &mut self,
        cx: &mut Context,
        handover: Handover,
        releases: Vec<Signed>,
    ) -> Result<(), Offence> {
        if handover.epoch != self.epoch() + 1 {
            return Ok(());
        }
        let claim = self.release_claim(&handover, handover.from);
        self.install(cx, handover)?;
        require(
            releases.len() <= Committee::MAX_MEMBERS,
            Offence::TooManyReleases(releases.len()),
        )?;
        for release in releases {
            require(
                release.claim
                    == Claim {
                        period: release.claim.period,
                        ..claim
                    },
                Offence::ReleaseOfOtherHandover(release.seat()),
            )?;
            if self
                .releases
                .get(&release.seat())
                .is_none_or(|known| release.claim.period < known.claim.period)
            {
                release.check(&cx.trust, Revoked::ByNow)?;
                self.releases.insert(release.seat(), release);
            }
        }
        Ok(())
    }

    /// Pledges and releases the pending hand-over. `unused` is the first round that this
    /// authority can't have taken part in.
    pub fn tick(&mut self, cx: &mut Context, unused: Period) {
        let Some(handover) = self.pending(cx).cloned() else {
            return;
        };
        let seat = self.learned.committee().seat_of(&cx.identity);
        let pledged = self.pledges.get(&handover.epoch).copied();
        let from = self.period_to_pledge(cx, handover.from.max(unused), pledged);
        if pledged != Some(from) {
            self.pledges.insert(handover.epoch, from);
            let pledge = Pledge {
                from,
                handover: handover.clone(),
            };
            cx.store(PLEDGE.0, format!("{}{}", PLEDGE.1, handover.epoch), &pledge);
            cx.emit(Event::Handover {
                handover: pledge.handover,
                from,
            });
        }
        let is_unsaid = |seat: &Seat| {
            self.releases
                .get(seat)
                .is_none_or(|said| said.claim.period > from)
        };
        if let Some(seat) = seat.filter(is_unsaid)
            && let Some((signer, _)) = cx.signer(from)
        {
            self.releases.insert(
                seat,
                self.release_claim(&handover, from)
                    .sign(cx.network(), signer, seat),
            );
            self.spread(cx, None);
        }
    }

    /// Members that pledge different periods may leave neither committee a quorum in between. So
    /// none pledges a round that is about to open, and each follows any earlier pledge that it can.
    fn period_to_pledge(&self, cx: &Context, earliest: Period, pledged: Option<Period>) -> Period {
        let schedule = cx.network().schedule();
        let with_notice = schedule
            .round_at(cx.now.wall + NOTICE_SKEWS * schedule.skew())
            .next();
        let own = pledged.unwrap_or(with_notice.clamp(earliest, earliest.next()));
        let others = self.releases.values().map(|release| release.claim.period);
        others
            .filter(|period| *period >= earliest)
            .fold(own, Period::min)
    }

    /// Tells one peer, or all, of the pending hand-over.
    pub fn spread(&self, cx: &mut Context, peer: Option<PublicKey>) {
        if let Some(handover) = self.pending(cx).cloned() {
            let old = self
                .learned
                .committee()
                .members()
                .iter()
                .map(|member| member.identity);
            let mut peers: Vec<_> = old
                .chain([handover.member.identity])
                .filter(|other| *other != cx.identity)
                .collect();
            peers.retain(|other| peer.is_none_or(|peer| peer == *other));
            cx.send_to(
                &peers,
                Message::Handover {
                    handover,
                    releases: self.releases.values().copied().collect(),
                },
            );
        }
    }

    /// The committee for a round, as far as we can tell.
    pub fn committee(&self, cx: &Context, period: Period) -> Arc<Committee> {
        let released = self
            .releases
            .values()
            .filter(|release| release.claim.period <= period)
            .count();
        let next = cx.trust.committee_at(self.epoch() + 1);
        let next = next.filter(|next| next.from() <= period && released >= next.quorum());
        next.unwrap_or(self.learned.committee()).clone()
    }

    /// Whether our pledges let us act in this epoch in this period.
    pub fn allows(&self, epoch: u32, period: Period) -> bool {
        self.pledges
            .range(epoch + 1..)
            .all(|(_, from)| period < *from)
    }

    fn epoch(&self) -> u32 {
        self.learned.committee().epoch()
    }

    fn pending<'a>(&self, cx: &'a Context) -> Option<&'a Handover> {
        cx.trust.handovers().get(self.epoch() as usize)
    }

    fn release_claim(&self, handover: &Handover, period: Period) -> Claim {
        Claim {
            topic: crate::Topic::Release,
            epoch: self.epoch(),
            period,

            subject: handover.digest(),
        }
    }

    fn refresh(&mut self, cx: &mut Context) {
        let mut trust = self.learned.clone();
        for handover in self
            .known
            .range(self.epoch() + 1..)
            .map(|(_, handover)| handover)
        {
            match trust.extended(std::slice::from_ref(handover)) {
                Ok(extended) => trust = extended,
                Err(_) => break,
            }
        }
        cx.trust = trust.clone();
        cx.actions.push_back(Action::Peers {
            trust,
            epoch: self.epoch(),
        });
    }
}
