//! What an authority's process has in the lab and not in the product: a tap round its protocol.
//!
//! The tap reports to the supervisor over the process's standard output, which is a socket. So its
//! reports outlive a kill and a full disk, and it can wait at a step for a fault to begin.

use std::collections::{BTreeMap, HashSet};
use std::io::{self, BufRead, BufReader};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use lanternway_authority::Context;
use lanternway_format::{
    Body, Digest, DocumentId, Endorsement, Network, Period, PublicKey, Purpose, Receipt, Seat,
    Timestamp, UnverifiedDocument,
};
use lanternway_liars::{Liar, Plot};
use lanternway_net::system_time;
use lanternway_protocol::{
    self as protocol, Action, Authority, Input, Lane, Message, Node, Now, Signed,
};
use serde::{Deserialize, Serialize};

use crate::layout::Role;
use crate::plan::{self, Start};
use crate::record::{self, Event, Traffic};
use crate::scenario::{Kind, Step};
use crate::stage::Stage;

/// A liar can cause any number of refusals.
const MAX_REFUSALS_A_ROUND: usize = 20;

/// From the tap to the supervisor.
#[derive(Serialize, Deserialize)]
pub enum Report {
    Event(Timestamp, Event),
    /// The tap waits for [`Order::Go`].
    Step(Period, Step),
}

/// From the supervisor to the tap.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Order {
    /// Also given once at the start, after the clock.
    Go,
    Clock {
        offset_ms: i64,
    },
    Disk {
        sync_ms: u64,
    },
}

/// The `wrap` of this seat's authority: the tap, and inside it any lies.
pub fn wrap(
    stage: &Stage,
    seat: usize,
) -> anyhow::Result<impl FnOnce(Authority, &Context) -> Box<dyn Node> + Send + use<>> {
    let (mut lies, mut armed, mut accomplices) = (Vec::new(), HashSet::new(), BTreeMap::new());
    let mut upgrades = BTreeMap::new();
    for episode in plan::episodes(stage)? {
        let Role::Authority(other) = episode.role else {
            continue;
        };
        match (&episode.kind, episode.start) {
            (Kind::Lie { how }, _) if other == seat => {
                lies.push((stage.period(episode.round), *how))
            }
            (Kind::Lie { .. }, _) => drop(accomplices.insert(
                other,
                stage.prepared.authorities()[other].keyring().signer()?,
            )),
            (Kind::Upgrade { back }, Start::At(time)) if other == seat && time <= system_time() => {
                upgrades.insert(time, !back);
            }
            (_, Start::Step(period, step, _)) if other == seat => {
                armed.insert((period, step));
            }
            _ => {}
        }
    }
    let nodes = stage.prepared.authorities();
    let keyring = stage.placed(Role::Authority(seat))?.keyring();
    let liars = accomplices.keys().chain([&seat]);
    let identities = liars
        .filter(|_| !lies.is_empty())
        .map(|liar| lanternway_files::config::read_key(&nodes[*liar].identity_file()))
        .collect::<Result<_, _>>()?;
    let runtime_dir = stage.placed(Role::Authority(seat))?.runtime_dir();
    let runtime_dir = runtime_dir.expect("an authority has one");
    let (supervisor, seed) = (Supervisor::connect(runtime_dir)?, stage.layout.seed);
    Ok(
        move |mut authority: Authority, context: &Context| -> Box<dyn Node> {
            if let Some((_, true)) = upgrades.pop_last() {
                authority = authority.with_merges(lanternway_liars::upgraded_merges());
            }
            let mut node: Box<dyn Node> = Box::new(authority);
            if !lies.is_empty() {
                let plan = move |now| {
                    lies.iter()
                        .filter(|(period, _)| *period == now)
                        .map(|(_, how)| *how)
                        .collect()
                };
                let (network, signer) = (context.network.clone(), context.signer.clone());
                node = Box::new(Liar::new(
                    node,
                    Plot {
                        network,
                        signer,
                        accomplices: accomplices.into_values().collect(),
                        identities,
                        // A key that is there already is this one: both follow from the serial.
                        install_key: Box::new(move |signer| drop(keyring.add_signer(signer))),
                        seed,
                        plan: Box::new(plan),
                    },
                ));
            }
            Box::new(Tap {
                node,
                supervisor,
                network: context.network.clone(),
                seat: Seat(seat as u8),
                armed,
                now: Now::default(),
                last_sent: Bytes::new(),
                voted: Period(0),
                round: Round::default(),
            })
        },
    )
}

