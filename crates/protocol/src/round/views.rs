//! Leaving a leader for the next: ask on a timeout, join when more ask than can lie, and enter
//! only on a quorum's requests.

use std::time::Duration;

use lanternway_format::{Digest, PublicKey, Purpose, Revoked};

use super::Round;
use crate::{
    Event, Message, Quorum,
    context::Context,
    message::{NewView, Request, ViewChange},
    offence::{Offence, require},
};

/// Three bad leaders and a good one.
const SHORT_VIEWS: u64 = 4;

/// How far a view's time doubles: enough for a starved machine, and little enough for three bad
/// leaders after a heal.
const LONG_VIEW: Duration = Duration::from_secs(5);

impl Round {
    /// Whether we have asked for a later view. Our request reports what we have prepared, so from
    /// then on we must not add to that.
    pub(super) fn is_leaving_view(&self) -> bool {
        self.requested_view() > self.said.view
    }

    fn requested_view(&self) -> u64 {
        self.said
            .request
            .as_ref()
            .map_or(0, |change| change.request.signed.claim.slot)
    }

    pub(super) fn time_view(&mut self, cx: &mut Context) {
        if self.votes_held_since.is_none() && self.usable_votes(cx).len() >= cx.committee.quorum() {
            self.votes_held_since = Some(cx.now.monotonic);
        }
        let view = self.said.view;
        if self.view_since.is_none() && (view > 0 || self.votes_held_since.is_some()) {
            self.view_since = Some(cx.now.monotonic);
            cx.emit(Event::View {
                period: self.period(),
                view: view as u32,
                leader: self.leader(cx, view),
            });
        }
        let timeout = timeout(cx.timing.view, view);
        if self
            .view_since
            .is_some_and(|since| cx.is_due(since + timeout))
        {
            self.request_view(cx, view + 1);
        }
    }

    pub(super) fn request_view(&mut self, cx: &mut Context, view: u64) {
        if view <= self.requested_view().max(self.said.view) || !self.has_voted() {
            return;
        }
        let prepared = self.said.prepared.as_ref().map(summary);
        if let Some(signed) = self.claim(cx, Purpose::ViewChange, view, Digest::of_value(&prepared))
        {
            let change = ViewChange {
                request: Request { signed, prepared },
                prepared: self.said.prepared.clone(),
            };
            self.said.request = Some(change.clone());
            self.say(cx, Message::ViewChange(change));
        }
    }

    pub(super) fn handle_view_change(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        change: ViewChange,
    ) -> Result<(), Offence> {
        let Request { signed, prepared } = change.request;
        self.check_request(&change.request)?;
        self.claims.record(cx, from, &signed)?;
        let known = self
            .requests
            .get(&signed.seat())
            .map_or(0, |known| known.request.signed.claim.slot);
        if signed.claim.slot > known.max(self.said.view) {
            self.check_prepared(cx, prepared, change.prepared.as_ref())?;
            self.requests.insert(signed.seat(), change);
        }
        Ok(())
    }

    pub(super) fn follow_views(&mut self, cx: &mut Context) {
        let view_of = |change: &ViewChange| change.request.signed.claim.slot;
        let mut views: Vec<u64> = self
            .requests
            .values()
            .map(view_of)
            .filter(|view| *view > self.said.view)
            .collect();
        views.sort_unstable_by(|a, b| b.cmp(a));
        if let Some(view) = views.get(cx.committee.liars()) {
            self.request_view(cx, *view);
        }
        if let Some(same) = views
            .chunk_by(|a, b| a == b)
            .find(|same| same.len() >= cx.committee.quorum())
        {
            let changes = || {
                self.requests
                    .values()
                    .filter(|change| view_of(change) == same[0])
            };
            let highest = changes().max_by_key(|change| change.request.prepared);
            let prepared = highest.and_then(|change| change.prepared.clone());
            self.enter_view(
                cx,
                NewView {
                    requests: changes().map(|change| change.request).collect(),
                    prepared,
                },
            );
        }
    }

    pub(super) fn enter_view(&mut self, cx: &mut Context, new_view: NewView) {
        self.said.view = new_view.view();
        self.said.new_view = Some(new_view.clone());
        (self.proposal, self.view_since) = (None, None);
        self.say(cx, Message::NewView(new_view));
    }

    pub(super) fn check_new_view(&self, cx: &Context, new_view: &NewView) -> Result<(), Offence> {
        for request in &new_view.requests {
            self.check_request(request)?;
            require(
                request.signed.claim.slot == new_view.view(),
                "its view certificate mixes views",
            )?;
        }
        let signed = new_view.requests.iter().map(|Request { signed, .. }| {
            (signed.claim.statement(cx.network()), &signed.endorsement)
        });
        cx.trust
            .check_quorum(self.epoch(), Revoked::ByNow, signed)?;
        let highest = new_view
            .requests
            .iter()
            .filter_map(|request| request.prepared)
            .max();
        self.check_prepared(cx, highest, new_view.prepared.as_ref())
    }

    fn check_request(&self, Request { signed, prepared }: &Request) -> Result<(), Offence> {
        let claim = &signed.claim;
        let fits = claim.purpose == Purpose::ViewChange
            && self.is_for(claim)
            && claim.subject == Digest::of_value(prepared)
            && prepared.is_none_or(|(view, _)| view < claim.slot);
        require(fits, "its request for a view is not what was signed")
    }

    fn check_prepared(
        &self,
        cx: &Context,
        reported: Option<(u64, Digest)>,
        certificate: Option<&Quorum>,
    ) -> Result<(), Offence> {
        require(
            certificate.map(summary) == reported,
            "it lacks the prepare certificate that it reports",
        )?;
        if let Some(certificate) =
            certificate.filter(|_| certificate != self.said.prepared.as_ref())
        {
            let fits =
                certificate.claim.purpose == Purpose::Prepare && self.is_for(&certificate.claim);
            require(fits, "its prepare certificate is of another kind or round")?;
            certificate.check(&cx.trust)?;
        }
        Ok(())
    }
}

impl NewView {
    /// The view that it begins.
    pub fn view(&self) -> u64 {
        self.requests
            .first()
            .map_or(0, |request| request.signed.claim.slot)
    }

    /// The document that the view's leader must propose again.
    pub fn locked(&self) -> Option<Digest> {
        self.prepared
            .as_ref()
            .map(|prepared| prepared.claim.subject)
    }
}

/// Later views get longer, in case the machines or the network are just slow.
fn timeout(first: Duration, view: u64) -> Duration {
    let doubled = first * (1 << (view.saturating_add(1).saturating_sub(SHORT_VIEWS)).min(8));
    let grown = first * (1 + view / (SHORT_VIEWS + 1)).min(4) as u32;
    doubled.min(LONG_VIEW).max(grown)
}

fn summary(prepared: &Quorum) -> (u64, Digest) {
    (prepared.claim.slot, prepared.claim.subject)
}
