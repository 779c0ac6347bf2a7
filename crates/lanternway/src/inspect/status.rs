//! `status`: one authority's account of the rounds, and every authority's word on itself.

mod shared;
mod splits;
mod votes;

use std::{collections::BTreeMap, fmt};

use clap::Args;
use lanternway_format::{Period, PublicKey, Span, Word};
use lanternway_monitor::{
    Alert, Level, NoPass, Peer, Proof, Reboot, Round, SittingOut, Status, Survey,
};
use lanternway_net::Endpoint;
use serde::Serialize;

use super::{
    accounts::{Account, Accounts},
    proofs,
    source::Servers,
    table::{joined, or_dash, printable, table},
};
use crate::output::Output;

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    servers: Servers,
}

#[derive(Serialize)]
struct Report<'a> {
    /// Whose account the flattened fields are.
    source: &'a Endpoint,
    #[serde(flatten)]
    status: &'a Status,
    votes: Option<Survey>,
    answers: Vec<Answer<'a>>,
    /// The servers that can't open the network file's sealing key for them.
    wrong_sealing_keys: Vec<String>,
    /// What it couldn't see, beside the `answers` that failed.
    not_checked: Vec<String>,
    /// How far the authorities' clocks are ahead of this machine's, if that is enough to matter.
    clocks_ahead_ms: Option<i64>,
}

/// What one authority said of itself.
#[derive(Serialize)]
struct Answer<'a> {
    server: &'a Endpoint,
    name: Option<&'a Word>,
    /// The sitting member whose URL this is.
    #[serde(skip)]
    seated: Option<PublicKey>,
    failure: Option<String>,
    newest: Option<Period>,
    sitting_out: Option<SittingOut>,
    reboot: Option<Reboot>,
    reboot_advice: Option<String>,
    reboot_check: Option<&'static str>,
    used_through: Option<Period>,
    /// Whether it runs by other void periods than this command's network file has.
    has_other_void_periods: bool,
    alerts: Vec<&'a Alert>,
}

pub async fn run(options: &Options, output: &Output) -> anyhow::Result<()> {
    let accounts = Accounts::gather(&options.servers).await?;
    let (source, agreed) = accounts.most_agreed();
    // Authorities sign the tables as they stand, so a repeated one counts, and so does their order.
    let own_void = &agreed.trust.network().file().void;
    let answers = accounts.0.iter().map(|(server, answer)| {
        let status = answer.as_ref().ok().map(|account| &account.status);
        let alerts = status.iter().flat_map(|status| &status.alerts);
        Answer {
            server,
            name: agreed.member_at(server).map(|member| &member.name),
            seated: agreed.sitting_at(server).map(|member| member.identity),
            failure: answer.as_ref().err().map(|cause| format!("{cause:#}")),
            newest: status.map(|status| status.newest),
            sitting_out: status.and_then(|status| status.sitting_out),
            reboot: status.map(|status| status.reboot),
            reboot_advice: status.map(Status::reboot_advice),
            reboot_check: status.map(|it| NoPass::word(it.may_reboot().as_ref().err())),
            used_through: status.map(|status| status.used_through),
            has_other_void_periods: status.is_some_and(|status| status.void != *own_void),
            alerts: alerts.filter(|it| it.own && !it.is_accusation()).collect(),
        }
    });
    let [wrong_sealing_keys, untested] = match options.servers.from {
        Some(_) => Default::default(),
        None => super::sealing::locked_out(agreed.trust.network(), &agreed.sitting).await,
    };
    // Authorities whose clocks are wrong together notice nothing. This machine's clock needn't be as good as
    // theirs, so it counts only from the offset at which a list that they call on time would be late.
    let (schedule, not_first) = (agreed.trust.network().schedule(), Period(2));
    let slack = (schedule.valid_after(not_first)).since(schedule.deadline(not_first));
    let clocks_ahead_ms = Some(accounts.clock_ahead().0)
        .filter(|ms| u128::from(ms.unsigned_abs()) > slack.as_millis());
    let mut status = shared::status(agreed, &accounts);
    (status.alerts).extend(splits::alerts(&accounts, agreed.trust.network()).await);
    // A member that is down has a warning already.
    let is_named = |url: &String| {
        (accounts.0.iter())
            .any(|(server, answer)| answer.is_err() && url.parse().ok().as_ref() == Some(server))
    };
    let untested = untested.into_iter().filter(|url| !is_named(url));
    let mut not_checked = Vec::from_iter(
        untested.map(|url| format!("the sealing key of {url}, which is down or busy")),
    );
    not_checked.extend(add_all_proofs(&options.servers, &mut status, agreed, &accounts).await);
    let report = Report {
        not_checked,
        wrong_sealing_keys,
        clocks_ahead_ms,
        source,
        status: &status,
        votes: votes::gather(&accounts, agreed).await,
        answers: answers.collect(),
    };
    output.report(&report, &report)
}

