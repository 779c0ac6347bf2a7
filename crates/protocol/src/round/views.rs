//! Leaving a leader for the next: ask on a timeout, join when more ask than can lie, and enter
//! only on a quorum's requests.
//!
//! Each seat's latest request replaces its earlier one, so six can be divided between views. Two rules
//! bring them together: nobody skips a view to join a few, and whoever waits in vain asks again.

use std::time::Duration;

use lanternway_format::{Digest, PublicKey, Revoked};

use super::Round;
use crate::{
    Checked, Event, Message, Quorum, Step, Timing, Topic, View,
    context::Context,
    effects::Effects,
    message::{NewView, Request, ViewChange},
    offence::{Offence, require},
    records::ROUND,
};

/// Views that are no longer than the first. With six honest authorities connected, at most three
/// leaders in a row are bad, and the fourth must still finish by the deadline (promise 2).
const SHORT_VIEWS: u64 = 4;

/// Later views double up to this length. It lets a starved machine finish, and still leaves time
/// for three bad leaders when a partition heals late in the round.
const LONG_VIEW: Duration = Duration::from_secs(5);

/// On the links that the bound assumes, not even the longest honest vote queues for so many graces.
const THIN_LINK_GRACES: u32 = 3;

impl Round {
    /// Whether we have asked for a later view. The request told the next leader what we had
    /// prepared. To keep that true, we neither prepare nor commit in this view any more.
    pub(super) fn is_leaving_view(&self) -> bool {
        self.requested_view() > self.progress.view
    }

    /// For how long we have asked in vain for a later view, or waited to publish what is decided.
    pub fn stalled_for(&self, cx: &Context) -> Duration {
        (self.leaving_since).map_or(Duration::ZERO, |since| cx.now.monotonic - since)
    }

    /// Whether we have had to forget the requests on which we entered our view.
    pub(super) fn lacks_new_view(&self) -> bool {
        self.progress.view > View::FIRST && self.progress.new_view.is_none()
    }

    /// Whether six requests for this view would be news.
    pub(super) fn awaits_new_view(&self, view: View) -> bool {
        view > self.progress.view || view == self.progress.view && self.lacks_new_view()
    }

    pub(super) fn requested_view(&self) -> View {
        self.progress
            .request
            .as_ref()
            .map_or(View::FIRST, |change| change.request.signed.claim.view())
    }

    pub(super) fn time_view(&mut self, cx: &Context, effects: &mut Effects) {
        if self.votes_held_since.is_none() && self.usable.len() >= cx.committee.quorum() {
            self.votes_held_since = Some(cx.now.monotonic);
        }
        let view = self.progress.view;
        // The first leader can't propose without six votes, so its time starts only when we hold
        // six.
        if self.view_since.is_none() && (view > View::FIRST || self.has_votes_for_a_leader(cx)) {
            self.view_since = Some(cx.now.monotonic);
            effects.emit(Event::View {
                period: self.period(),
                view,
                leader: self.leader(cx, view),
            });
        }
        // On links too thin for the bound on a round, a proposal alone takes most of a view, and leaving it costs more.
        self.needs_thin_link |= cx.needs_thin_link;
        self.has_thin_links |=
            cx.needs_thin_link || cx.link_wait > cx.timing.grace * THIN_LINK_GRACES;
        let has_voted = self.claims.has_heard_voter(self.leader(cx, view));
        // The prepares and commits of a good proposal must cross those links too. No liar can make a quorum need one.
        let views = 1 + u32::from(self.needs_thin_link && self.has_prepared());
        let more = cx.timing.view * views * u32::from(self.has_thin_links && has_voted);
        let mut end = (self.view_since).map(|since| since + timeout(&cx.timing, view));
        let prolonged = end.map(|end| end + more);
        // Two of our six votes may be the liars', and they may have slowed the honest ones on their way to
        // others. So a first leader that we have heard from has time for those to arrive.
        if view == View::FIRST && has_voted {
            let earliest = cx.network().schedule().cut(self.period()) + 2 * cx.timing.view;
            end = end.map(|end| end.max(cx.after(earliest.since(cx.now.wall))));
        }
        self.view_ends = end;
        let ends = end.max(prolonged).into_iter().chain(self.awaited_until(cx));
        if ends
            .min()
            .is_some_and(|end| self.runs_out(cx, effects, end))
        {
            self.request_view(cx, effects, view.next());
        }
    }

