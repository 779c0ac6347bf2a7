//! The protocol's thread: it feeds the [`Node`], and never waits for a socket or a sync.

use std::{mem, sync::Arc, time::Duration};

use lanternway_format::{Epoch, Period, Trust};
use lanternway_judge::prober::{Newcomers, Prober, Target};
use lanternway_protocol::{Action, Event, Input, Node, Now, Pace};
use lanternway_server::Archive;
use tokio::runtime::Handle;

use crate::{
    committer::Outlet,
    inbox::{Closed, Source},
    link::Links,
    state::State,
};

/// How long inputs are handled before a tick. A turn is longer after a slow tick, or ticks would
/// take most of the time just when there is a backlog.
const SHORTEST_TURN: Duration = Duration::from_millis(2);
const LONGEST_TURN: Duration = Duration::from_millis(40);

/// How long uploads are left to gather. Each turn costs a tick, three syncs and a packet to each peer.
const NAP: Duration = Duration::from_millis(40);

/// The system clock may step, so a wait is never longer than this.
const MAX_WAIT: Duration = Duration::from_secs(1);

pub struct Driver {
    pub node: Box<dyn Node>,
    pub state: Arc<State>,
    pub archive: Archive,
    pub links: Arc<Links>,
    pub prober: Arc<Prober>,
    pub newcomers: Arc<Newcomers<Source>>,
    pub prober_runtime: Handle,
    /// To the [`Committer`](crate::committer::Committer), which keeps their order.
    pub ordered: Outlet,
}

/// The machine's two clocks. The protocol takes any change between them for a jump, also across a restart.
#[expect(
    clippy::disallowed_methods,
    reason = "the protocol decides whether to believe it"
)]
pub fn machine_clocks() -> Now {
    loop {
        let (before, wall, monotonic) = (since_boot(), lanternway_net::system_time(), since_boot());
        // Otherwise the thread was put aside between the readings.
        if monotonic - before < Duration::from_millis(1) {
            return Now { wall, monotonic };
        }
    }
}

/// Unlike [`std::time::Instant`], it goes on while the machine is suspended.
pub fn since_boot() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    time.try_into().expect("a time that isn't negative")
}

impl Driver {
    /// Runs until the inbox is closed or the committer is gone.
    pub fn run(mut self) -> Result<(), Closed> {
        let (mut wait, mut turn) = (Duration::ZERO, SHORTEST_TURN);
        let mut next_pace = Duration::ZERO;
        loop {
            let mut ordered = Vec::new();
            self.handle_inputs(wait, turn, &mut ordered)?;
            let started = since_boot();
            if started >= next_pace {
                next_pace = started + Pace::INTERVAL;
                (self.node).handle(Input::Pace(self.links.pace()), machine_clocks());
            }
            self.node.handle(Input::Tick, machine_clocks());
            self.state.told_time.send_replace(self.node.time());
            turn = (4 * (since_boot() - started)).clamp(SHORTEST_TURN, LONGEST_TURN);
            self.take_actions(Source::Uploads, &mut ordered)?;
            if !ordered.is_empty() {
                self.ordered.send(ordered)?;
            }
            let until_wakeup = || (self.node.wakeup()).saturating_sub(since_boot());
            self.state.inbox.nap(until_wakeup().min(NAP));
            wait = until_wakeup().min(MAX_WAIT);
        }
    }

    fn handle_inputs(
        &mut self,
        mut patience: Duration,
        turn: Duration,
        ordered: &mut Vec<Action>,
    ) -> Result<(), Closed> {
        let mut spent = Duration::ZERO;
        while spent < turn
            && let Some(item) = self.state.inbox.pop(patience)?
        {
            let now = machine_clocks();
            for input in item.inputs {
                self.node.handle(input, now);
            }
            self.take_actions(item.source, ordered)?;
            let took = since_boot() - now.monotonic;
            self.state.inbox.charge(item.source, took);
            spent += took;
            patience = Duration::ZERO;
        }
        Ok(())
    }

    /// Probes count against `cause`. Those that a tick asks for are for our own uploads.
    fn take_actions(&mut self, cause: Source, ordered: &mut Vec<Action>) -> Result<(), Closed> {
        let mut publishes = false;
        while let Some(action) = self.node.poll_action() {
            publishes |= matches!(action, Action::Publish(_));
            match action {
                Action::Probe {
                    identity,
                    address,
                    probe_port,
                } => {
                    let (newcomers, inbox) = (self.newcomers.clone(), self.state.inbox.clone());
                    let list = self.state.list.borrow().clone();
                    let listed = list.as_ref().and_then(|list| list.entry(&identity));
                    let mut target = Target {
                        identity,
                        address,
                        probe_port,
                        onion_key: listed.map(|entry| entry.profile.onion_key),
                        is_cache: listed.is_some_and(|entry| {
                            entry.profile.role == lanternway_format::Role::Cache
                        }),
                    };
                    target.onion_key = self.state.knowledge.unlisted.next_onion_key(target);
                    self.prober_runtime.spawn(async move {
                        // Its batch waits for an answer, even after a panic.
                        let admitted = std::panic::AssertUnwindSafe(newcomers.admit(cause, target));
                        let reachable = futures_util::FutureExt::catch_unwind(admitted)
                            .await
                            .unwrap_or(false);
                        let probed = Input::Probed {
                            identity,
                            address,
                            reachable,
                        };
                        inbox.push(Source::Probes, vec![probed], None);
                    });
                }
                Action::Load(period) => self.load(period),
                Action::Peers { trust, epoch } => self.set_members(trust, epoch),
                // Clients are let in only once the documents before this event are served.
                Action::Event(Event::CaughtUp | Event::HasFreshDocument | Event::Awaits { .. }) => {
                    ordered.push(action)
                }
                // These must keep their order with those.
                Action::Event(ref event @ (Event::Lost(_) | Event::Displaced)) => {
                    self.links.set_closed(matches!(event, Event::Displaced));
                    ordered.push(action);
                }
                Action::Event(Event::Number(number)) => self.links.set_number(number),
                Action::Event(event) => self.take_event(event),
                Action::Store { .. }
                | Action::Send { .. }
                | Action::Reply { .. }
                | Action::Publish(_) => ordered.push(action),
            }
        }
        // The protocol's next step is a long one, and caches are waiting for the document.
        if publishes {
            self.ordered.send(mem::take(ordered))?;
        }
        Ok(())
    }

    fn load(&self, period: Period) {
        let (archive, inbox) = (self.archive.clone(), self.state.inbox.clone());
        self.prober_runtime.spawn_blocking(move || {
            // The archive fetches what is missing or damaged, and the protocol asks again.
            if let Ok(Some(document)) = archive.load(period) {
                inbox.push(Source::Local, vec![Input::Archived(document)], None);
            }
        });
    }

    fn take_event(&self, event: Event) {
        match event {
            Event::ClockJumped { time, .. } => self.state.clock.run_from(time),
            Event::JumpEnded { .. } => self.state.clock.follow_system(),
            _ => {}
        }
        self.state.record().add_event(event, self.state.clock.now());
    }

    fn set_members(&self, trust: Trust, epoch: Epoch) {
        let identity = self.state.signer.borrow().identity;
        let members = trust.committee().members();
        if let Some(own) = members.iter().find(|member| member.identity == identity) {
            self.prober.name.send_replace(own.name.clone());
        }
        self.state.record().trust = trust.clone();
        self.links.set_members(trust, epoch);
    }
}
