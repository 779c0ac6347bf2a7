//! Follows the key folder: gives the protocol all that is in it, and chooses the key for links.

use std::{
    collections::{HashMap, HashSet},
    path::PathBuf,
};

use lanternway_files::{
    config::FileError,
    keyring::{CertificateFile, Keyring},
};
use lanternway_format::{
    Handover, KeyCertificate, KeyRecord, Period, PublicKey, RankedHandover, Signer, Timestamp,
    Trust,
};
use lanternway_monitor::record::KEYS;
use lanternway_protocol::Input;
use tracing::info;

use crate::{inbox::Source, state::State, store::Store};

/// Not "key folder", which is the committer's check that it takes writes. Each would clear the other's problem.
const KEY_NAMES: &str = "key files' names";

pub struct KeyFolder {
    path: PathBuf,
    /// All that this run has seen. A key stays usable when its file is deleted.
    signers: Vec<Signer>,
    revocations_given: HashSet<KeyCertificate>,
    /// By revocation, the key that the document listed when this run first saw it, if it was news.
    listed_before: HashMap<KeyCertificate, Option<KeyCertificate>>,
    /// Each with its rank, and the epoch of the newest document at the time.
    handovers_given: HashSet<(String, u64, usize)>,
}

impl KeyFolder {
    pub fn new(path: PathBuf) -> Self {
        Self {
            path,
            signers: Vec::new(),
            revocations_given: HashSet::new(),
            listed_before: HashMap::new(),
            handovers_given: HashSet::new(),
        }
    }

    /// Takes up what is new, and reports what is wrong. No bad file holds up the others.
    pub fn poll(&mut self, state: &State) {
        let trust = state.record().trust.clone();
        let signers = self.poll_signers(state, &trust);
        let pledges = Store::check_pledges(&self.path);
        state.record().note(KEYS, signers.and(pledges));
        let names = Keyring::new(&self.path).check_names();
        state.record().note(KEY_NAMES, names);
        let revocations = self.poll_revocations(state, &trust);
        state.record().note("revocation", revocations);
        let handovers = self.poll_handovers(state);
        state.record().note("hand-over", handovers);
    }

    /// Serials follow the offline machine's clock, which may once have been wrong. So the highest
    /// serial needn't be a key that can sign today, and every key is taken up.
    fn poll_signers(&mut self, state: &State, trust: &Trust) -> Result<(), FileError> {
        let (keyring, identity) = (Keyring::new(&self.path), state.signer.borrow().identity);
        let found = keyring.signers()?;
        let mut outcome = if found.is_empty() {
            keyring.signer().map(drop)
        } else {
            Ok(())
        };
        let own = (found.iter().flatten()).filter(|signer| signer.identity == identity);
        let on_disk = Vec::from_iter(own.map(|signer| signer.certificate));
        for signer in found {
            match signer {
                Err(error) => outcome = Err(error),
                Ok(signer) if signer.identity != identity => {
                    outcome = Err(self.error("it has a signing key of another authority"));
                }
                Ok(signer)
                    if self
                        .signers
                        .iter()
                        .any(|known| known.certificate == signer.certificate) => {}
                Ok(signer) => {
                    info!(serial = signer.certificate.serial, "took up a signing key");
                    give(state, Input::NewKey(signer.clone()));
                    self.signers.push(signer);
                }
            }
        }
        let schedule = state.network.schedule();
        let round = schedule.round_at(state.clock.now()).max(Period(1));
        let revoked_below = trust.revoked_below(&identity);
        let merit = |Signer { certificate, .. }: &&Signer| {
            (
                certificate.serial >= revoked_below,
                certificate.covers(schedule, round),
                certificate.serial,
            )
        };
        if let Some(best) = self.signers.iter().max_by_key(merit) {
            if state.signer.borrow().certificate != best.certificate {
                state.signer.send_replace(best.clone());
            }
            if best.certificate.serial < revoked_below {
                return Err(self.error(format!("every signing key in it is revoked, as its serial is below {revoked_below}; run `lanternway keys rotate` with `--document`")));
            }
            // A start has only the files, and the next document may record what this key revokes.
            let lowest = revoked_below.max(best.certificate.revokes());
            let can_sign =
                |key: &KeyCertificate| key.serial >= lowest && key.covers(schedule, round);
            if outcome.is_ok() && can_sign(&best.certificate) && !on_disk.iter().any(can_sign) {
                return Err(self.error(format!("the file of the signing key with serial {} is gone, and no other key in it could sign after a restart; restore it, or run `lanternway keys rotate` with `--document`", best.certificate.serial)));
            }
        }
        outcome
    }

