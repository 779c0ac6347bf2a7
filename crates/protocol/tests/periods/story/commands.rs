//! The relays' agents.

use lanternway_agents::{Bias, Folder, Relay, Signing, worst_time};
use lanternway_format::{Digest, PublicKey, SignedDescriptor, Standing, testing};
use lanternway_protocol::Input;

use super::{LISTED, Story};
use crate::script::*;

impl Story {
    pub(super) fn run_command(&mut self, origin: usize, relay: u32, verb: Verb) {
        let folder = if verb == Verb::Upload {
            Folder::Kept
        } else {
            Folder::Blank
        };
        let Some(signing) = self.signing(relay, folder) else {
            return self.trace(|| "too few tell the time".into());
        };
        let mut descriptor = testing::descriptor(relay, self.time());
        let profile = &mut descriptor.profile;
        profile.onion_key = PublicKey(Digest::of_value(&self.serial()).0);
        profile.standing = match verb {
            Verb::Retire => Standing::Retired,
            Verb::Leave => Standing::Leaving,
            _ => Standing::Active,
        };
        let (network, time) = (self.network().clone(), self.time());
        let commands = self.checker.uploads.relays.entry(profile.identity);
        let commands = commands.or_insert_with(|| Relay::above((relay < LISTED).into()));
        let key = testing::key("relay", relay.into());
        let signed = commands.sign(&network, (&key, descriptor), signing, time);
        self.post(origin, signed);
    }

    pub(super) fn repost(&mut self, origin: usize, number: usize) {
        let (relay, back) = (number % 100, number / 100);
        let identity = testing::key("relay", relay as u64).public();
        let signed = self.checker.uploads.relays.get(&identity);
        if let Some(kept) = signed.and_then(|it| it.signed().rev().cycle().nth(back)) {
            self.post(origin, kept.clone());
        }
    }

    fn signing(&self, relay: u32, folder: Folder) -> Option<Signing> {
        let answers = HONEST.iter().filter_map(|host| self.told_time(host));
        let lot = Digest::of_value(&(relay, self.time())).0[0];
        let bias = [Bias::Early, Bias::Late][usize::from(lot % 2)];
        let told = worst_time(&self.net.trust(), &Vec::from_iter(answers), 2, bias)?;
        Some(Signing(told, folder))
    }

    fn post(&mut self, origin: usize, signed: SignedDescriptor) {
        let (ticket, sender, bytes) = (self.serial(), None, signed.bytes().clone());
        self.trace(|| format!("upload {ticket} is revision {}", signed.profile().revision));
        let upload = Input::Upload {
            ticket,
            sender,
            bytes,
        };
        self.give(origin, upload);
    }
}