struct Supervisor {
    socket: UnixStream,
    go: mpsc::Receiver<()>,
    clock_offset_ms: Arc<AtomicI64>,
}

impl Supervisor {
    fn connect(runtime_dir: PathBuf) -> anyhow::Result<Self> {
        let socket = UnixStream::from(io::stdout().as_fd().try_clone_to_owned()?);
        let (orders, clock_offset_ms) = (
            BufReader::new(socket.try_clone()?),
            Arc::new(AtomicI64::new(0)),
        );
        let ((release, go), clock) = (mpsc::channel(), clock_offset_ms.clone());
        std::thread::spawn(move || {
            for order in orders
                .lines()
                .map_while(|line| serde_json::from_str(&line.ok()?).ok())
            {
                match order {
                    Order::Go => drop(release.send(())),
                    Order::Clock { offset_ms } => clock.store(offset_ms, Ordering::Relaxed),
                    Order::Disk { sync_ms } => lanternway_slow_disk::slow_down(
                        Duration::from_millis(sync_ms),
                        &runtime_dir,
                    ),
                }
            }
        });
        go.recv()?;
        Ok(Self {
            socket,
            go,
            clock_offset_ms,
        })
    }

    fn report(&self, report: &Report) {
        // With the supervisor gone, nothing that this authority does would be on the record.
        if record::write_line(&self.socket, report).is_err() {
            std::process::exit(1);
        }
    }

    fn record(&self, event: Event) {
        self.report(&Report::Event(system_time(), event));
    }
}

struct Tap {
    node: Box<dyn Node>,
    supervisor: Supervisor,
    network: Arc<Network>,
    seat: Seat,
    /// The steps at which a fault is due.
    armed: HashSet<(Period, Step)>,
    /// By the true clock.
    now: Now,
    /// A message to all is the same bytes each time, and is looked into once.
    last_sent: Bytes,
    /// The latest period that this process has sent a vote in.
    voted: Period,
    round: Round,
}

/// What is counted, or recorded only once, between one cut and the next.
#[derive(Default)]
struct Round {
    period: Period,
    sent_bytes: BTreeMap<(PublicKey, Lane), u64>,
    signatures: HashSet<(DocumentId, Endorsement)>,
    votes: HashSet<Period>,
    acknowledged: HashSet<(Digest, Period)>,
    refusals: usize,
}

impl Node for Tap {
    fn handle(&mut self, input: Input, now: Now) {
        self.now = now;
        let period = self.network.schedule().round_at(now.wall);
        if period != self.round.period {
            self.report_traffic();
            self.round = Round {
                period,
                ..Round::default()
            };
        }
        let wall = Timestamp(
            now.wall
                .0
                .saturating_add_signed(self.supervisor.clock_offset_ms.load(Ordering::Relaxed)),
        );
        self.node.handle(input, Now { wall, ..now });
    }

    fn poll_action(&mut self) -> Option<Action> {
        let action = self.node.poll_action()?;
        match &action {
            Action::Send {
                to, lane, bytes, ..
            } => {
                *self.round.sent_bytes.entry((*to, *lane)).or_default() += bytes.len() as u64;
                if *lane != Lane::Uploads && *bytes != self.last_sent {
                    self.last_sent = bytes.clone();
                    Message::decode(bytes)
                        .iter()
                        .for_each(|message| self.sending(message));
                }
            }
            Action::Publish(document) => {
                self.report_traffic();
                self.reach(document.period(), Step::Publish);
                document
                    .signatures()
                    .iter()
                    .for_each(|each| self.signature(document.id(), each));
                self.supervisor.record(Event::Published {
                    period: document.period(),
                    signatures: document.signatures().len(),
                    merge: document.body().merge_version,
                });
            }
            Action::Reply {
                result: Ok(receipt),
                ..
            } => self.acknowledging(receipt),
            Action::Event(event) => self.event(event),
            _ => {}
        }
        Some(action)
    }

    fn time(&self) -> Option<Now> {
        self.node.time()
    }

    fn wakeup(&self) -> Duration {
        let next_cut = self.network.schedule().cut(self.round.period.next());
        self.node
            .wakeup()
            .min(self.now.monotonic + next_cut.since(self.now.wall))
    }
}