    fn poll_revocations(&mut self, state: &State, trust: &Trust) -> Result<(), FileError> {
        let mut outcome = Ok(());
        let mut all: Vec<_> = self.signers.iter().map(CertificateFile::of).collect();
        for file in Keyring::new(&self.path).revocations()? {
            match file {
                Err(error) => outcome = Err(error),
                Ok(file) => {
                    let CertificateFile {
                        identity,
                        certificate,
                        ..
                    } = file;
                    // Its owner may be about to leave, or not have a seat yet. The protocol keeps it
                    // until it is needed.
                    if self.revocations_given.insert(certificate) {
                        info!(%identity, below = certificate.revokes(), "took up a revocation");
                        give(
                            state,
                            Input::Revocation {
                                identity,
                                certificate,
                            },
                        );
                    }
                    all.push(file);
                }
            }
        }
        for CertificateFile {
            identity,
            certificate,
            ..
        } in &all
        {
            let others = all.iter().filter(|other| other.identity == *identity);
            let mut known: Vec<_> = others.map(|other| other.certificate).collect();
            // The list may be ahead of `trust`, as it is at a start, so both facts come from its line.
            let record = key_line(state, trust, identity);
            let listed = record.map(|record| record.certificate);
            let recorded = record.map_or(0, |record| record.revoked_below);
            known.extend(listed);
            // A revocation from a clock that was behind is dated before the keys that it missed. Only
            // the order in which we saw them shows that it came later.
            let is_news = certificate.revokes() > recorded;
            let before = *self
                .listed_before
                .entry(*certificate)
                .or_insert(listed.filter(|_| is_news));
            let revoked_below =
                (known.iter().map(KeyCertificate::revokes)).fold(recorded, u32::max);
            if let Some(key) = known.iter().find(|key| {
                key.serial >= revoked_below
                    && misses(certificate, key, before == Some(**key), state.clock.now())
            }) {
                return Err(self.error(format!("revocation {} has not taken effect on the signing key with serial {}, which still counts; run `lanternway keys revoke` again, with `--document`", certificate.serial, key.serial)));
            }
        }
        outcome
    }

    fn poll_handovers(&mut self, state: &State) -> Result<(), FileError> {
        // Without a document, only the whole chain tells who the peers are. The protocol takes a
        // hand-over only when it knows the one before, so they go in order, and again in each epoch.
        let list = state.list.borrow().clone();
        let past = list.as_ref().map_or(&[][..], |body| &body.handovers);
        let (epoch, mut outcome) = (past.len(), Ok(()));
        for file in Keyring::new(&self.path).handovers(&state.network)? {
            match file {
                Err(error) => outcome = Err(error),
                Ok(ranked) if ranked.handover.epoch.index() > epoch => {
                    let name = (ranked.handover.to_string(), ranked.rank.number, epoch);
                    if self.handovers_given.insert(name) {
                        give(state, Input::Handover(ranked));
                    }
                }
                Ok(RankedHandover { handover: own, .. }) => {
                    let is_other = |it: &Handover| {
                        it.epoch == own.epoch && (it.seat, &it.member) != (own.seat, &own.member)
                    };
                    if past.iter().any(is_other) {
                        outcome = Err(self.error(format!(
                            "handover-{}.toml is not carried out, since another hand-over has had its turn; delete it, and draft it again if it is still wanted",
                            own.epoch.index()
                        )));
                    }
                }
            }
        }
        outcome
    }

    fn error(&self, cause: impl std::fmt::Display) -> FileError {
        FileError::new(&self.path, cause)
    }
}

/// Whether `revocation` was meant to revoke `key`, and has too low a serial. A key that is dated
/// later, and not in the future, is taken for one that the operator made afterwards, unless it `came_first`.
fn misses(
    revocation: &KeyCertificate,
    key: &KeyCertificate,
    came_first: bool,
    now: Timestamp,
) -> bool {
    // One that stands in for the keys it revokes begins when they did, and only its serial tells when it was made.
    let by_serial = Timestamp::from_secs(revocation.serial.into()) - KeyCertificate::BACKDATING;
    let from = revocation.from.max(by_serial.as_secs());
    revocation.revokes() == revocation.serial
        && key.serial > revocation.serial
        && key.revokes() < revocation.serial
        && (came_first || key.from <= from || key.from > now.as_secs())
}

/// What the newest document says of this authority's keys.
fn key_line(state: &State, trust: &Trust, identity: &PublicKey) -> Option<KeyRecord> {
    let list = state.list.borrow().clone()?;
    let seat = trust.committee_at(list.epoch())?.seat_of(identity)?;
    list.keys.iter().find(|record| record.seat == seat).copied()
}

fn give(state: &State, input: Input) {
    state.inbox.push(Source::Local, vec![input], None);
}

#[cfg(test)]
#[path = "keys_tests.rs"]
mod tests;
