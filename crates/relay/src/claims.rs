//! Which relay of a host has each folder, identity and address.
//!
//! A section or a folder that was copied would otherwise list one router twice, or set two agents fighting over one
//! entry. The relay that has a receipt goes first, whichever starts first, and even while its own section is faulty.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use lanternway_format::{Fingerprint, Nickname, Profile, Standing};
use tokio::time::{Instant, sleep};

use crate::RelayError;

/// A folder on a dead mount keeps the others waiting no longer than this.
const READING_TIME: Duration = Duration::from_secs(5);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
enum Thing {
    #[error("the folder")]
    Folder(PathBuf),
    #[error("the identity {0}")]
    Identity(Fingerprint),
    #[error("the address {0}")]
    Address(SocketAddr),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Hold {
    /// The relay's last receipt has it, and the relay hasn't started yet.
    Reserved,
    InUse,
    /// The relay uses it only until it can have what its section now says.
    Outgoing,
}

/// Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Claims(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    holders: BTreeMap<Thing, BTreeMap<u64, (Hold, Arc<Path>)>>,
    places: u64,
    /// How many places have yet to reserve, and when that last changed.
    unread: (usize, Option<Instant>),
}

/// One section's part in the [`Claims`], until it is dropped.
pub(crate) struct Place {
    claims: Claims,
    number: u64,
    dir: Arc<Path>,
    /// There is none before it has reserved.
    held: Mutex<Option<BTreeMap<Thing, Hold>>>,
}

impl Claims {
    /// No place takes anything until this one has [reserved](Place::reserve).
    pub fn place(&self, dir: &Path) -> Place {
        let mut table = self.table();
        table.places += 1;
        table.unread = (table.unread.0 + 1, Some(Instant::now()));
        Place {
            claims: self.clone(),
            number: table.places,
            dir: dir.into(),
            held: Mutex::default(),
        }
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("no holder panics")
    }
}

impl Place {
    /// Reserves what the folder's `last` receipt has. Of two sections with one folder, the nickname tells whose that is.
    pub fn reserve(&self, last: Option<&Profile>, nickname: Option<Nickname>) {
        let last = last.filter(|it| it.standing == Standing::Active);
        let things = last.into_iter().flat_map(|last| {
            let folder = (Some(last.nickname) == nickname).then(|| self.folder());
            let addresses = [last.ipv4.map(Into::into), last.ipv6.map(Into::into)];
            (addresses.into_iter().flatten().map(Thing::Address))
                .chain([Thing::Identity(last.identity.id())])
                .chain(folder)
        });
        let held = things.map(|it| (it, Hold::Reserved)).collect();
        self.hold(&mut self.claims.table(), held);
    }

    /// Waits until the other places have reserved, and checks that the folder isn't another's.
    pub async fn await_turn(&self) -> Result<(), RelayError> {
        let is_early = |(count, at): (usize, Option<Instant>)| {
            count > 0 && at.is_some_and(|it| it.elapsed() < READING_TIME)
        };
        while is_early(self.claims.table().unread) {
            sleep(LOOK_INTERVAL).await;
        }
        self.check(&self.claims.table(), &self.held(), &self.folder())
    }

    /// Takes these in place of what it has, unless one is another's.
    pub fn take(&self, id: Fingerprint, addresses: &[SocketAddr]) -> Result<(), RelayError> {
        let (mut table, mut held) = (self.claims.table(), self.held());
        let mut wanted = Vec::from_iter(addresses.iter().copied().map(Thing::Address));
        // A copy of a folder has the receipt too, but is meant for another address.
        let stays = wanted.iter().any(|it| held.contains_key(it));
        wanted.insert(0, Thing::Identity(id));
        held.retain(|thing, hold| match hold {
            Hold::Reserved => *thing == self.folder() || stays && wanted.contains(thing),
            Hold::InUse | Hold::Outgoing => {
                *hold = match wanted.contains(thing) {
                    true => Hold::InUse,
                    false => Hold::Outgoing,
                };
                true
            }
        });
        let outcome = (wanted.iter()).try_for_each(|it| self.check(&table, &held, it));
        if outcome.is_ok() {
            held.retain(|thing, _| *thing == self.folder());
            held.extend(wanted.into_iter().map(|it| (it, Hold::InUse)));
        }
        self.hold(&mut table, held);
        outcome
    }

