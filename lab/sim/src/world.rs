//! The scheduler: what happens next, in virtual time.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hasher as _},
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::{Network, Period, PublicKey, Trust, testing::TestNetwork};
use lanternway_protocol::Input;
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;

use crate::{
    Check, Class, Disk, Failure, Plan, Report, Restart, Trigger, Upload,
    check::{Checks, Facts},
    host::Host,
    plan::{HOSTS, ORIGIN, SEATS, cut},
    relays::{Relays, is_in_crowd},
    schedule,
    verdict::Verdict,
};

impl Plan {
    /// Plays the plan. With `trace`, prints every fault, message and event.
    pub fn run(&self, trace: bool) -> Result<Report, Failure> {
        let mut world = World::new(self, trace);
        let verdict = catch_unwind(AssertUnwindSafe(|| world.play())).unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            Err((
                Check::Robust,
                format!(
                    "panic: {}",
                    text.or(panic.downcast_ref().copied()).unwrap_or("?")
                ),
            ))
        });
        match verdict {
            Ok(()) => Ok(Report {
                counts: world.checks.counts,
                fingerprint: world.fingerprint.finish(),
            }),
            Err((check, detail)) => Err(Failure {
                check,
                at: world.facts.now,
                detail,
            }),
        }
    }
}

pub(crate) struct World<'a> {
    pub facts: Facts<'a>,
    pub network: Arc<Network>,
    pub checks: Checks,
    pub rng: ChaCha8Rng,
    /// By host, the crashes that wait for their trigger.
    pub armed: [Vec<ArmedCrash>; HOSTS],
    pub identities: BTreeMap<PublicKey, usize>,
    /// By time, then by order of scheduling.
    agenda: BTreeMap<(Duration, u64), Box<Happening>>,
    scheduled: u64,
    /// The last message sent, so that a broadcast is examined once.
    pub last_sent: (usize, Bytes, Class),
    pub fingerprint: DefaultHasher,
    trace: bool,
}

#[derive(Clone)]
pub(crate) struct ArmedCrash {
    pub until: Duration,
    pub trigger: Trigger,
    pub downtime: Duration,
    pub restart: Restart,
}

#[allow(clippy::large_enum_variant, reason = "the agenda boxes them")]
pub(crate) enum Happening {
    /// An input for the process that started at this time, and for no later one.
    Input(usize, Duration, Input),
    Tick(usize),
    Start(usize, Restart),
    /// The plan's fault with this index begins.
    Begin(usize),
    End(usize),
    Upload(Upload),
    Deadline(Period),
    RoundEnds(Period),
}

impl<'a> World<'a> {
    fn new(plan: &'a Plan, trace: bool) -> Self {
        let network = TestNetwork::new(schedule().genesis, schedule().length).network;
        let hosts: Vec<Host> = (0..HOSTS)
            .map(|host| Host::new(host, plan.skews[host]))
            .collect();
        Self {
            identities: hosts
                .iter()
                .map(|host| host.signer.identity)
                .zip(0..)
                .collect(),
            facts: Facts {
                plan,
                now: Duration::ZERO,
                hosts,
                relays: Relays::new(plan.relay_stops),
                trust: Trust::new(network.clone()),
                committees: vec![std::array::from_fn(|seat| seat)],
            },
            checks: Checks::new(&network),
            network,
            rng: ChaCha8Rng::seed_from_u64(plan.seed),
            armed: Default::default(),
            agenda: BTreeMap::new(),
            scheduled: 0,
            last_sent: (HOSTS, Bytes::new(), Class::Other),
            fingerprint: DefaultHasher::new(),
            trace,
        }
    }

    fn play(&mut self) -> Verdict {
        let plan = self.facts.plan;
        for host in (0..SEATS).filter(|host| !plan.down.contains(*host)) {
            let delay = Duration::from_millis(self.rng.random_range(0..1000));
            self.schedule(
                delay,
                Happening::Start(
                    host,
                    Restart {
                        reboots: true,
                        disk: Disk::Kept,
                    },
                ),
            );
        }
        for (index, (Range { start, end }, _)) in plan.faults.iter().enumerate() {
            self.schedule(*start, Happening::Begin(index));
            self.schedule(*end, Happening::End(index));
        }
        for upload in &plan.uploads {
            self.schedule(upload.at, Happening::Upload(*upload));
        }
        let round_ends = |period: Period| cut(period.next()) - schedule().skew();
        for period in (1..=plan.periods).map(Period) {
            self.schedule(
                crate::time_of(schedule().deadline(period)),
                Happening::Deadline(period),
            );
            self.schedule(round_ends(period), Happening::RoundEnds(period));
        }
        while let Some(((at, _), happening)) = self.agenda.pop_first()
            && at <= round_ends(Period(plan.periods))
        {
            self.facts.now = at;
            self.happen(*happening)?;
        }
        self.checks.finish(&self.facts);
        Ok(())
    }

    fn happen(&mut self, happening: Happening) -> Verdict {
        let now = self.facts.now;
        match happening {
            Happening::Input(host, started, input) => {
                let process = self.facts.hosts[host].process.as_mut();
                let Some(process) = process.filter(|process| process.started == started) else {
                    return Ok(());
                };
                process.waiting.push(input);
                self.step(host)
            }
            Happening::Tick(host) => {
                let process = self.facts.hosts[host].process.as_mut();
                let is_due = process
                    .is_some_and(|process| process.wakeup.take_if(|at| *at == now).is_some());
                if is_due { self.step(host) } else { Ok(()) }
            }
            Happening::Start(host, restart) => self.start(host, restart),
            Happening::Begin(index) => self.begin(index),
            Happening::End(index) => self.end(index),
            Happening::Upload(Upload {
                relay,
                origin,
                repeats,
                ..
            }) => {
                // A relay that follows the list knows who holds the seat now.
                let origin = self.facts.committees[self.checks.documents.epoch()][origin];
                let descriptor =
                    self.facts
                        .relays
                        .descriptor(relay, repeats, &self.network, ORIGIN + now);
                let profile = descriptor.profile();
                let newest = self.checks.documents.newest();
                if is_in_crowd(profile)
                    && newest.is_some_and(|newest| newest.unverified_body().supersedes(profile))
                {
                    return Ok(());
                }
                let bytes = descriptor.bytes().clone();
                let ticket = self
                    .checks
                    .receipts
                    .uploaded(&self.facts, origin, descriptor);
                self.log(origin, || format!("upload {ticket} of relay {relay}"));
                self.give(origin, Duration::ZERO, Input::Upload { ticket, bytes });
                Ok(())
            }
            Happening::Deadline(period) => self.checks.at_deadline(&self.facts, period),
            Happening::RoundEnds(period) => {
                self.reinstall_handovers();
                self.checks.at_end_of_round(&self.facts, period)
            }
        }
    }

    /// Schedules an input for the host's present process, if it has one.
    pub fn give(&mut self, host: usize, delay: Duration, input: Input) {
        if let Some(process) = &self.facts.hosts[host].process {
            self.schedule(
                self.facts.now + delay,
                Happening::Input(host, process.started, input),
            );
        }
    }

    pub fn schedule(&mut self, at: Duration, happening: Happening) {
        self.scheduled += 1;
        self.agenda
            .insert((at, self.scheduled), Box::new(happening));
    }

    pub fn log(&self, host: usize, text: impl FnOnce() -> String) {
        if self.trace {
            println!(
                "{:9.4} host {host} {:.240}",
                self.facts.now.as_secs_f64(),
                text()
            );
        }
    }
}
