//! The scheduler: what happens next, in virtual time.

mod lines;
mod uploaders;

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hasher as _},
    net::IpAddr,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::{
    Member, Network, Period, PublicKey, Seat, SignedDescriptor, Trust, testing::TestNetwork,
};
use lanternway_protocol::{Action, Input};
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;

use crate::{
    Calibration, Check, Class, Diary, Disk, Failure, Outcome, Plan, Report, Restart, Told, Trigger,
    Upload,
    check::Checks,
    facts::Facts,
    gauges::Gauges,
    host::Host,
    links::Channel,
    plan::{HOSTS, SEATS},
    process::{Role, Source},
    relays::{self, Relays},
    verdict::{Verdict, ensure},
};
use lines::Lines;
pub(crate) use lines::Parcel;
use uploaders::{Post, Uploads};

/// What the scheduler and the checks take over each happening, in real time.
const EFFORT_OF_A_HAPPENING: Duration = Duration::from_micros(1);

/// In a script's run an idle authority gathers inputs for this long. A tick for each of a flood's
/// inputs would take most of a search's time.
const GATHERING: Duration = Duration::from_millis(3);

/// How often the checks look at a round that is open.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

impl Plan {
    /// Plays the plan. With `trace`, prints every fault, message and event.
    pub fn run(&self, trace: bool) -> Result<Report, Failure> {
        self.play(trace, None).result
    }

    /// The same, with all that was measured. With a calibration, work that really takes longer than
    /// its price is charged in full, so the run can't be replayed exactly.
    pub fn play(&self, trace: bool, calibration: Option<&mut Calibration>) -> Outcome {
        let mut simulation = Simulation::new(self, trace, calibration);
        let verdict =
            catch_unwind(AssertUnwindSafe(|| simulation.play())).unwrap_or_else(|panic| {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                Err((
                    Check::Robust,
                    format!(
                        "panic: {}",
                        text.or(panic.downcast_ref().copied()).unwrap_or("?")
                    ),
                ))
            });
        let liars =
            (simulation.facts.hosts.iter()).filter_map(|host| match &host.process.as_ref()?.role {
                Role::Liar(liar) => Some(liar.vocabulary()),
                Role::Honest(_) => None,
            });
        let readings = simulation.gauges.readings();
        let within = |(name, limit): (&String, &u64)| {
            let reading = readings.iter().find(|it| it.0 == name).map(|it| *it.1);
            let holds = reading.is_some_and(|it| it <= *limit);
            ensure!(
                holds,
                Readings,
                "{reading:?} {name}, where the limit is {limit}"
            );
            Ok(())
        };
        let mut limits = self.script.iter().flat_map(|script| &script.at_most);
        let result = match verdict.and_then(|()| limits.try_for_each(within)) {
            Ok(()) => Ok(Report {
                counts: simulation.checks.counts.clone(),
                fingerprint: simulation.fingerprint.finish(),
            }),
            Err((check, detail)) => Err(Failure {
                check,
                at: simulation.facts.now,
                detail,
            }),
        };
        Outcome {
            result,
            readings,
            vocabulary: liars.flatten().collect(),
            effort: simulation.gauges.effort,
            is_cut_short: simulation.is_too_long(),
        }
    }

    /// Plays the plan for its diary. Panics if a check fails.
    pub fn diary(&self) -> Diary {
        let mut simulation = Simulation::new(self, false, None);
        simulation.diary = Some(Diary::new());
        simulation
            .play()
            .unwrap_or_else(|failure| panic!("{failure:?} in {self:?}"));
        simulation.diary.unwrap_or_default()
    }
}

pub(crate) struct Simulation<'a> {
    pub facts: Facts<'a>,
    pub network: Arc<Network>,
    pub checks: Checks,
    pub gauges: Gauges,
    pub diary: Option<crate::Diary>,
    pub calibration: Option<&'a mut Calibration>,
    pub lines: Lines,
    pub uploads: Uploads,
    pub rng: ChaCha8Rng,
    /// By host, the crashes that wait for their trigger.
    pub armed: [Vec<ArmedCrash>; HOSTS],
    pub identities: BTreeMap<PublicKey, usize>,
    /// By time, then by order of scheduling.
    agenda: BTreeMap<(Duration, u64), Box<Happening>>,
    scheduled: u64,
    /// The last message sent, so that a broadcast is examined once.
    pub last_sent: (usize, Bytes, Class),
    pub wiretap: lanternway_liars::Wiretap,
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
    Input(usize, Duration, Source, Input),
    /// What that process did in a turn takes effect.
    Actions(usize, Duration, Vec<Action>),
    LineTurn(Channel),
    Acknowledgement(Channel),
    Tick(usize),
    Start(usize, Restart),
    /// The plan's fault with this index begins.
    Begin(usize),
    End(usize),
    Upload(Upload),
    Post(Post),
    Deadline(Period),
    Watch(Period),
    RoundEnds(Period),
}