    fn check(
        &self,
        table: &Table,
        held: &BTreeMap<Thing, Hold>,
        thing: &Thing,
    ) -> Result<(), RelayError> {
        let bars = |hold: Hold| match hold {
            Hold::InUse => true,
            Hold::Reserved => !held.contains_key(thing),
            // Or two relays could never swap their addresses.
            Hold::Outgoing => !held.values().any(|it| *it == Hold::Outgoing),
        };
        let mut holders = table.holders.get(thing).into_iter().flatten();
        match holders.find(|(number, (hold, _))| **number != self.number && bars(*hold)) {
            Some((_, (_, dir))) => Err(RelayError::Taken {
                what: thing.to_string(),
                other: dir.to_path_buf(),
            }),
            None => Ok(()),
        }
    }

    fn hold(&self, table: &mut Table, new: BTreeMap<Thing, Hold>) {
        let old = (self.held.lock().expect("no holder panics")).replace(new.clone());
        if old.is_none() {
            table.unread = (table.unread.0 - 1, Some(Instant::now()));
        }
        for thing in old.unwrap_or_default().into_keys() {
            let mut holders = table.holders.remove(&thing).unwrap_or_default();
            holders.remove(&self.number);
            (table.holders).extend((!holders.is_empty()).then_some((thing, holders)));
        }
        for (thing, hold) in new {
            let holders = table.holders.entry(thing).or_default();
            holders.insert(self.number, (hold, self.dir.clone()));
        }
    }

    fn held(&self) -> BTreeMap<Thing, Hold> {
        (self.held.lock().expect("no holder panics").clone()).unwrap_or_default()
    }

    fn folder(&self) -> Thing {
        Thing::Folder(self.dir.to_path_buf())
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.hold(&mut self.claims.table(), BTreeMap::new());
    }
}

#[cfg(test)]
mod tests {
    use lanternway_format::testing;

    use super::*;

    fn profile(number: u32) -> Profile {
        testing::entry(number).profile
    }

    /// Places whose folders have the receipts of these relays.
    fn places<const N: usize>(receipts: [Option<u32>; N]) -> [Place; N] {
        let claims = Claims::default();
        receipts.map(|number| {
            let place = claims.place(Path::new(&format!("{number:?}")));
            place.reserve(number.map(profile).as_ref(), None);
            place
        })
    }

    /// Whether the place gets one relay's identity and another's address.
    fn takes(place: &Place, identity: u32, address: u32) -> bool {
        let address = profile(address).address().unwrap();
        (place.take(profile(identity).identity.id(), &[address])).is_ok()
    }

    #[test]
    fn a_receipt_keeps_its_address_and_identity_until_its_section_gives_them_up() {
        let [old, new, copy] = places([Some(1), None, Some(1)]);
        assert!(!takes(&copy, 1, 3) && !takes(&new, 2, 1));
        assert!(takes(&old, 1, 1) && !takes(&new, 2, 1));
        assert!(takes(&old, 1, 4) && takes(&new, 2, 1));
        drop(old);
        assert!(takes(&copy, 1, 3));
    }

    #[test]
    fn a_second_address_is_claimed_too() {
        let ([one, two], shared) = (places([None; 2]), "[::1]:9001".parse().unwrap());
        let take = |place: &Place, own: Profile| {
            place.take(own.identity.id(), &[own.address().unwrap(), shared])
        };
        assert!(take(&one, profile(1)).is_ok() && take(&two, profile(2)).is_err());
    }

    #[test]
    fn two_running_relays_swap_addresses_and_no_newcomer_gets_between() {
        let [one, two, new] = places([None; 3]);
        assert!(takes(&one, 1, 1) && takes(&two, 2, 2));
        assert!(!takes(&one, 1, 2) && !takes(&new, 3, 1));
        assert!(takes(&two, 2, 1) && takes(&one, 1, 2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_section_with_anothers_folder_waits_for_that_ones_receipt_and_is_refused() {
        let (claims, last) = (Claims::default(), profile(1));
        let [old, new] = [(); 2].map(|()| claims.place(Path::new("one")));
        new.reserve(Some(&last), "another".parse().ok());
        let slow = async {
            sleep(READING_TIME / 2).await;
            old.reserve(Some(&last), Some(last.nickname));
            old.await_turn().await
        };
        let (new, old) = tokio::join!(new.await_turn(), slow);
        assert!(new.is_err() && old.is_ok());
    }
}
