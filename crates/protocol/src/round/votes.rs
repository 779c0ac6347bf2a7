//! Casting this authority's vote.

use lanternway_format::{Handover, KeyCertificate, Seat, SignedDescriptor, Standing};
use lanternway_merge::{Newcomer, Opinion, Settings, Vote, continues};

use super::{
    Round,
    parents::{is_on_older_parent, parent_of},
    tally::Wanted,
};
use crate::{
    Message, Signed, Step, Subject, Topic, Work,
    context::Context,
    effects::Effects,
    message::SignedVote,
    phase::Permit,
    records::{ENTERED, ROUND, VOTE},
    uploads::Holdings,
};

/// What a vote carries on behalf of the operators.
pub(crate) struct Carried {
    pub revocations: Vec<(Seat, KeyCertificate)>,
    pub next_handover: Option<Handover>,
}

impl Round {
    /// Whether we have yet to vote on our newest document. Votes are merged only with others on
    /// the same parent, so an authority that learns of a newer one votes again.
    pub fn needs_vote(&self, cx: &Context) -> bool {
        !self.is_published(cx)
            && self.progress.decided.is_none()
            && self
                .vote
                .as_ref()
                .is_none_or(|vote| is_on_older_parent(cx, &vote.signed))
    }

    /// Returns the vote, which is now to be sent to the peers.
    pub fn cast_vote(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        _: &Permit,
        held: &Holdings,
        carried: Carried,
    ) -> Option<&SignedVote> {
        let make = |effects: &mut Effects| self.make_vote(cx, effects, held, carried);
        let vote = effects.timed(self.period(), Work::Vote, make)?;
        // All three are durable before the vote leaves. After a reboot, which loses the journal,
        // the first keeps us out of this round. After a crash, the other two make us repeat this
        // very vote.
        effects.store(ENTERED, &self.period());
        effects.store(ROUND, &self.progress);
        effects.store(VOTE, &vote);
        self.resend = cx.after(cx.timing.resend);
        effects.send(cx.identity, Message::Vote(vote.clone()));
        effects.send_first();
        Some(self.vote.insert(vote))
    }

    /// Signs our vote again if we have since revoked the key that signed it. Peers that have heard so no
    /// longer count it, and we may be one of the last six.
    pub(super) fn renew_vote(&mut self, cx: &Context, effects: &mut Effects) {
        let signed = self.vote.as_ref().map(|vote| vote.signed);
        if let Some(Signed { claim, .. }) = signed.filter(|signed| cx.distrusts(signed))
            && let Some(renewed) = self.claim(cx, claim.topic, claim.subject)
            && let Some(vote) = self.vote.as_mut().filter(|_| !cx.distrusts(&renewed))
        {
            vote.signed = renewed;
            effects.broadcast(&cx.committee, Message::Claim(renewed));
        }
    }

    fn make_vote(
        &self,
        cx: &Context,
        effects: &mut Effects,
        held: &Holdings,
        carried: Carried,
    ) -> Option<SignedVote> {
        let (certificate, seat) = cx
            .signer(self.period())
            .map(|(signer, seat)| (signer.certificate, seat))?;
        let parent = cx.newest().cloned();
        let body = parent.as_ref().map(|parent| &**parent.body());
        let entries = body.map_or(&[][..], |body| &body.entries);
        let mut subjects: Vec<_> = entries
            .iter()
            .map(|entry| Subject {
                profile: &entry.profile,
                listed: Some(entry),
            })
            .collect();
        // This is where our stamps are honoured (promise 3): the vote names every upload that we
        // have stamped and that the parent doesn't show, whatever we think of the relay.
        let stamped = held.for_vote(cx, self.period());
        let mut uploads: Vec<_> = stamped.iter().map(SignedDescriptor::digest).collect();
        uploads.sort_unstable();
        let mut judged = Vec::new();
        for upload in &stamped {
            let profile = upload.profile();
            // A retirement leaves the entry as it is listed, and gives an unlisted key none.
            if profile.standing == Standing::Retired {
                continue;
            }
            // A relay that has moved is judged anew, as what we measured was at its old address.
            match body.and_then(|body| body.index_of(&profile.identity)) {
                Some(index) if continues(&entries[index].profile, profile) => {
                    subjects[index].profile = profile
                }
                index => {
                    let listed = index.map(|index| &entries[index]);
                    subjects.push(Subject { profile, listed });
                    judged.push(upload.digest());
                }
            }
        }
        let mut listed = effects.judge.opinions(&subjects, cx.now);
        listed.resize(subjects.len(), Opinion::default());
        let judged = judged.into_iter().zip(listed.split_off(entries.len()));
        let mut newcomers =
            Vec::from_iter(judged.map(|(upload, opinion)| Newcomer { upload, opinion }));
        newcomers.sort_unstable_by_key(|newcomer| newcomer.upload);
        let parent_epoch = body.map_or(0, |body| body.handovers.len());
        let random = effects
            .judge
            .draws()
            .then(|| cx.contribution(self.period()));
        let vote = Vote {
            certificate,
            handover: cx
                .trust
                .handovers()
                .get(parent_epoch)
                .filter(|next| next.epoch == self.epoch())
                .cloned(),
            next_handover: carried.next_handover,
            revocations: carried.revocations,
            uploads,
            listed,
            newcomers,
            settings: Settings {
                merge: cx.merge_versions.offer(
                    cx.network().id(),
                    &cx.committee,
                    self.period(),
                    body,
                ),
                void: lanternway_merge::void_to_name(cx.network(), body),
                random: random.flatten().unwrap_or_default(),
                // Peers would refuse the whole vote for settings that are too large.
                ..Some(effects.judge.settings())
                    .filter(Settings::fit)
                    .unwrap_or_default()
            }
            .allowed_on(body),
        };
        let (content, parent) = (
            vote.encode(entries),
            parent.as_ref().map(|parent| parent.id()),
        );
        let subject = SignedVote::subject(seat, self.period(), parent, &content);
        let signed = self.claim(
            cx,
            Topic::Vote {
                parent: cx.newest_period(),
            },
            subject,
        )?;
        Some(SignedVote {
            signed,
            parent,
            content: content.into(),
        })
    }

    /// The votes worth holding: those that are proposed, those that we have said we hold, and each
    /// authority's latest.
    pub(super) fn wanted_votes(&self, cx: &Context) -> Vec<Wanted> {
        let wanted = |vote: &Signed, leader| Wanted {
            signed: *vote,
            leader,
            has_heard_voter: self.claims.has_heard_voter(vote.seat()),
            is_parent_put_off: parent_of(vote).is_some_and(|it| !self.would_take(cx, it)),
        };
        let earlier = self
            .unmerged()
            .filter(|it| Some(*it) != self.proposal.as_ref());
        let proposed = self.proposal.iter().chain(earlier).flat_map(|proposal| {
            (proposal.votes.iter()).map(|vote| wanted(vote, Some(proposal.signed.seat())))
        });
        let own = self.usable.values().chain(self.claims.of(Step::Vote));
        proposed.chain(own.map(|vote| wanted(vote, None))).collect()
    }
}
