//! The descriptor by which a relay leaves or retires.

use std::net::SocketAddr;

use lanternway_announce::{describe, set_addresses};
use lanternway_format::{
    Descriptor, Entry, ExitPolicy, Extras, Profile, PublicKey, Role, Standing, Timestamp,
};
use lanternway_net::system_time;

use crate::RelayError;

/// What is known of a relay that is to be withdrawn.
pub(crate) struct Known<'a> {
    pub identity: PublicKey,
    /// Its folder's last descriptor, which may be from an old backup.
    pub last: Option<Descriptor>,
    /// When that was acknowledged, if its receipt can be read. Its own date is only as right as the relay's clock.
    pub acknowledged: Option<Timestamp>,
    /// The highest revision that was sent from its folder.
    pub sent: Option<u32>,
    pub listed: Option<&'a Entry>,
    /// An upload from before this may have been listed and dropped by that list's time, and revisions then begin again.
    pub recent: Timestamp,
    /// Where its operator says that it is.
    pub addresses: &'a [SocketAddr],
}

impl Known<'_> {
    /// The newest descriptor that is known, with this standing. Only a farewell that changes nothing else
    /// is free, and only one at the relay's present address needs no probe.
    pub fn farewell(self, standing: Standing) -> Option<Descriptor> {
        let is_newer = |entry: &&Entry| {
            (self.last.as_ref()).is_none_or(|last| {
                last.profile.revision <= entry.profile.revision
                    || self.acknowledged.unwrap_or(last.published) < self.recent
            })
        };
        let listed = self
            .listed
            .filter(is_newer)
            .map(|entry| self.as_listed(entry));
        let has_left = (listed.as_ref()).is_some_and(|it| it.profile.standing == Standing::Leaving);
        let mut descriptor = listed
            .or_else(|| self.last.clone())
            .or_else(|| self.made_up())?;
        let profile = &mut descriptor.profile;
        if !self.addresses.is_empty() {
            set_addresses(profile, self.addresses);
        }
        // One that has left says again what is listed, which changes no document. Authorities that
        // know of a later revision answer with a conflict, and the agent then signs above that.
        let used = profile.revision.max(self.sent.unwrap_or(0));
        if profile.standing != standing || used > profile.revision && !has_left {
            profile.revision = used.saturating_add(1);
        }
        profile.standing = standing;
        // The merge takes nothing else from a retirement, and a short upload waits the least.
        if standing == Standing::Retired {
            (profile.policy, profile.contact) = (ExitPolicy::reject_all(), None);
            // With these it would be refused after an order back to merge version 4.
            profile.extras = Extras::default();
        }
        // The very same descriptor would get a receipt again, though a higher revision had overtaken it.
        descriptor.published = system_time();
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

/// What it means that a farewell was refused, after it had been signed anew up to revision `last_sent`.
pub(crate) fn refusal(
    cause: String,
    farewell: &Profile,
    last_sent: Option<u32>,
    listed: Option<&Entry>,
) -> RelayError {
    let is_leaving = |it: &Profile| it.standing == Standing::Leaving;
    // A conflict with the revision that it knew takes one step.
    if last_sent > Some(farewell.revision.saturating_add(1)) {
        RelayError::Overtaken(cause)
    } else if is_leaving(farewell) && listed.is_some_and(|it| is_leaving(&it.profile)) {
        RelayError::HasLeft(cause)
    } else {
        RelayError::Refused(cause)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::testing;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn farewell(last: Option<Descriptor>, entry: &Entry, addresses: &[SocketAddr]) -> Descriptor {
        farewell_after(None, last, entry, addresses)
    }

    fn farewell_after(
        acknowledged: Option<Timestamp>,
        last: Option<Descriptor>,
        entry: &Entry,
        addresses: &[SocketAddr],
    ) -> Descriptor {
        let known = Known {
            identity: entry.profile.identity,
            last,
            acknowledged,
            sent: None,
            listed: Some(entry),
            recent: system_time() - HOUR,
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
    fn a_relay_is_not_said_to_have_left_once_authorities_name_a_newer_revision() {
        let entry = Entry::new(leaving(&testing::entry(1).profile));
        let own = &entry.profile;
        let after = |steps| refusal(String::new(), own, Some(own.revision + steps), Some(&entry));
        assert!(matches!(after(1), RelayError::HasLeft(_)));
        assert!(matches!(after(2), RelayError::Overtaken(_)));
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
        last.profile.revision = 3;
        let said = farewell(Some(last.clone()), &entry, &[]);
        assert_eq!(said.profile, leaving(&last.profile));
        let given = "127.3.0.1:9001".parse().unwrap();
        let said = farewell(Some(last), &entry, &[given]);
        assert_eq!(said.profile.address(), Some(given));
    }

    #[test]
    fn a_higher_revision_from_before_a_drop_does_not_replace_the_listed_address() {
        let mut last = testing::descriptor(1, system_time() - 2 * HOUR);
        (last.profile.revision, last.profile.ipv4) = (3, testing::entry(9).profile.ipv4);
        let entry = testing::entry(1);
        assert_eq!(
            farewell(Some(last), &entry, &[]).profile,
            leaving(&entry.profile)
        );
    }

    #[test]
    fn a_slow_relay_that_has_just_moved_leaves_from_its_new_address() {
        leave_just_after_a_slow_move(Some(system_time()));
    }

    /// A known issue: only a receipt tells this descriptor from one that was signed before a drop.
    #[test]
    #[should_panic(expected = "it signs its former address")]
    fn a_slow_relay_whose_move_has_no_receipt_leaves_from_its_new_address() {
        leave_just_after_a_slow_move(None);
    }

    fn leave_just_after_a_slow_move(receipt: Option<Timestamp>) {
        let mut moved = testing::descriptor(1, system_time() - 90 * HOUR / 60);
        (moved.profile.revision, moved.profile.ipv4) = (2, testing::entry(9).profile.ipv4);
        let said = farewell_after(receipt, Some(moved.clone()), &testing::entry(1), &[]);
        assert_eq!(
            said.profile.ipv4, moved.profile.ipv4,
            "it signs its former address"
        );
    }

    #[test]
    fn a_fast_clock_makes_no_descriptor_from_before_a_drop_recent() {
        let mut last = testing::descriptor(1, system_time());
        (last.profile.revision, last.profile.ipv4) = (3, testing::entry(9).profile.ipv4);
        let entry = testing::entry(1);
        let said = farewell_after(Some(system_time() - 2 * HOUR), Some(last), &entry, &[]);
        assert_eq!(said.profile, leaving(&entry.profile));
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
            acknowledged: None,
            sent: None,
            listed: Some(&entry),
            recent: system_time() - HOUR,
            addresses: &[],
        };
        let said = known.farewell(Standing::Retired).unwrap();
        assert!(said.profile.extras.is_empty());
    }

    #[test]
    fn one_that_has_left_says_again_what_is_listed() {
        let mut entry = testing::entry(1);
        entry.profile.standing = Standing::Leaving;
        assert_eq!(farewell(None, &entry, &[]).profile, entry.profile);
    }

    #[test]
    fn a_revision_that_was_sent_in_vain_is_passed_only_until_the_relay_is_listed_as_leaving() {
        let revisions = [Standing::Active, Standing::Leaving].map(|standing| {
            let mut entry = testing::entry(1);
            (entry.profile.standing, entry.profile.revision) = (standing, 2);
            let known = Known {
                identity: entry.profile.identity,
                last: None,
                acknowledged: None,
                sent: Some(3),
                listed: Some(&entry),
                recent: system_time() - HOUR,
                addresses: &[],
            };
            known.farewell(Standing::Leaving).unwrap().profile.revision
        });
        assert_eq!(revisions, [4, 2]);
    }

    #[test]
    fn a_farewell_that_is_not_listed_yet_is_said_anew() {
        let entry = testing::entry(1);
        let mut last = testing::descriptor(1, system_time() - Duration::from_secs(1800));
        last.profile = leaving(&entry.profile);
        let said = farewell(Some(last.clone()), &entry, &[]);
        assert_eq!(said.profile, last.profile);
        assert!(said.published > last.published);
    }
}
