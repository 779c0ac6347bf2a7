//! What two signed lists of one period prove, and against whom.

use std::fmt;

use anyhow::{Context, ensure};
use lanternway_format::{
    Digest, KeyCertificate, LeanDocument, Network, Period, PublicKey, Trust, UnverifiedLean,
};
use lanternway_net::system_time;
use serde::Serialize;

use super::table::joined;

/// Two lists that a quorum each signed for one period.
#[derive(Serialize)]
pub struct Split {
    period: Period,
    pub digests: [Digest; 2],
    /// The names of those that signed both.
    signers: Vec<String>,
    /// Their identity keys, in the same order.
    identities: Vec<PublicKey>,
    /// Those whose keys signed both, but who had revoked one of those keys. A thief may have used it.
    revoked: Vec<String>,
    /// Those of the `signers` for whom one of those keys has expired or been revoked since. A signature doesn't show
    /// when it was made, so whoever has got that key may have made it.
    doubtful: Vec<String>,
    /// The period of the later list that was read for revocations. Without one, `doubtful` may lack some.
    revocations_as_of: Option<Period>,
    /// The two keys of each of the `signers`.
    #[serde(skip)]
    keys: Vec<[KeyCertificate; 2]>,
}

impl Split {
    /// Checks a list's signatures. Voiding its period undoes the list, and not the proof.
    pub fn verify(network: &Network, list: UnverifiedLean) -> anyhow::Result<LeanDocument> {
        Ok(Trust::new(Self::unvoided(network)?).verify(list)?)
    }

    /// The network as it would be if no period were void.
    pub fn unvoided(network: &Network) -> anyhow::Result<Network> {
        let mut file = network.file().clone();
        file.void.clear();
        Ok(Network::new(file)?)
    }

    /// Fails unless the lists are twins.
    pub fn of(network: &Network, lists: [&LeanDocument; 2]) -> anyhow::Result<Self> {
        let ([period, other], digests) = (lists.map(|it| it.period()), lists.map(|it| it.digest()));
        ensure!(
            period == other,
            "this is no split: the lists are for periods {period} and {other}"
        );
        ensure!(
            digests[0] != digests[1],
            "this is no split: both are the same list of period {period}"
        );
        let mut split = Self {
            period,
            digests,
            signers: Vec::new(),
            identities: Vec::new(),
            revoked: Vec::new(),
            doubtful: Vec::new(),
            revocations_as_of: None,
            keys: Vec::new(),
        };
        // Seats and names can change hands between the two, and signing keys can be renewed. Identities can't.
        let second = keys_that_signed(network, lists[1])?;
        for (identity, key) in keys_that_signed(network, lists[0])? {
            let Some((_, other_key)) = second.iter().find(|(other, _)| *other == identity) else {
                continue;
            };
            let (name, keys) = (name(network, lists, identity), [key, *other_key]);
            if key.serial.min(other_key.serial) < revoked_below(identity, lists, keys) {
                split.revoked.push(name);
            } else {
                split.signers.push(name);
                split.identities.push(identity);
                split.keys.push(keys);
            }
        }
        split.doubt(&Trust::new(network.clone()));
        Ok(split)
    }

    /// Finds the keys that have expired, or that `trust` knows to be revoked.
    pub fn doubt(&mut self, trust: &Trust) {
        let now = system_time().as_secs();
        let each = self.signers.iter().zip(&self.identities).zip(&self.keys);
        let lapsed = each.filter(|((_, identity), keys)| {
            (keys.iter()).any(|key| key.until <= now || key.serial < trust.revoked_below(identity))
        });
        self.doubtful = lapsed.map(|((name, _), _)| name.clone()).collect();
        self.revocations_as_of = Some(trust.newest_period()).filter(|it| *it > self.period);
    }
}

fn keys_that_signed(
    network: &Network,
    list: &LeanDocument,
) -> anyhow::Result<Vec<(PublicKey, KeyCertificate)>> {
    let trust = Trust::new(network.clone()).extended_as_recorded(&list.body().handovers)?;
    let keys = list.signatures().iter().map(|signature| {
        let member = trust.committee().member(signature.seat);
        Ok((
            member.context("no such seat")?.identity,
            signature.certificate,
        ))
    });
    keys.collect()
}

/// A false list can say anything, so its `key` lines count only up to a serial that the identity has certified.
fn revoked_below(identity: PublicKey, lists: [&LeanDocument; 2], used: [KeyCertificate; 2]) -> u32 {
    let records = lists.iter().flat_map(|list| &list.body().keys);
    let own = records.filter(|record| record.certificate.is_from(&identity));
    let recorded = own.map(|record| record.revoked_below.min(record.certificate.serial));
    (recorded.chain(used.map(|key| key.revokes()))).fold(0, u32::max)
}

/// A false hand-over could give a liar an honest member's name. So only hand-overs that both lists record name
/// anybody, and one that passes a name to another identity is pointed out.
fn name(network: &Network, lists: [&LeanDocument; 2], identity: PublicKey) -> String {
    let [one, other] = lists.map(|list| &list.body().handovers);
    let shared = (one.iter().zip(other)).take_while(|(one, other)| one.digest() == other.digest());
    let founders = network.founders().members().iter().map(|it| (it, None));
    let members =
        Vec::from_iter(founders.chain(shared.map(|(it, _)| (&it.member, Some(it.epoch)))));
    let Some((member, epoch)) = members.iter().rfind(|(it, _)| it.identity == identity) else {
        return identity.to_string();
    };
    let first_holder = members.iter().find(|(it, _)| it.name == member.name);
    match epoch.filter(|_| first_holder.is_some_and(|(it, _)| it.identity != identity)) {
        Some(epoch) => format!("{} of hand-over {epoch}", member.name),
        None => member.name.to_string(),
    }
}

impl fmt::Display for Split {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "two lists were signed for period {}", self.period)?;
        let sure = Vec::from_iter(self.signers.iter().filter(|it| !self.doubtful.contains(it)));
        if !sure.is_empty() {
            write!(f, "; {} signed both", joined(sure))?;
        }
        if !self.doubtful.is_empty() {
            let names = joined(&self.doubtful);
            write!(
                f,
                "; keys of {names} were used that have since expired or been revoked, perhaps later and by a thief"
            )?;
        }
        if !self.revoked.is_empty() {
            let names = joined(&self.revoked);
            write!(f, "; revoked keys of {names} were used, perhaps by a thief")?;
        } else if self.signers.is_empty() {
            f.write_str("; no authority signed both, since the lists record different hand-overs")?;
        }
        Ok(())
    }
}