/// A proof speaks for itself, so one holder is enough. One that can't be fetched counts only on the word of more
/// members than can lie, even if it is in the account that is shown. Returns why any other wasn't checked.
async fn add_all_proofs(
    servers: &Servers,
    status: &mut Status,
    agreed: &Account,
    accounts: &Accounts,
) -> Vec<String> {
    let members =
        || (accounts.answered()).filter(|(server, _)| agreed.sitting_at(server).is_some());
    status.proofs.retain(|proof| {
        let accusers = members().filter(|(_, it)| has_like(&it.status, proof));
        accusers.count() > agreed.sitting.liars()
    });
    let (convictions, faults) =
        proofs::collect(servers, accounts, |it| !has_like(status, it)).await;
    (status.proofs).extend(convictions.into_iter().map(|it| it.proof));
    status.alerts.retain(|it| !it.is_accusation());
    status.alerts.extend(status.accusations());
    status.alerts.sort_by_key(|alert| alert.level);
    faults.into_values().collect()
}

fn has_like(status: &Status, proof: &Proof) -> bool {
    (status.proofs.iter()).any(|it| (&it.accused, it.identity) == (&proof.accused, proof.identity))
}

impl fmt::Display for Report<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let status = self.status;
        let own = status
            .authorities
            .iter()
            .find(|peer| peer.identity == status.identity);
        let reporter = own.map_or(self.source.to_string(), |peer| peer.name.to_string());
        writeln!(
            f,
            "Network {} in period {}, as {reporter} sees it (http://{}/)",
            status.network_name, status.period, self.source
        )?;
        writeln!(f, "{}", status.outlook)?;
        match status.newest {
            Period(0) => writeln!(f, "It has no document yet\n")?,
            newest => writeln!(
                f,
                "Its newest document is of period {newest}, and lists {} relays{}\n",
                status.relays,
                (status.list).map_or_else(String::new, |census| format!(". {census}"))
            )?,
        }
        self.write_alerts(f)?;
        self.write_reboots(f)?;

        let heads = [
            "Authority",
            "Serves",
            "Link",
            "Clock ahead",
            "Last seen key expires in",
            "Identity proved",
            "Merge versions",
        ];
        writeln!(
            f,
            "\n{}\n",
            table(
                &heads,
                status.authorities.iter().map(|peer| self.authority(peer))
            )
        )?;
        let heads = [
            "Period",
            "Document",
            "After cut",
            "Led by",
            "Votes",
            "Signed",
            "Late or missing",
        ];
        writeln!(f, "{}\n", table(&heads, status.rounds.iter().map(round)))?;
        if let Some(survey) = &self.votes {
            votes::write(f, survey)?;
        }

        write!(f, "Caches: {}", status.cache_summary())?;
        for cache in status.caches.iter().filter(|cache| !cache.keeps_up()) {
            write!(f, "\n  {}: {cache}", printable(&cache.address))?;
        }
        if !status.proofs.is_empty() {
            write!(
                f,
                "\nProofs of equivocation: {}; `lanternway audit proof` checks them",
                status.proofs.len()
            )?;
        }
        Ok(())
    }
}

impl Answer<'_> {
    fn who(&self) -> String {
        self.name.map_or(self.server.to_string(), Word::to_string)
    }
}