impl<'a> Simulation<'a> {
    pub fn new(plan: &'a Plan, trace: bool, calibration: Option<&'a mut Calibration>) -> Self {
        let vacancy = |host| Member::vacancy(Seat(host as u8));
        let founders = TestNetwork::with(plan.schedule().genesis, plan.schedule().length, |file| {
            for seat in plan.vacant.iter().filter(|host| *host < SEATS) {
                file.authorities[seat] = vacancy(seat);
            }
        });
        let (prebuilt, network) = (relays::prebuilt(plan, &founders), founders.network);
        let mut hosts: Vec<Host> = (0..HOSTS)
            .map(|host| Host::new(host, plan.skews[host]))
            .collect();
        for host in &mut hosts {
            host.machine.documents.extend(prebuilt.clone());
        }
        for host in plan.vacant.iter() {
            hosts[host].machine.signer.identity = vacancy(host).identity;
        }
        let liars = plan
            .liars
            .iter()
            .map(|it| hosts[it].machine.signer.identity);
        let checks = Checks::new(&network, prebuilt, liars);
        Self {
            identities: hosts
                .iter()
                .map(|host| host.machine.signer.identity)
                .zip(0..)
                .collect(),
            facts: Facts {
                plan,
                now: Duration::ZERO,
                hosts,
                relays: Relays::new(plan),
                trust: Trust::new(network.clone()),
                committees: vec![std::array::from_fn(|seat| seat)],
            },
            checks,
            gauges: Gauges::default(),
            diary: None,
            calibration,
            lines: Lines::default(),
            uploads: Uploads::default(),
            network,
            rng: ChaCha8Rng::seed_from_u64(plan.seed),
            armed: Default::default(),
            agenda: BTreeMap::new(),
            scheduled: 0,
            wiretap: Default::default(),
            last_sent: (HOSTS, Bytes::new(), Class::Other),
            fingerprint: DefaultHasher::new(),
            trace,
        }
    }

    pub fn play(&mut self) -> Verdict {
        let plan = self.facts.plan;
        for host in (0..SEATS).filter(|host| !plan.down.contains(*host)) {
            let delay = Duration::from_millis(self.rng.random_range(0..1000));
            self.schedule(delay, Happening::Start(host, Restart::reboot(Disk::Kept)));
        }
        for (index, (Range { start, end }, _)) in plan.faults.iter().enumerate() {
            self.schedule(*start, Happening::Begin(index));
            self.schedule(*end, Happening::End(index));
        }
        for upload in &plan.uploads {
            self.schedule(upload.at, Happening::Upload(*upload));
        }
        if plan.script.is_some() {
            self.schedule_posts();
        }
        self.schedule(plan.cut(Period(1)), Happening::Watch(Period(1)));
        let round_ends = |period: Period| plan.cut(period.next()) - plan.schedule().skew();
        for period in (1..=plan.periods).map(Period) {
            let due = plan.cut(period) + plan.round_length();

            self.schedule(due, Happening::Deadline(period));
            self.schedule(round_ends(period), Happening::RoundEnds(period));
        }
        while let Some(((at, _), happening)) = self.agenda.pop_first()
            && at <= round_ends(Period(plan.periods))
            && !self.is_too_long()
            && !(at.as_secs() > self.facts.now.as_secs() && self.is_over())
        {
            self.facts.now = at;
            self.gauges.effort += EFFORT_OF_A_HAPPENING;
            self.happen(*happening)?;
        }
        self.checks.finish(&self.facts, &mut self.gauges)
    }

    fn is_too_long(&self) -> bool {
        (self.facts.plan.most_effort).is_some_and(|most| self.gauges.effort > most)
    }

    fn is_over(&self) -> bool {
        self.is_script_over() && self.checks.receipts.owed(&self.facts).next().is_none()
    }

