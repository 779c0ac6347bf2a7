//! One try at the authorities, for a receipt that a current list vouches for.

use lanternway_format::{Document, Period, RelayCertificateError, SignedDescriptor, Trust, Word};
use lanternway_net::system_time;

use super::Agent;
use super::command::Sighting;
use crate::upload::upload_noting;
use crate::{
    Acknowledgement, NoReceipt, PATIENCE, UploadError, old_key, succession, upload, upload_order,
    vouching,
};

/// Why a try got no receipt.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(super) enum Failure {
    Authorities(#[from] NoReceipt),
    Key(#[from] RelayCertificateError),
}

type Outcome = Result<(SignedDescriptor, Acknowledgement), Failure>;

impl Agent {
    /// Tries every authority, and once more if they ask for a higher revision.
    pub(super) async fn upload(&mut self, newest: &impl Fn() -> Option<Document>) -> Outcome {
        let error = match self.try_for_settled(newest).await {
            Err(Failure::Authorities(error)) if !error.conflicts().is_empty() => error,
            outcome => return outcome,
        };
        // With three down, one conflict leaves no quorum. But it may be a liar's, so it is heeded ever less often,
        // because each revision takes one of the places that the key has until the next document.
        let conflicts = error.conflicts();
        let vouched = conflicts.get(self.trust.committee().liars()).copied();
        let round = self.trust.network().schedule().round_at(self.now());
        match vouched {
            Some(revision) => self.unseen = Some((revision, round.next())),
            None => self.doubtful_conflicts = self.doubtful_conflicts.saturating_add(1),
        }
        let is_heeded = vouched.is_some() || self.doubtful_conflicts.is_power_of_two();
        if !(is_heeded && self.pass(&conflicts, newest().as_ref())) {
            return Err(error.into());
        }
        self.revise();
        self.try_for_settled(newest).await
    }

    /// Tries for a receipt that no earlier command can outrank. No other is reported.
    async fn try_for_settled(&mut self, newest: &impl Fn() -> Option<Document>) -> Outcome {
        loop {
            let (signed, acknowledgement) = self.try_for_vouched(newest).await?;
            if self.settle(&signed) {
                return Ok((signed, acknowledgement));
            }
        }
    }

    /// Uploads a new onion key or address with what else stands, while the other changes must wait for room.
    /// Clients would go on using the old one meanwhile, and that change alone needs no room.
    pub(super) async fn upload_key_alone(&mut self, newest: &impl Fn() -> Option<Document>) {
        let Some(document) = newest().filter(|it| Some(it.period()) != self.key_alone_failed)
        else {
            return;
        };
        if self.may_lag_a_receipt(&document) {
            return;
        }
        let whole = self.wanted.clone();
        let alone = old_key::replaced_alone(document.body(), &whole, self.promised.as_ref());
        let Some(alone) = alone.filter(|_| self.stand_down_for(&document).is_none()) else {
            return;
        };
        self.want(alone);
        match self.try_for_settled(newest).await {
            Ok((_, Acknowledgement { listed_at, .. })) => tracing::info!(
                "the new onion key or address is listed from {listed_at}, and the other changes wait"
            ),
            // Each try takes a revision, and only a new document refills a budget.
            Err(_) => self.key_alone_failed = Some(document.period()),
        }
        self.want(whole);
    }

    /// Whether another host may have a receipt that withdraws what the document still shows.
    fn may_lag_a_receipt(&self, document: &Document) -> bool {
        let promised = self.promised.as_ref();
        let Some(known) = old_key::last_known(document.body(), &self.wanted.profile, promised)
        else {
            return false;
        };
        let is_ours = promised.is_some_and(|it| it.profile.revision >= known.revision);
        let cut = self.trust.network().schedule().cut(document.period());
        let predates_us = self.order.start.is_none_or(|it| cut < it.time);
        let is_unseen =
            |(revision, shown_by)| known.revision < revision && document.period() < shown_by;
        predates_us && !is_ours || self.unseen.is_some_and(is_unseen)
    }

    /// Tries every authority for a receipt that a current list vouches for. No other is noted.
    async fn try_for_vouched(&mut self, newest: &impl Fn() -> Option<Document>) -> Outcome {
        let signed = self.descriptor_to_send().await?;
        // A liar's receipt may fail only by the confirmed list, so others get their turn.
        let mut failures = Vec::new();
        while failures.len() <= self.trust.committee().liars() {
            let acknowledgement = match self.try_each_committee(&signed, &failures).await {
                Ok(acknowledgement) => acknowledgement,
                Err(error) => {
                    failures.extend(error.failures);
                    break;
                }
            };
            if let Err(error) = self.vouch_for(&signed, &acknowledgement, newest).await {
                (self.note_failure)(&acknowledgement.authority, &error);
                failures.push((acknowledgement.authority, error));
                continue;
            }
            self.margin.end_by_receipt();
            let sighting = Sighting {
                period: acknowledgement.listed_from,
                height: acknowledgement.receipt.batch.height,
                revision: None,
            };
            self.remember(|it| {
                let kept = it.sighting.get_or_insert(sighting);
                // A repeat gets a receipt without the time being told. From now on, that receipt dates farewells.
                kept.revision.take_if(|_| it.acknowledged.is_none());
            });
            let coverage = self.coverage(acknowledgement.listed_from);
            self.first_coverage.get_or_insert(coverage);
            self.promised = Some(signed.descriptor().clone());
            if let Some(note) = self.note_receipt.clone() {
                let (signed, given) = (signed.clone(), acknowledgement.clone());
                self.scribe.write(move || note(&signed, &given)).await;
            }
            return Ok((signed, acknowledgement));
        }
        Err(NoReceipt { failures }.into())
    }

    /// Checks a receipt again, by a list that the authorities confirm.
    async fn vouch_for(
        &mut self,
        signed: &SignedDescriptor,
        Acknowledgement {
            authority, receipt, ..
        }: &Acknowledgement,
        newest: &impl Fn() -> Option<Document>,
    ) -> Result<Period, UploadError> {
        let committee = self.trust.committee().clone();
        let origin = (committee.members().iter().find(|it| it.name == *authority))
            .expect("only members are asked");
        let learn_from_owner = |trust: &mut Trust| {
            let owners = self.owners_trust.as_ref().map(|get| get());
            if let Some(owners) = owners.filter(|it| it.newest_period() > trust.newest_period()) {
                *trust = owners;
            }
            if let Some(document) = newest() {
                trust.learn_at(&document, system_time());
            }
        };
        let transport = &*self.transport;
        match vouching::catch_up(
            transport,
            &mut self.trust,
            receipt,
            origin,
            learn_from_owner,
        )
        .await
        {
            true => upload::check(&self.trust, receipt, signed),
            false => Err(UploadError::Unchecked),
        }
    }

    /// Tries every authority that has not `failed`, and once more if their receipts are from a committee that
    /// is new to us.
    async fn try_each_committee(
        &mut self,
        signed: &SignedDescriptor,
        failed: &[(Word, UploadError)],
    ) -> Result<Acknowledgement, NoReceipt> {
        match self.try_each_authority(signed, failed).await {
            Err(error) if succession::learn(&*self.transport, &mut self.trust, &error).await => {
                self.try_each_authority(signed, failed).await
            }
            outcome => outcome,
        }
    }

    async fn try_each_authority(
        &self,
        signed: &SignedDescriptor,
        failed: &[(Word, UploadError)],
    ) -> Result<Acknowledgement, NoReceipt> {
        let mut authorities = upload_order(&self.trust, &self.wanted.profile);
        authorities.retain(|authority| failed.iter().all(|(name, _)| *name != authority.name));
        let first_choice = (self.first_choice)();
        let is_preferred = |it: &Word| Some(it) == first_choice.as_ref();
        authorities.sort_by_key(|it| (self.unreached.contains(&it.name), !is_preferred(&it.name)));
        upload_noting(
            &self.own_transport(),
            &self.trust,
            &authorities,
            signed,
            PATIENCE,
            &*self.note_failure,
        )
        .await
    }
}
