//! The descriptor by which a relay leaves or retires.

use std::net::SocketAddr;

use lanternway_announce::{describe, set_addresses};
use lanternway_format::{
    Descriptor, Entry, ExitPolicy, Extras, PublicKey, Role, Standing, revision,
};
use lanternway_net::system_time;

/// What is known of a relay that is to be withdrawn.
pub(crate) struct Known<'a> {
    pub identity: PublicKey,
    /// Its folder's last descriptor, which may be from an old backup.
    pub last: Option<Descriptor>,
    /// The highest revision that was sent from its folder.
    pub sent: Option<u32>,
    pub listed: Option<&'a Entry>,
    /// Where its operator says that it is.
    pub addresses: &'a [SocketAddr],
}

impl Known<'_> {
    /// The newest descriptor that is known, with this standing. Only a farewell that changes nothing else
    /// is free, and only one at the relay's present address needs no probe.
    pub fn farewell(self, standing: Standing) -> Option<Descriptor> {
        // Only a time shows that the folder is ahead of the list. A counter may be from before a drop.
        let is_ahead_of = |entry: &Entry, revision: u32| {
            revision > entry.profile.revision && revision::time_of(revision).is_some()
        };
        let last = self.last.as_ref().map(|it| it.profile.revision);
        let listed = (self.listed).filter(|it| !last.is_some_and(|last| is_ahead_of(it, last)));
        let mut descriptor = (listed.map(|entry| self.as_listed(entry)))
            .or_else(|| self.last.clone())
            .or_else(|| self.made_up())?;
        let profile = &mut descriptor.profile;
        if !self.addresses.is_empty() {
            set_addresses(profile, self.addresses);
        }
        // Also if it has left already, since only a new revision outranks a return that got no receipt.
        let used = profile.revision.max(self.sent.unwrap_or(0));
        profile.revision = used.saturating_add(1);
        profile.standing = standing;
        // The merge takes nothing else from a retirement, and a short upload waits the least.
        if standing == Standing::Retired {
            (profile.policy, profile.contact) = (ExitPolicy::reject_all(), None);
            // With these it would be refused after an order back to merge version 4.
            profile.extras = Extras::default();
        }
        Some(descriptor)
    }

    /// Only the folder has the family's consent, and without that the family can't be named.
    fn as_listed(&self, entry: &Entry) -> Descriptor {
        let mut profile = entry.profile.clone();
        let last = self.last.as_ref();
        let of_family = last.filter(|last| last.profile.family == profile.family);
        let family_proof = of_family.and_then(|last| last.family_proof);
        profile.family.take_if(|_| family_proof.is_none());
        Descriptor {
            profile,
            published: system_time(),
            bandwidth: entry.bandwidth,
            family_proof,
        }
    }

    fn made_up(&self) -> Option<Descriptor> {
        let nickname = "Unnamed".parse().expect("a nickname");
        (!self.addresses.is_empty())
            .then(|| describe(Role::Relay, self.identity, nickname, self.addresses, 0))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::{Profile, testing};

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn farewell(last: Option<Descriptor>, entry: &Entry, addresses: &[SocketAddr]) -> Descriptor {
        let known = Known {
            identity: entry.profile.identity,
            last,
            sent: None,
            listed: Some(entry),
            addresses,
        };
        known.farewell(Standing::Leaving).unwrap()
    }

    fn leaving(profile: &Profile) -> Profile {
        Profile {
            standing: Standing::Leaving,
            revision: profile.revision + 1,
            ..profile.clone()
        }
    }

    #[test]
    fn leaving_from_an_empty_folder_changes_nothing_but_the_standing() {
        let mut entry = testing::entry(1);
        (entry.profile.policy, entry.bandwidth) = ("accept:80".parse().unwrap(), 700);
        let said = farewell(None, &entry, &[]);
        assert_eq!(
            (said.profile, said.bandwidth),
            (leaving(&entry.profile), 700)
        );
    }

    #[test]
    fn the_address_is_the_operators_or_else_that_of_the_highest_revision() {
        let (mut last, mut entry) = (testing::descriptor(1, system_time()), testing::entry(1));
        (entry.profile.revision, entry.profile.ipv4) = (2, testing::entry(9).profile.ipv4);
        let said = farewell(Some(last.clone()), &entry, &[]);
        assert_eq!(said.profile, leaving(&entry.profile));
        last.profile.revision = revision::at(system_time());
        let said = farewell(Some(last.clone()), &entry, &[]);
        assert_eq!(said.profile, leaving(&last.profile));
        let given = "127.3.0.1:9001".parse().unwrap();
        let said = farewell(Some(last), &entry, &[given]);
        assert_eq!(said.profile.address(), Some(given));
    }

    #[test]
    fn a_counter_from_before_a_drop_does_not_replace_the_listed_address_whatever_its_date() {
        for date in [system_time() - 2 * HOUR, system_time()] {
            let (mut last, entry) = (testing::descriptor(1, date), testing::entry(1));
            (last.profile.revision, last.profile.ipv4) = (3, testing::entry(9).profile.ipv4);
            assert_eq!(
                farewell(Some(last), &entry, &[]).profile,
                leaving(&entry.profile)
            );
        }
    }

    #[test]
    fn a_slow_relay_whose_move_has_no_receipt_leaves_from_its_new_address() {
        let (mut moved, mut entry) = (
            testing::descriptor(1, system_time() - 2 * HOUR),
            testing::entry(1),
        );
        entry.profile.revision = revision::at(system_time());
        moved.profile.revision = entry.profile.revision + 1;
        moved.profile.ipv4 = testing::entry(9).profile.ipv4;
        let said = farewell(Some(moved.clone()), &entry, &[]);
        assert_eq!(said.profile.ipv4, moved.profile.ipv4);
    }

    #[test]
    fn the_family_is_named_only_with_the_folders_proof() {
        let network = testing::TestNetwork::new(system_time(), Duration::from_secs(60)).network;
        let mut last = testing::descriptor(1, system_time());
        last.join_family(&network, &testing::key("family", 1));
        let entry = Entry::new(last.profile.clone());
        let mut other = last.clone();
        other.join_family(&network, &testing::key("family", 2));
        let own = entry.profile.family;
        for (last, family) in [(Some(last), own), (Some(other), None), (None, None)] {
            let said = farewell(last, &entry, &[]).sign(&network, &testing::key("relay", 1));
            assert_eq!(
                (said.verify(&network), said.profile().family),
                (Ok(()), family)
            );
        }
    }

    #[test]
    fn a_retirement_has_no_extras() {
        let mut entry = testing::entry(1);
        entry.profile.extras = Extras::new(&"udp".parse().unwrap(), None);
        let known = Known {
            identity: entry.profile.identity,
            last: None,
            sent: None,
            listed: Some(&entry),
            addresses: &[],
        };
        let said = known.farewell(Standing::Retired).unwrap();
        assert!(said.profile.extras.is_empty());
    }

    #[test]
    fn a_farewell_is_above_all_that_is_listed_or_was_sent_also_if_the_relay_has_left() {
        for standing in [Standing::Active, Standing::Leaving] {
            let mut entry = testing::entry(1);
            (entry.profile.standing, entry.profile.revision) = (standing, 2);
            let least = |sent| {
                let known = Known {
                    identity: entry.profile.identity,
                    last: None,
                    sent,
                    listed: Some(&entry),
                    addresses: &[],
                };
                known.farewell(Standing::Leaving).unwrap().profile.revision
            };
            assert_eq!([None, Some(1), Some(3)].map(least), [3, 3, 4]);
        }
    }
}
