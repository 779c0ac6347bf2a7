//! Judges the time that agents are told, at each second and whether or not one asks.

use std::{collections::VecDeque, time::Duration};

use lanternway_format::AuthoritiesTime;

use super::Checks;
use crate::{
    ALL_HOSTS,
    facts::Facts,
    plan::QUORUM,
    verdict::{Verdict, ensure},
};

/// An agent needs so many answers, and the liars may give none.
const ANSWERS: usize = 5;

#[derive(Default)]
pub(super) struct Told {
    /// The highest revision that an agent could get at each time within the margin, and before that.
    recent: VecDeque<(Duration, u32)>,
    highest: u32,
    /// Whether the wrong honest clocks have ever been a quorum with the liars. Nobody can then know the time.
    were_wrong_together: bool,
}

impl Checks {
    /// Takes how many honest members answer, and the earliest and latest times that an agent could be given.
    pub fn told_time(
        &mut self,
        facts: &Facts,
        answers: usize,
        told: Option<(AuthoritiesTime, AuthoritiesTime)>,
    ) -> Verdict {
        let (plan, now) = (facts.plan, facts.now);
        let is_wrong =
            |it| facts.is_honest(it) && facts.hosts[it].machine.clock_ahead_ms != plan.skews[it];
        let wrong = ALL_HOSTS.filter(is_wrong).count();
        self.told_time.were_wrong_together |= wrong + plan.liars.count() >= QUORUM;
        if answers < ANSWERS {
            let owing = self.owing_receipts(facts, now, None);
            ensure!(
                owing.count() == 0,
                UploadSucceeds,
                "only {answers} tell the time, though {owing:?} owe receipts"
            );
        }
        let (margin, own) = (
            plan.schedule().skew() + Duration::from_secs(1),
            &mut self.told_time,
        );
        while let Some((_, revision)) = own.recent.pop_front_if(|(at, _)| *at + margin <= now) {
            own.highest = own.highest.max(revision);
        }
        let Some((early, late)) = told else {
            return Ok(());
        };
        own.recent.push_back((now, late.revision));
        ensure!(
            early.revision > own.highest || own.were_wrong_together,
            TimeRises,
            "an agent can get revision {}, and an earlier one could get {}",
            early.revision,
            own.highest
        );
        Ok(())
    }
}