    /// Whether a script's last document and its honest relays' receipts have come. Its uploaders then
    /// stop, and it ends when they have their answers.
    pub fn is_script_over(&self) -> bool {
        let Facts { plan, hosts, .. } = &self.facts;
        let is_owing = |host: &usize| self.facts.is_honest(*host) && !plan.down.contains(*host);
        plan.script.is_some()
            && self.uploads.are_over()
            && ((0..SEATS).map(|seat| self.holder(seat)).filter(is_owing))
                .all(|host| hosts[host].machine.serves().0 >= plan.periods)
    }

    /// Who holds a seat now, as a relay that follows the list knows.
    pub fn holder(&self, seat: usize) -> usize {
        self.facts.committees[self.checks.documents.epoch()][seat]
    }

    fn is_running(&self, host: usize, started: Duration) -> bool {
        let process = self.facts.hosts[host].process.as_ref();
        process.is_some_and(|process| process.started == started)
    }

    /// Posts a descriptor to an authority, and returns the upload's ticket.
    pub fn upload(
        &mut self,
        origin: usize,
        descriptor: SignedDescriptor,
        sender: Option<IpAddr>,
    ) -> u64 {
        let (bytes, name) = (descriptor.bytes().clone(), descriptor.profile().identity);
        let ticket = (self.checks.receipts).uploaded(&self.facts, origin, descriptor);
        self.log(origin, || {
            format!("upload {ticket} of {name:.8} from {sender:?}")
        });
        self.give(
            origin,
            Duration::ZERO,
            Input::Upload {
                sender,
                ticket,
                bytes,
            },
        );
        ticket
    }

    fn happen(&mut self, happening: Happening) -> Verdict {
        let now = self.facts.now;
        match happening {
            Happening::Input(host, started, source, input) => {
                let process = self.facts.hosts[host].process.as_mut();
                let Some(process) = process.filter(|process| process.started == started) else {
                    return Ok(());
                };
                process.push(source, input);
                if self.facts.plan.script.is_none() {
                    return self.step(host);
                }
                self.wake(host, now + GATHERING);
                Ok(())
            }
            Happening::Actions(host, started, actions) => {
                for action in actions {
                    if self.is_running(host, started) {
                        self.perform(host, action)?;
                    }
                }
                Ok(())
            }
            Happening::Acknowledgement(channel) => {
                self.take_acknowledgement(channel);
                Ok(())
            }
            Happening::LineTurn(channel) => {
                self.take_line_turn(channel);
                Ok(())
            }
            Happening::Post(post) => self.make_post(post),
            Happening::Tick(host) => {
                let process = self.facts.hosts[host].process.as_mut();
                let is_due = process
                    .is_some_and(|process| process.wakeup.take_if(|at| *at == now).is_some());
                if is_due { self.step(host) } else { Ok(()) }
            }
            Happening::Start(host, restart) => self.start(host, restart),
            Happening::Begin(index) => self.begin(index),
            Happening::End(index) => self.end(index),
            Happening::Upload(upload) => self.run_command(upload),
            Happening::Deadline(period) => self.checks.at_deadline(&self.facts, period),
            Happening::Watch(period) => {
                let plan = self.facts.plan;
                let next = now + WATCH_INTERVAL;
                // The fastest clocks may then have opened the next round.
                let is_over = next + plan.schedule().skew() > plan.cut(period.next());
                self.schedule(
                    next,
                    Happening::Watch(if is_over { period.next() } else { period }),
                );
                self.check_told_time()?;
                self.checks.in_round(&self.facts, period)
            }
            Happening::RoundEnds(period) => {
                self.reinstall_handovers();
                self.checks.at_end_of_round(&self.facts, period)
            }
        }
    }

    /// Schedules an input for the host's present process, if it has one.
    pub fn give(&mut self, host: usize, delay: Duration, input: Input) {
        let source = match input {
            Input::Upload { .. } => Source::Uploads,
            Input::Probed { .. } => Source::Probes,
            _ => Source::Local,
        };
        self.give_from(source, host, delay, input);
    }

    pub fn give_from(&mut self, source: Source, host: usize, delay: Duration, input: Input) {
        if let Some(process) = &self.facts.hosts[host].process {
            self.schedule(
                self.facts.now + delay,
                Happening::Input(host, process.started, source, input),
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

impl Simulation<'_> {
    pub(crate) fn note_in_diary(&mut self, host: usize, action: &Action) {
        let Some(diary) = &mut self.diary else { return };
        let told = match action {
            Action::Event(event) => Told::Event(event.clone()),
            Action::Publish(document) => Told::Document(document.clone()),
            _ => return,
        };
        diary.push((self.facts.now, host, told));
    }
}
