//! What is done to hosts: starts, kills, the plan's faults, new keys and hand-overs.

use std::time::Duration;

use lanternway_format::{Epoch, Handover, Member, Period, Rank, RankedHandover, Seat, testing};
use lanternway_liars::{Liar, Plot};
use lanternway_protocol::{Authority, Input, StoragePlace};
use rand::Rng as _;

use crate::{
    Counter, Disk, Fault, Hosts, Replaces, Restart, Trigger,
    costs::Bill,
    plan::{HOSTS, QUORUM, SEATS},
    process::{Process, Role, Source},
    relays::NoisyJudge,
    script::PREBUILT,
    simulation::{ArmedCrash, Happening, Simulation},
    verdict::Verdict,
};

impl Simulation<'_> {
    pub fn start(&mut self, host: usize, restart: Restart) -> Verdict {
        if self.facts.plan.vacant.contains(host) {
            return Ok(());
        }
        self.log(host, || format!("starts: {restart:?}"));
        let (now, plan) = (self.facts.now, self.facts.plan);
        let own = &mut self.facts.hosts[host];
        own.restore(restart, &mut self.rng);
        own.troubles
            .iter_mut()
            .filter(|span| span.end == Duration::MAX)
            .for_each(|span| span.end = now);
        if !(own.machine.stored.keys()).any(|(place, _)| *place == StoragePlace::Journal) {
            own.booted = now;
        }
        // An answer to its last run won't come any more.
        own.fallbacks_answer = own.fallbacks_answer.min(now);
        let lacks_document = own.machine.newest().is_none();
        let judge = NoisyJudge {
            host,
            relay_stops: plan.relay_stops,
            is_strict: plan.is_strict(),
            draws: plan.draws,
        };
        let (seed, clocks) = (self.rng.random(), own.clocks(now));
        let start = own.machine.boot(&self.network, judge, seed, clocks);
        let (started, bill) = Bill::of(|| Authority::new(start));
        let started = started.map(|authority| authority.with_merges(own.merges.clone()));
        let authority = Box::new(started.map_err(|error| {
            (
                crate::Check::Robust,
                format!("host {host} can't start: {error}"),
            )
        })?);
        let own = &self.facts.hosts[host];
        let installed: Vec<_> = own
            .handovers
            .iter()
            .cloned()
            .map(Input::Handover)
            .chain(own.merge_order.clone().map(Some).map(Input::MergeOrder))
            .collect();
        let role = match plan.liars.contains(host) {
            true => {
                let mut liar = Liar::new(authority, self.plot(host));
                let stored = &self.facts.hosts[host].machine.documents;
                stored.iter().for_each(|document| liar.know(document));
                Role::Liar(Box::new(match &plan.script {
                    Some(script) => liar.with_rules(&script.rules(), PREBUILT.next()),
                    None => liar,
                }))
            }
            false => Role::Honest(authority),
        };
        let mut process = Process::new(role, (self.facts.hosts[host].booted, now), &bill);
        for input in installed {
            process.push(Source::Local, input);
        }
        self.facts.hosts[host].process = Some(process);
        self.checks.started(&self.facts, host, restart);
        if lacks_document {
            self.ask_fallbacks(host);
        }
        self.step(host)
    }

    pub fn ask_fallbacks(&mut self, host: usize) {
        let (now, plan) = (self.facts.now, self.facts.plan);
        let mut delay = Duration::from_millis(self.rng.random_range(1..1000));
        if let Some(cached) = self
            .checks
            .documents
            .newest()
            .filter(|_| plan.has_caches)
            .cloned()
        {
            if plan.has_slow_caches {
                delay *= 100;
            }
            self.give(host, delay, Input::Document(cached));
        }
        self.facts.hosts[host].fallbacks_answer = now + delay;
        self.give(host, delay, Input::FallbacksChecked);
    }

    fn plot(&self, host: usize) -> Plot {
        let (plan, signer) = (self.facts.plan, |host: usize| {
            self.facts.hosts[host].machine.signer.clone()
        });
        let lies = plan.lies.clone();
        Plot {
            network: self.network.clone(),
            signer: signer(host),
            accomplices: plan
                .liars
                .filter(|liar| liar != host)
                .iter()
                .map(signer)
                .collect(),
            identities: (plan.liars.iter())
                .map(|liar| self.facts.hosts[liar].identity.clone())
                .collect(),
            install_key: Box::new(|_| {}),
            seed: plan.seed,
            plan: Box::new(move |period| lies.get(period.0 as usize).cloned().unwrap_or_default()),
        }
    }

    pub fn kill(&mut self, host: usize, downtime: Duration, restart: Restart) {
        let (now, own) = (self.facts.now, &mut self.facts.hosts[host]);
        if own.process.take().is_some() {
            own.crash(&mut self.rng);
            own.troubles.push(now..Duration::MAX);
            self.lines.close(host);
            self.log(host, || "dies".into());
            self.schedule(
                now + downtime + Duration::from_millis(1),
                Happening::Start(host, restart),
            );
        }
    }

    pub fn begin(&mut self, index: usize) -> Verdict {
        let (span, fault) = &self.facts.plan.faults[index];
        match *fault {
            Fault::Crash {
                host,
                trigger: Trigger::AtOnce,
                downtime,
                restart,
            } => self.kill(host, downtime, restart),
            Fault::Crash {
                host,
                trigger,
                downtime,
                restart,
            } => {
                self.armed[host].push(ArmedCrash {
                    until: span.end,
                    trigger,
                    downtime,
                    restart,
                });
            }
            Fault::Upgrade { host, back } => {
                self.facts.hosts[host].merges = if back {
                    Default::default()
                } else {
                    lanternway_liars::upgraded_merges()
                };
                self.kill(host, Duration::from_secs(1), Restart::PROCESS);
            }
            Fault::Snapshot { host } => self.facts.hosts[host].take_snapshot(),
            Fault::MergeOrder {
                version,
                installers,
            } => self.order_merge(version, installers),
            Fault::Pause { host } => {
                let own = &mut self.facts.hosts[host];
                own.paused_until = own.paused_until.max(span.end);
                own.troubles.push(span.clone());
            }
            Fault::HangUp { host, peers, every } if self.facts.now < span.end => {
                self.hang_up(host, peers);
                self.schedule(self.facts.now + every, Happening::Begin(index));
            }
            Fault::HangUp { .. } => {}
            Fault::Stall { host, peers } => self.stall(host, peers, !span.is_empty()),
            Fault::FullDisk { host } => {
                let own = &mut self.facts.hosts[host];
                own.full_until = own.full_until.max(span.end);
            }
            Fault::ClockStep { host, error_ms } => {
                self.facts.hosts[host].machine.clock_ahead_ms += error_ms;
                self.facts.hosts[host].troubles.push(span.clone());
            }
            Fault::ClockJump { host, error_ms } => {
                self.facts.hosts[host].machine.clock_ahead_ms += error_ms
            }
            Fault::NewKey { host, revokes } => {
                let own = &mut self.facts.hosts[host];
                let old = own.machine.signer.certificate;
                let revokes_below = if revokes {
                    old.serial + 1
                } else {
                    old.revokes_below
                };
                own.machine.signer = testing::signer(&own.identity, old.serial + 1, revokes_below);
                own.revocations.push((self.facts.now, revokes_below));
                let input = Input::NewKey(own.machine.signer.clone());
                self.checks.invariants.given(host, &input);
                self.give(host, Duration::ZERO, input);
            }
            Fault::Handover {
                seat,
                successor,
                from,
                installers,
                replaces,
            } => self.hand_over((seat, successor), from, installers, replaces),
        }
        Ok(())
    }

    pub fn end(&mut self, index: usize) -> Verdict {
        match self.facts.plan.faults[index].1 {
            Fault::Pause { host } => return self.step(host),
            Fault::Stall { host, peers } => self.stall(host, peers, false),
            Fault::ClockStep { host, error_ms } | Fault::ClockJump { host, error_ms } => {
                self.facts.hosts[host].machine.clock_ahead_ms -= error_ms
            }
            _ => {}
        }
        Ok(())
    }

    fn order_merge(&mut self, version: u32, installers: Hosts) {
        let from = crate::schedule()
            .round_at(crate::plan::ORIGIN + self.facts.now)
            .next();
        let mut order = lanternway_format::MergeOrder {
            version,
            from,
            until: Period(u64::MAX),
            approvals: Vec::new(),
        };
        let (founders, is_up) = (
            self.network.founders(),
            version > lanternway_merge::MERGE_VERSION,
        );
        let needed = QUORUM + if is_up { founders.liars() } else { 0 };
        let members = (0..SEATS as u8).zip(&self.facts.hosts);
        let holders = members.filter(|(_, host)| !host.machine.signer.identity.is_vacant());
        for (seat, host) in holders.take(needed) {
            order.approve(self.network.id(), Seat(seat), &host.identity);
        }
        for host in installers.iter() {
            self.facts.hosts[host].merge_order = Some(order.clone());
            self.give(host, Duration::ZERO, Input::MergeOrder(Some(order.clone())));
        }
    }

    fn hand_over(
        &mut self,
        (seat, successor): (usize, usize),
        from: Period,
        mut installers: Hosts,
        replaces: Replaces,
    ) {
        let facts = &mut self.facts;
        let epoch = facts.committees.len() - usize::from(replaces != Replaces::Nothing);
        let committee = facts.committees[epoch - 1];
        let member = testing::member(successor as u64, &facts.hosts[successor].identity);
        let draft = RankedHandover {
            handover: Handover {
                epoch: Epoch(epoch as u32),
                from,
                seat: Seat(seat as u8),
                member: Member {
                    peer: "127.0.0.1:2".into(),
                    identity: facts.hosts[successor].machine.signer.identity,
                    ..member
                },
                approvals: Vec::new(),
            },
            rank: Rank {
                number: (replaces != Replaces::Nothing).into(),
                approvals: Vec::new(),
            },
        };
        // Each operator's copy has the approvals that it happened to collect.
        let mut copy = || {
            let (mut copy, first) = (draft.clone(), self.rng.random_range(0..committee.len()));
            let members = (0..).zip(committee).cycle().skip(first);
            let holders = members.filter(|(_, host)| !facts.plan.vacant.contains(*host));
            for (seat, host) in holders.take(QUORUM) {
                copy.approve(self.network.id(), Seat(seat), &facts.hosts[host].identity);
            }
            copy
        };
        installers.set(successor, true);
        let copies: Vec<_> = installers.iter().map(|host| (host, copy())).collect();
        let is_new = committee[seat] != successor;
        if is_new {
            let earlier = facts.trust.handovers()[..epoch - 1].iter().cloned();
            facts.hosts[successor].handovers = earlier.map(Into::into).collect();
        }
        if replaces == Replaces::InTime {
            (self.checks.operators.withdrawn).insert(facts.trust.handovers()[epoch - 1].digest());
        }
        let is_too_late = self.checks.invariants.has_confirmed(draft.handover.epoch);
        if is_too_late {
            self.checks.counts.add(Counter::ReplacementsTooLate, 1);
        } else {
            facts.expect(&copies[0].1.handover);
            self.checks
                .counts
                .add(Counter::HandoversReplaced, draft.rank.number);
        }
        for (host, copy) in copies {
            self.facts.hosts[host].handovers.push(copy.clone());
            self.give(host, Duration::ZERO, Input::Handover(copy));
        }
        if is_new {
            self.schedule(
                self.facts.now,
                Happening::Start(successor, Restart::reboot(Disk::Kept)),
            );
        }
    }

    /// The driver offers an installed hand-over again until a document has it.
    pub fn reinstall_handovers(&mut self) {
        for host in 0..HOSTS {
            let own = &self.facts.hosts[host];
            let epoch = (own.machine.newest()).map_or(0, |it| it.body().handovers.len());
            let pending: Vec<_> = own
                .handovers
                .iter()
                .filter(|ranked| ranked.handover.epoch.index() > epoch)
                .cloned()
                .collect();
            pending
                .into_iter()
                .for_each(|handover| self.give(host, Duration::ZERO, Input::Handover(handover)));
        }
    }
}