    pub(super) fn request_view(&mut self, cx: &Context, effects: &mut Effects, view: View) {
        // A request for our own view must report what we had prepared before it.
        let has_acted =
            (self.progress.prepared.as_ref()).is_some_and(|prepared| prepared.claim.view() >= view);
        if view <= self.requested_view()
            || !self.awaits_new_view(view)
            || has_acted
            || !self.has_voted()
        {
            return;
        }
        let prepared = self.progress.prepared.as_ref().map(summary);
        if let Some(signed) = self.claim(cx, Topic::ViewChange(view), Digest::of_value(&prepared)) {
            let change = ViewChange {
                request: Request { signed, prepared },
                prepared: self.progress.prepared.clone(),
            };
            self.progress.request = Some(change.clone());
            self.leaving_since.get_or_insert(cx.now.monotonic);
            self.say(cx, effects, Message::ViewChange(change));
        }
    }

    pub(super) fn handle_view_change(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        change: ViewChange,
    ) -> Result<(), Offence> {
        let Request { signed, prepared } = change.request;
        self.check_request(&change.request)?;
        self.claims.record(cx, effects, from, &signed)?;
        let known = self
            .requests
            .get(&signed.seat())
            .map_or(View::FIRST, |known| known.request.signed.claim.view());
        if signed.claim.view() > known && self.awaits_new_view(signed.claim.view()) {
            // Without the proof, a liar could report any document as prepared, and the next leader
            // would have to propose it.
            self.check_prepared(cx, prepared, change.prepared.as_ref())?;
            self.requests
                .insert(signed.seat(), Checked::without_checking(change));
        }
        Ok(())
    }

    pub(super) fn follow_views(&mut self, cx: &Context, effects: &mut Effects) {
        let view_of = |change: &Checked<ViewChange>| change.request.signed.claim.view();
        let mut views: Vec<View> = self
            .requests
            .values()
            .map(view_of)
            .filter(|view| self.awaits_new_view(*view))
            .collect();
        views.sort_unstable_by(|a, b| b.cmp(a));
        let asked_by = |least| (views.chunk_by(|a, b| a == b)).find(|same| same.len() >= least);
        // If three ask for a later view, one of them is honest, and we join them: they have stopped
        // acting in this one. Two liars alone move nobody.
        if let Some(&third) = views.get(cx.committee.liars()) {
            // That one may be cut off, and a request that skipped a view could leave both views without
            // six. So we ask only for the next, unless our request is the last that a view lacks.
            let joined = asked_by(cx.enough_peers()).map(|same| same[0]);
            let next = self.progress.view.next().min(third);
            self.request_view(cx, effects, joined.unwrap_or(next));
            if asked_by(cx.committee.quorum()).is_none()
                && self.has_waited_in_vain(cx, effects, &views)
            {
                self.request_view(cx, effects, self.requested_view().next().max(third));
            }
        }
        if let Some(same) = asked_by(cx.committee.quorum()) {
            let changes = || {
                self.requests
                    .values()
                    .filter(|change| view_of(change) == same[0])
            };
            // If a document was decided, four honest authorities committed to it, and any six
            // requests include one of them. Every later view repeated that document. So it is the
            // one that was prepared in the highest view reported.
            let highest = changes().max_by_key(|change| change.request.prepared);
            let prepared = highest.and_then(|change| change.prepared.clone());
            let requests = changes().map(|change| change.request).collect();
            self.enter_view(
                cx,
                effects,
                Checked::without_checking(NewView { requests, prepared }),
            );
        }
    }

    /// Whether six have long asked for the view that we want or for later ones, and none has begun.
    /// Fewer than six start no timer, so views can't run away in a partition.
    fn has_waited_in_vain(&mut self, cx: &Context, effects: &mut Effects, asked: &[View]) -> bool {
        let view = self.requested_view();
        let gone_on = asked.iter().filter(|other| **other >= view).count();
        let is_stalled = self.is_leaving_view() && gone_on >= cx.committee.quorum();
        self.stalled
            .take_if(|(other, _)| *other != view || !is_stalled);
        // The first view's time is over a skew, in which slow clocks reach the cut and join.
        let wait = timeout(&cx.timing, view).max(cx.timing.view);
        is_stalled && effects.wait_until(self.stalled.get_or_insert((view, cx.after(wait))).1)
    }

    pub(super) fn enter_view(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        new_view: Checked<NewView>,
    ) {
        let new_view = new_view.into_inner();
        if new_view.view() > self.progress.view {
            (self.proposal, self.view_since, self.leaving_since) = (None, None, None);
            self.trials.clear();
            self.awaited_since = None;
        }
        self.progress.view = new_view.view();
        self.progress.new_view = Some(new_view);
        effects.store(ROUND, &self.progress);
        self.pass_on_view(cx, effects);
    }

    pub(super) fn pass_on_view(&self, cx: &Context, effects: &mut Effects) {
        let mut peers = cx.peers();
        peers.retain(|peer| self.may_lack_new_view(cx, peer));
        self.send_view(cx, effects, &peers);
    }