impl Report<'_> {
    fn write_reboots(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut alike: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for answer in &self.answers {
            if let Some(reboot) = &answer.reboot_advice {
                alike.entry(reboot).or_default().push(answer.who());
            }
        }
        alike.iter().try_for_each(|(reboot, who)| match who.len() {
            2.. if alike.len() == 1 => writeln!(f, "Each that answered is {reboot}"),
            _ => writeln!(f, "{}: {reboot}", joined(who)),
        })
    }

    fn write_alerts(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let general = self.status.alerts.iter().filter(|alert| !alert.own);
        let mut alerts: Vec<_> = general
            .map(|alert| (alert.level, alert.text.clone()))
            .collect();
        let mut alike: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for answer in &self.answers {
            let who = answer.who();
            let failure = answer.failure.iter().filter(|_| answer.seated.is_some());
            let failure = failure.map(|cause| (Level::Warning, format!("gave no status: {cause}")));
            let own = answer
                .alerts
                .iter()
                .filter(|own| alerts.iter().all(|(_, text)| *text != own.text))
                .map(|alert| (alert.level, format!("said: {}", alert.text)));
            let other_file = answer.has_other_void_periods.then(|| {
                let text = "started with other void periods than this network file has; a hand-over can stop publication until all, newcomers too, have restarted with one file";
                (Level::Critical, text.into())
            });
            for news in own.chain(failure).chain(other_file) {
                alike.entry(news).or_default().push(who.clone());
            }
        }
        alerts.extend(
            alike
                .into_iter()
                .map(|((level, news), who)| (level, format!("{} {news}", joined(who)))),
        );
        alerts.extend(self.wrong_sealing_keys.iter().map(|url| {
            let text = format!(
                "{url} can't open the sealing key that this network file has for it, so new clients can't use it; put that key back in its key folder as sealing-retired-N.key, or ship a new file"
            );
            (Level::Warning, text)
        }));
        alerts.extend(self.clocks_ahead_ms.map(|ms| {
            let direction = if ms > 0 { "ahead of" } else { "behind" };
            let text = format!(
                "the authorities' clocks are {} {direction} this machine's, and this report goes by theirs; if this machine is right, see \"Clocks\" in the manual",
                Span(ms.saturating_abs())
            );
            (Level::Warning, text)
        }));
        alerts.sort_by_key(|(level, _)| *level);
        // A notice asks for nothing, and some last for good, as that of a former member's lie does.
        let are_notices = alerts.iter().all(|(level, _)| *level == Level::Notice);
        if are_notices && self.status.outlook.level().is_none() {
            match self.not_checked.is_empty() {
                true => writeln!(f, "Nothing needs attention")?,
                false => writeln!(f, "Nothing that was checked needs attention")?,
            }
        }
        for (level, text) in alerts {
            writeln!(f, "{level}: {}", printable(text))?;
        }
        (self.not_checked.iter()).try_for_each(|what| writeln!(f, "not checked: {what}"))
    }

    fn authority(&self, peer: &Peer) -> Vec<String> {
        let answer = self
            .answers
            .iter()
            .find(|answer| answer.seated == Some(peer.identity));
        let link = match peer.connected {
            _ if peer.identity == self.status.identity => "itself",
            _ if peer.is_vacant() => "vacant",
            true => "up",
            false => "down",
        };
        vec![
            peer.name.to_string(),
            or_dash(answer.and_then(|answer| answer.newest.filter(|newest| newest.0 > 0))),
            link.into(),
            or_dash(peer.clock_offset_ms.map(Span)),
            or_dash(
                peer.key_until
                    .map(|until| Span::between(self.status.now, until)),
            ),
            or_dash(peer.last_proved(self.status.now)),
            or_dash(
                peer.merge_versions
                    .iter()
                    .map(u32::to_string)
                    .reduce(|all, next| format!("{all},{next}")),
            ),
        ]
    }
}

fn round(round: &Round) -> Vec<String> {
    let count = |count: usize| or_dash(round.digest.map(|_| count));
    vec![
        round.period.to_string(),
        round.outcome.to_string(),
        or_dash(round.published_ms.map(Span)),
        or_dash((!round.leaders.is_empty()).then(|| joined(&round.leaders))),
        count(round.seats.iter().filter(|part| part.voted).count()),
        count(round.seats.iter().filter(|part| part.signed).count()),
        round.lapse_summary(),
    ]
}
