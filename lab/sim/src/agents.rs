//! Runs the relays' commands: each asks the time, signs and posts.

use lanternway_agents::{Bias, Folder, Signing, worst_time};
use lanternway_format::{AuthoritiesTime, Digest, SignedDescriptor, Standing, Timestamp};
use lanternway_protocol::Node as _;

use crate::{
    Content, Upload,
    plan::{ORIGIN, SEATS},
    process::Role,
    relays::is_in_crowd,
    simulation::Simulation,
    verdict::Verdict,
};

/// An agent signs anew once it is told that its descriptor is below the floor. These never retry, so they do that sooner.
const FRESH_PERIODS: u32 = 10;

impl Simulation<'_> {
    pub fn run_command(&mut self, upload: Upload) -> Verdict {
        let (folder, standing) = match upload.content {
            Content::Elsewhere(standing) => (Folder::Blank, standing),
            Content::Next | Content::Repeat => (Folder::Kept, Standing::Active),
        };
        let last = self.facts.relays.last(upload.relay);
        let newest = self
            .checks
            .documents
            .newest()
            .map(|it| it.unverified_body());
        // One of a crowd repeats its upload only until that is listed.
        if (last.as_ref().map(SignedDescriptor::profile).zip(newest))
            .is_some_and(|(own, newest)| is_in_crowd(own) && newest.supersedes(own))
        {
            return Ok(());
        }
        let (plan, now) = (self.facts.plan, ORIGIN + self.facts.now);
        let is_fresh = |it: &SignedDescriptor| {
            let age = now.since(it.descriptor().published);
            age < plan.schedule().length * FRESH_PERIODS
        };
        let repeated = last.filter(|it| upload.content == Content::Repeat && is_fresh(it));
        let descriptor = repeated.or_else(|| {
            let (signing, relay) = (
                self.signing(upload.relay, folder)?,
                (upload.relay, standing),
            );
            Some(self.facts.relays.sign(relay, signing, &self.network, now))
        });
        if let Some(descriptor) = descriptor {
            self.upload(self.holder(upload.origin), descriptor, None);
        }
        Ok(())
    }

    /// What a relay's command signs by now, unless too few tell it the time.
    pub fn signing(&self, relay: u32, folder: Folder) -> Option<Signing> {
        let (plan, now) = (self.facts.plan, self.facts.now);
        let lot = Digest::of_value(&(plan.seed, relay, now)).0[0];
        let bias = [Bias::Early, Bias::Late][usize::from(lot % 2)];
        Some(Signing(self.told(&self.answers(), bias)?, folder))
    }

    pub fn check_told_time(&mut self) -> Verdict {
        let answers = self.answers();
        let [early, late] = [Bias::Early, Bias::Late].map(|bias| self.told(&answers, bias));
        (self.checks).told_time(&self.facts, answers.len(), early.zip(late))
    }

    fn told(&self, answers: &[Timestamp], bias: Bias) -> Option<AuthoritiesTime> {
        worst_time(
            &self.facts.trust,
            answers,
            self.facts.plan.liars.count(),
            bias,
        )
    }

    /// The times that honest members tell now. A relay may reach one that its peers don't.
    fn answers(&self) -> Vec<Timestamp> {
        let answer = |seat| {
            let (host, now) = (&self.facts.hosts[self.holder(seat)], self.facts.now);
            let process = host.process.as_ref().filter(|_| now >= host.paused_until)?;
            let Role::Honest(authority) = &process.role else {
                return None;
            };
            let told = authority.time()?;
            Some(told.wall + (host.clocks(now).monotonic - told.monotonic))
        };
        (0..SEATS).filter_map(answer).collect()
    }
}
