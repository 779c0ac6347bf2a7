//! The relays' commands, and what promise 3 owes them.

use std::collections::BTreeMap;

use lanternway_agents::{Relay, last_entry};
use lanternway_format::{
    Document, Period, Profile, PublicKey, SignedDescriptor, Standing, Timestamp, revision,
};

use crate::check::{Fault, Faults, Record, describe};

/// The first merge version that remembers a dropped counter.
const REMEMBERS_DROPS: u32 = 7;

#[derive(Default)]
pub struct Uploads {
    pub relays: BTreeMap<PublicKey, Relay>,
    /// By ticket.
    pub posted: BTreeMap<u64, SignedDescriptor>,
    /// Each with the period from which it is owed.
    pub receipts: Vec<(SignedDescriptor, Period)>,
}

impl Uploads {
    pub fn acknowledge(&mut self, ticket: u64, from: Period, now: Timestamp) {
        let upload = &self.posted[&ticket];
        let relay = self.relays.get_mut(&upload.profile().identity).unwrap();
        relay.acknowledge(upload.digest(), now);
        self.receipts.push((upload.clone(), from));
    }
}

impl Record {
    /// What a document does wrong. If it `is_last`, the network is well again, and what it lacks is lost.
    pub fn judge_uploads(&self, document: &Document, is_last: bool) -> Faults {
        let (body, mut faults) = (document.body(), Faults::new());
        let chain = || self.chain(document).map(|it| &**it.body());
        let may_forget = |it: &Profile| {
            revision::time_of(it.revision).is_none()
                && chain().any(|it| it.merge_version < REMEMBERS_DROPS)
        };
        let owed = (self.uploads.receipts.iter()).filter(|(_, from)| *from <= body.period);
        for (upload, from) in owed {
            let (own, identity) = (upload.profile(), &upload.profile().identity);
            let relay = &self.uploads.relays[identity];
            // Its promise has ended if the list has dropped it, and then forgotten that.
            let mut drops = (chain().zip(chain().skip(1))).filter_map(|(it, parent)| {
                parent
                    .entry(identity)
                    .filter(|_| it.entry(identity).is_none())
            });
            if may_forget(own)
                && drops.any(|it| relay.is_honoured(own, &it.profile))
                && own.standing != Standing::Retired
            {
                continue;
            }
            let listed = last_entry(chain(), identity).map(|it| &it.profile);
            let listed = listed.filter(|_| own.standing != Standing::Retired);
            let fault = match listed {
                _ if body.retired.contains_key(&identity.id()) => continue,
                Some(it) if relay.is_honoured(own, it) => continue,
                Some(it) if it.revision >= own.revision => Fault::Displaced,
                _ if is_last => Fault::Lost,
                _ => Fault::Receipt,
            };
            let text = format!(
                "{} {} is promised from {from}, and {:?} is in {}",
                own.nickname,
                own.revision,
                listed.map(|it| it.revision),
                describe(document)
            );
            faults.entry(fault).or_insert(text);
        }
        for (identity, relay) in &self.uploads.relays {
            let was_listed = chain()
                .nth(1)
                .is_some_and(|it| it.entry(identity).is_some());
            let entry = body.entry(identity).filter(|_| !was_listed);
            let Some((entry, dropped)) = entry.zip(last_entry(chain().skip(1), identity)) else {
                continue;
            };
            let (own, dropped) = (&entry.profile, &dropped.profile);
            if relay.is_revived(dropped, own) && !may_forget(own) {
                let (name, revisions) = (&own.nickname, [own.revision, dropped.revision]);
                let text = format!("{name} {revisions:?} in {}", describe(document));
                faults.entry(Fault::Revived).or_insert(text);
            }
        }
        faults
    }
}
