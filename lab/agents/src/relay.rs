//! One key, and every command that was run with it.

use std::time::Duration;

use lanternway_format::{
    AuthoritiesTime, Descriptor, Digest, Network, Profile, SecretKey, SignedDescriptor, Timestamp,
};

/// Where a command runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Folder {
    /// The one that has noted all of its own revisions.
    Kept,
    /// One that knows of no revision: on another machine, or restored from a backup.
    Blank,
}

/// The time that a command is told, which gives its revision and its date, and where it runs.
#[derive(Clone, Copy, Debug)]
pub struct Signing(pub AuthoritiesTime, pub Folder);

/// The commands of one key, in the order in which they began. Times are true times.
#[derive(Default)]
pub struct Relay {
    commands: Vec<Command>,
    noted: u32,
}

struct Command {
    descriptor: SignedDescriptor,
    folder: Folder,
    began: Timestamp,
    /// From when every told time is above its revision.
    passed: Timestamp,
    acknowledged: Option<Timestamp>,
}

impl Relay {
    /// One whose kept folder has noted this revision.
    pub fn above(noted: u32) -> Self {
        let commands = Vec::new();
        Self { commands, noted }
    }

    /// Begins a command. Each must be given another profile, so that a list shows which it has taken.
    pub fn sign(
        &mut self,
        network: &Network,
        (key, mut descriptor): (&SecretKey, Descriptor),
        Signing(told, folder): Signing,
        now: Timestamp,
    ) -> SignedDescriptor {
        let (date, told) = (told.time, told.revision);
        let mut revision = told;
        if folder == Folder::Kept {
            revision = revision.max(self.noted + 1);
            self.noted = revision;
        }
        (descriptor.profile.revision, descriptor.published) = (revision, date);
        let descriptor = descriptor.sign(network, key);
        // The margin is this crate's own copy, so that a mistake in the product's shows.
        let margin = network.schedule().skew() + Duration::from_secs(1);
        self.commands.push(Command {
            descriptor: descriptor.clone(),
            folder,
            began: now,
            passed: now + margin + Duration::from_secs((revision - told).into()),
            acknowledged: None,
        });
        descriptor
    }

    /// Ends the command whose descriptor has this digest, since it has a receipt.
    pub fn acknowledge(&mut self, digest: Digest, now: Timestamp) {
        let mut commands = self.commands.iter_mut();
        if let Some(command) = commands.find(|it| it.descriptor.digest() == digest) {
            command.acknowledged.get_or_insert(now);
        }
    }

    /// All that it has signed, oldest first.
    pub fn signed(&self) -> impl DoubleEndedIterator<Item = &SignedDescriptor> + Clone {
        self.commands.iter().map(|it| &it.descriptor)
    }

    /// Whether a list that has `listed` keeps the promise of a receipt for `promised`.
    pub fn is_honoured(&self, promised: &Profile, listed: &Profile) -> bool {
        listed.revision >= promised.revision && !self.is_earlier(listed, promised)
    }

    /// Whether an unlisted key that gets the entry `listed` has gone back on the one that was `dropped`.
    pub fn is_revived(&self, dropped: &Profile, listed: &Profile) -> bool {
        listed == dropped || !self.is_honoured(dropped, listed)
    }

    /// Whether authorities may refuse this, since a command that is about as recent has as high a revision.
    pub fn has_rival(&self, profile: &Profile) -> bool {
        let Some((_, own)) = self.find(profile) else {
            return false;
        };
        self.commands.iter().any(|it| {
            let other = it.descriptor.profile();
            other != profile && other.revision >= profile.revision && it.passed > own.began
        })
    }

    /// Whether the command of `first` had ended before that of `then` began. A folder runs one at a time.
    fn is_earlier(&self, first: &Profile, then: &Profile) -> bool {
        let Some(((place, first), (later, then))) = self.find(first).zip(self.find(then)) else {
            return false;
        };
        let ended = (first.acknowledged).map_or(first.passed, |it| it.min(first.passed));
        place < later && (ended <= then.began || [first.folder, then.folder] == [Folder::Kept; 2])
    }

    fn find(&self, profile: &Profile) -> Option<(usize, &Command)> {
        (self.commands.iter().enumerate()).find(|(_, it)| it.descriptor.profile() == profile)
    }
}

#[cfg(test)]
mod tests {
    use lanternway_format::{
        PublicKey, revision,
        testing::{self, TestNetwork},
    };

    use super::*;

    const START: Timestamp = Timestamp(1_800_000_000_000);

    /// A command that begins so many milliseconds after the start, and is told a time so far after it.
    fn run(relay: &mut Relay, folder: Folder, began_ms: u64, told_ms: u64) -> SignedDescriptor {
        let network = TestNetwork::new(START, Duration::from_secs(60)).network;
        let (time, mut descriptor) = (Timestamp(START.0 + told_ms), testing::descriptor(0, START));
        descriptor.profile.onion_key = PublicKey(Digest::of_value(&began_ms).0);
        let revision = revision::at(time);
        let signing = Signing(AuthoritiesTime { time, revision }, folder);
        let key = testing::key("relay", 0);
        relay.sign(
            &network,
            (&key, descriptor),
            signing,
            Timestamp(START.0 + began_ms),
        )
    }

    #[test]
    fn a_killed_command_may_win_only_within_a_skew_and_a_second() {
        for (began_ms, may_win) in [(2999, true), (3000, false)] {
            let mut relay = Relay::default();
            let killed = run(&mut relay, Folder::Blank, 0, 9000);
            let later = run(&mut relay, Folder::Blank, began_ms, began_ms);
            assert_eq!(
                relay.is_honoured(later.profile(), killed.profile()),
                may_win
            );
            assert_eq!(relay.has_rival(later.profile()), may_win);
        }
    }

    #[test]
    fn a_command_with_a_receipt_displaces_no_later_one_of_the_same_second() {
        let mut relay = Relay::default();
        let first = run(&mut relay, Folder::Blank, 0, 0);
        let second = run(&mut relay, Folder::Blank, 500, 500);
        assert!(relay.is_honoured(second.profile(), first.profile()));
        relay.acknowledge(first.digest(), Timestamp(START.0 + 400));
        assert!(!relay.is_honoured(second.profile(), first.profile()));
        assert!(relay.is_honoured(first.profile(), second.profile()));
    }

    #[test]
    fn only_a_later_command_brings_a_dropped_key_back() {
        let mut relay = Relay::default();
        let signed = [0, 1, 2].map(|ms| run(&mut relay, Folder::Kept, ms, ms));
        let is_revived =
            |it: &SignedDescriptor| relay.is_revived(signed[1].profile(), it.profile());
        assert_eq!(signed.each_ref().map(is_revived), [true, true, false]);
    }
}