    /// Sends the six requests on which we entered our view, while the round is open.
    pub fn send_view(&self, cx: &Context, effects: &mut Effects, receivers: &[PublicKey]) {
        let is_open = !self.is_decided() && !self.is_published(cx);
        if let Some(new_view) = self.progress.new_view.as_ref().filter(|_| is_open) {
            effects.send_to(receivers, Message::NewView(new_view.clone()));
        }
    }

    /// Whether to pass the six requests on to this peer, since liars may have sent theirs to us alone.
    ///
    /// Nine such copies each way take a thin link for most of a view. A peer gets the honest requests as we did, and the
    /// proposal brings all six. So only the leader gets them at once, and passes them to those who haven't asked. Others
    /// do that when they next repeat themselves, and tell everyone if the view drags on.
    fn may_lack_new_view(&self, cx: &Context, peer: &PublicKey) -> bool {
        let (Some(seat), view) = (cx.committee.seat_of(peer), self.progress.view) else {
            return false;
        };
        let (request, leader) = (
            self.claims.get(Step::ViewChange, seat),
            self.leader(cx, view),
        );
        let drags_on = |since| cx.now.monotonic >= since + cx.timing.view;
        request.is_none_or(|it| it.claim.view() < view)
            && (cx.seat() == Some(leader) || self.view_since.is_some())
            || seat == leader && self.proposal.is_none()
            || self.view_since.is_some_and(drags_on)
    }

    pub(super) fn check_new_view(
        &self,
        cx: &Context,
        new_view: NewView,
    ) -> Result<Checked<NewView>, Offence> {
        for request in &new_view.requests {
            self.check_request(request)?;
            require(
                request.signed.claim.view() == new_view.view(),
                Offence::MixedViews(new_view.view(), request.signed.claim.view()),
            )?;
        }
        let signed = new_view.requests.iter().map(|Request { signed, .. }| {
            (signed.claim.statement(cx.network()), &signed.endorsement)
        });
        // The peer that gathered these may not have seen our newest document. So only a revocation
        // in a final document counts against them.
        cx.trust
            .check_quorum(self.epoch(), Revoked::ForGood, signed)?;
        // Each request signs what it reports, so a leader can't hide the highest.
        let highest = new_view
            .requests
            .iter()
            .filter_map(|request| request.prepared)
            .max();
        self.check_prepared(cx, highest, new_view.prepared.as_ref())?;
        Ok(Checked::without_checking(new_view))
    }

    fn check_request(&self, Request { signed, prepared }: &Request) -> Result<(), Offence> {
        let claim = &signed.claim;
        let fits = matches!(claim.topic, Topic::ViewChange(_))
            && self.is_for(claim)
            && claim.subject == Digest::of_value(prepared)
            && prepared.is_none_or(|(view, _)| view < claim.view());
        require(fits, Offence::RequestNotAsSigned(signed.seat()))
    }

    fn check_prepared(
        &self,
        cx: &Context,
        reported: Option<(View, Digest)>,
        certificate: Option<&Quorum>,
    ) -> Result<(), Offence> {
        require(
            certificate.map(summary) == reported,
            Offence::PrepareCertificateMissing,
        )?;
        if let Some(certificate) =
            certificate.filter(|_| certificate != self.progress.prepared.as_ref())
        {
            let fits = matches!(certificate.claim.topic, Topic::Prepare(_))
                && self.is_for(&certificate.claim);
            require(fits, Offence::NotAPrepareCertificate)?;
            certificate.clone().check(&cx.trust)?;
        }
        Ok(())
    }
}

impl NewView {
    /// The view that it begins.
    pub fn view(&self) -> View {
        self.requests
            .first()
            .map_or(View::FIRST, |request| request.signed.claim.view())
    }

    /// The document that the view's leader must propose again.
    pub fn locked(&self) -> Option<Digest> {
        self.prepared
            .as_ref()
            .map(|prepared| prepared.claim.subject)
    }
}

/// Only the first leader waits a grace for votes, so the next three have that much less. Later views
/// get longer, in case the machines or the network are just slow.
fn timeout(timing: &Timing, View(view): View) -> Duration {
    let first = timing.view;
    if (1..SHORT_VIEWS).contains(&view) {
        return first - timing.grace;
    }
    let doubled = first * (1 << (view.saturating_add(1).saturating_sub(SHORT_VIEWS)).min(8));
    let grown = first * (1 + view / (SHORT_VIEWS + 1)).min(4) as u32;
    doubled.min(LONG_VIEW).max(grown)
}

fn summary(prepared: &Quorum) -> (View, Digest) {
    (prepared.claim.view(), prepared.claim.subject)
}
