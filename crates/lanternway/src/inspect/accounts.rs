//! Every authority's unsigned account of the network, and which of them to go by.
//!
//! Each is checked against the network file alone. An authority may have missed a hand-over's
//! replacement, or lie about it, so no answer decides what is believed of another.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use futures_util::future::join_all;
use lanternway_format::{Committee, Epoch, Member, Span, Trust};
use lanternway_monitor::Status;
use lanternway_net::{Endpoint, system_time, wire::STATUS_PATH};

use super::{
    source::{Servers, report},
    table::printable,
};

/// What one server said.
pub struct Account {
    pub status: Status,
    /// With the hand-overs that it names, pending ones included.
    pub trust: Trust,
    /// The committee of its newest document.
    pub sitting: Committee,
    /// How far its clock is ahead of this machine's, at the least. It is negative if it is behind.
    clock_ahead: Span,
}

/// Each server that was asked. At least one has answered.
pub struct Accounts(pub Vec<(Endpoint, anyhow::Result<Account>)>);

impl Accounts {
    /// Asks the founders, and every sitting or coming member that any answer names.
    pub async fn gather(servers: &Servers) -> anyhow::Result<Self> {
        let founding = Trust::new(servers.network()?);
        let mut accounts = Self(Vec::new());
        accounts
            .follow(servers, &founding, founding.committee())
            .await;
        // The founders may all have gone, and those that linger may know none of their successors.
        if accounts.answered().count() < founding.committee().quorum()
            && let Ok(later) = servers.trust_of_fallbacks(founding.network().clone()).await
        {
            accounts.follow(servers, &founding, later.committee()).await;
        }
        match &accounts.0[..] {
            _ if accounts.answered().next().is_some() => Ok(accounts),
            [(server, Err(cause)), ..] => bail!(
                "no authority gave its status; {server}: {}",
                printable(format_args!("{cause:#}"))
            ),
            _ => bail!("no authority has a URL"),
        }
    }

    async fn follow(&mut self, servers: &Servers, founding: &Trust, first: &Committee) {
        let mut named = servers.of(first);
        loop {
            let mut unasked = Vec::new();
            for server in named {
                if !unasked.contains(&server) && self.0.iter().all(|(asked, _)| *asked != server) {
                    unasked.push(server);
                }
            }
            if unasked.is_empty() {
                return;
            }
            let answers = join_all(unasked.iter().map(|server| ask(server, founding))).await;
            named = (answers.iter().flatten())
                .flat_map(|account| [&account.sitting, account.trust.committee()])
                .flat_map(|committee| servers.of(committee))
                .collect();
            self.0.extend(unasked.into_iter().zip(answers));
        }
    }

    pub fn answered(&self) -> impl Iterator<Item = (&Endpoint, &Account)> {
        (self.0.iter()).filter_map(|(server, answer)| Some((server, answer.as_ref().ok()?)))
    }

    /// How far the authorities' clocks are ahead of this machine's. It is the median, so that liars don't choose it.
    pub fn clock_ahead(&self) -> Span {
        let mut offsets_ms = Vec::from_iter(self.answered().map(|(_, it)| it.clock_ahead.0));
        offsets_ms.sort();
        Span(offsets_ms[offsets_ms.len() / 2])
    }

    /// One that was cut off blames everybody, and a liar anybody. So this is the account that differs
    /// least from the others in its news, and then the one whose verdicts on the rounds are shared most.
    ///
    /// Liars can make honest accounts differ, by failing for only some of them. So first of all, the account
    /// must have no more to spare than some honest one has.
    pub fn most_agreed(&self) -> (&Endpoint, &Account) {
        let accounts: Vec<_> = self.answered().collect();
        let statuses = || accounts.iter().map(|(_, account)| &account.status);
        let all_news: Vec<_> = statuses().map(news).collect();
        let all_verdicts: Vec<_> = statuses().map(verdicts).collect();
        let support = |index: &usize| {
            let (news, own) = (&all_news[*index], &all_verdicts[*index]);
            let differences = all_news
                .iter()
                .map(|other| news.symmetric_difference(other).count());
            let shared = (all_verdicts.iter().flatten())
                .filter(|(period, verdict)| own.get(period) == Some(verdict));
            let (_, account) = accounts[*index];
            let spare = account.status.outlook.spare();
            let as_hopeful = statuses().filter(|other| other.outlook.spare() >= spare);
            (
                as_hopeful.count() > account.sitting.liars(),
                std::cmp::Reverse(differences.sum::<usize>()),
                shared.count(),
            )
        };
        let best = (0..accounts.len()).rev().max_by_key(support);
        accounts[best.expect("one has answered")]
    }
}

impl Account {
    /// The sitting member whose URL this is.
    pub fn sitting_at(&self, server: &Endpoint) -> Option<&Member> {
        let mut members = self.sitting.members().iter();
        members.find(|member| is_at(member, server))
    }

    /// That, or else the latest member that had this URL or is to have it.
    pub fn member_at(&self, server: &Endpoint) -> Option<&Member> {
        let founders = self.trust.network().founders().members().iter();
        let mut members = founders.chain(self.trust.handovers().iter().map(|it| &it.member));
        (self.sitting_at(server)).or_else(|| members.rfind(|member| is_at(member, server)))
    }
}

fn is_at(member: &Member, server: &Endpoint) -> bool {
    member.url.parse().ok().as_ref() == Some(server)
}

async fn ask(server: &Endpoint, founding: &Trust) -> anyhow::Result<Account> {
    let asked = system_time();
    let status: Status = report(server, STATUS_PATH).await?;
    let nearest = status.now.max(asked).min(system_time());
    ensure!(
        status.format == Status::FORMAT,
        "its status has format {}, which this release doesn't read",
        status.format
    );
    ensure!(
        status.network == founding.network().id(),
        "it belongs to another network"
    );
    let trust = founding.extended_as_recorded(&status.handovers)?;
    // An authority holds a document a moment before it records that one's hand-over.
    let epoch = Epoch(status.epoch.min(trust.handovers().len()) as u32);
    let sitting = trust.committee_at(epoch).context("it names no committee")?;
    Ok(Account {
        sitting: Committee::clone(sitting),
        clock_ahead: Span::between(nearest, status.now),
        status,
        trust,
    })
}

/// What an account says of the network now, in pieces that honest ones mostly share.
fn news(status: &Status) -> BTreeSet<String> {
    let outlook = &status.outlook;
    let figures = [
        format!("newest {} {}", status.newest, status.relays),
        format!("in use {} {}", outlook.in_use, outlook.usable_until),
        format!("epoch {}", status.epoch),
        format!("spare {} {:?}", outlook.spare(), outlook.level()),
    ];
    // Links are counted one by one, since a liar can tell each peer of other broken ones.
    let links = BTreeSet::from_iter(status.links.lines());
    let alerts = (status.alerts.iter()).filter(|alert| !alert.own && !links.contains(&alert.text));
    let alerts = alerts.map(|alert| format!("{}: {}", alert.level, alert.text));
    let accused = (status.proofs.iter()).map(|proof| format!("accused {}", proof.accused));
    figures.into_iter().chain(alerts).chain(accused).collect()
}

/// By period, how the round went and who was blamed at which step.
fn verdicts(status: &Status) -> BTreeMap<u64, impl PartialEq> {
    let rounds = status.rounds.iter().take(Status::ROUNDS);
    let seen = rounds.filter(|round| round.outcome.is_judged());
    seen.map(|round| {
        let blamed = round.lapses().map(|(name, lapse)| (name, lapse.step));
        (round.period.0, (round.outcome, Vec::from_iter(blamed)))
    })
    .collect()
}