impl Tap {
    /// At each cut, and at publication too, because a kill would lose the counts.
    fn report_traffic(&mut self) {
        for ((peer, lane), bytes) in std::mem::take(&mut self.round.sent_bytes) {
            let class = match lane {
                Lane::Round => Traffic::Round,
                Lane::Uploads => Traffic::Upload,
                Lane::Bulk => Traffic::Other,
            };
            let peer = self
                .network
                .founders()
                .seat_of(&peer)
                .map_or_else(|| peer.to_string(), name);
            self.supervisor.record(Event::Traffic {
                period: self.round.period,
                peer,
                class,
                bytes,
            });
        }
    }

    /// Only the origin's own record can tell whether a receipt came before its vote or after.
    fn acknowledging(&mut self, receipt: &Receipt) {
        let (batch, listed_from) = (receipt.batch.digest(), receipt.listed_from());
        if self.round.acknowledged.insert((batch, listed_from)) {
            self.supervisor.record(Event::Acknowledged {
                batch,
                listed_from,
                voted: self.voted,
            });
        }
    }

    fn sending(&mut self, message: &Message) {
        match message {
            Message::Vote(vote) => self.claim(&vote.signed),
            Message::VoteInBrief(brief) => self.claim(&brief.vote.signed),
            Message::Propose(proposal) => self.claim(&proposal.signed),
            Message::Claim(signed) => self.claim(signed),
            Message::Equivocation(proof) => [&proof.first, &proof.second]
                .into_iter()
                .for_each(|signed| self.claim(signed)),
            Message::Published { id, signatures } => {
                signatures.iter().for_each(|each| self.signature(*id, each))
            }
            _ => {}
        }
    }

    fn claim(&mut self, signed: &Signed) {
        let period = signed.claim.period;
        let step = match signed.claim.purpose() {
            Purpose::Vote => Step::Vote,
            Purpose::Proposal => Step::Propose,
            Purpose::Prepare => Step::Prepare,
            Purpose::Commit => Step::Commit,
            Purpose::Document => Step::Sign,
            _ => return,
        };
        let is_own = signed.seat() == self.seat;
        if is_own {
            self.reach(period, step);
        }
        match step {
            Step::Vote if is_own && self.round.votes.insert(period) => {
                self.voted = self.voted.max(period);
                self.supervisor.record(Event::Vote { period })
            }
            Step::Sign => self.signature(
                DocumentId {
                    period,
                    digest: signed.claim.subject,
                },
                &signed.endorsement,
            ),
            _ => {}
        }
    }

    fn reach(&mut self, period: Period, step: Step) {
        let is_due = |it: &(Period, Step)| it.0 == period && it.1.is_due_at(step);
        for (_, step) in self.armed.extract_if(is_due) {
            self.supervisor.report(&Report::Step(period, step));
            let _ = self.supervisor.go.recv();
        }
    }

    fn signature(&mut self, id: DocumentId, endorsement: &Endorsement) {
        if self.round.signatures.insert((id, *endorsement)) {
            let rendered = UnverifiedDocument::new(Body::default(), vec![*endorsement]);
            let line = String::from_utf8_lossy(rendered.text())
                .lines()
                .last()
                .unwrap_or_default()
                .to_owned();
            self.supervisor.record(Event::Signature {
                period: id.period,
                digest: id.digest,
                line,
            });
        }
    }

    fn event(&mut self, event: &protocol::Event) {
        use protocol::Event::{Clock, Decided, Equivocation, Evidence, Refused, Signed, Step};
        let what = match event {
            Clock { .. } | Evidence(_) | Signed { .. } | protocol::Event::Took { .. } => return,
            Step { seat, .. } if *seat != self.seat => return,
            Equivocation(proof) => {
                return self.supervisor.record(Event::Accused {
                    authority: name(proof.first.seat()),
                });
            }
            Decided { period, view, .. } => {
                return self.supervisor.record(Event::Decided {
                    period: *period,
                    view: *view,
                });
            }
            Refused { from, cause } => {
                self.round.refusals += 1;
                if self.round.refusals > MAX_REFUSALS_A_ROUND {
                    return;
                }
                let from = from
                    .and_then(|from| self.network.founders().seat_of(&from))
                    .map(name);
                format!(
                    "Refused from {}: {cause}",
                    from.as_deref().unwrap_or("itself")
                )
            }
            other => format!("{other:?}"),
        };
        self.supervisor.record(Event::Protocol { what });
    }
}

fn name(seat: Seat) -> String {
    Role::Authority(seat.index()).name()
}
