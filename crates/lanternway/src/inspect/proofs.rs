//! `audit proof`: proofs that an authority signed two conflicting messages.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{anyhow, ensure};
use clap::Args;
use lanternway_files::config;
use lanternway_format::{Digest, Epoch, Trust, binary};
use lanternway_monitor::{NoPass, Proof};
use lanternway_net::{Endpoint, wire::PROOF_PREFIX};
use lanternway_protocol::Equivocation;
use serde_json::json;

use super::{
    accounts::Accounts,
    source::{self, Servers},
    table::{joined, printable},
};
use crate::output::Output;

const MAX_PROOF_BYTES: u64 = 4096;

/// Above what an authority keeps against a whole committee.
const MAX_PROOFS_PER_SERVER: usize = 256;

#[derive(Args)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    servers: Servers,
    /// A proof, as a health page links to it; by default, all that the authorities hold
    file: Option<PathBuf>,
}

/// A proof that has been checked.
pub struct Conviction {
    pub proof: Proof,
    subjects: [Digest; 2],
}

impl Conviction {
    /// Two authorities may have seen the same two messages in either order.
    fn is_like(&self, other: &Self) -> bool {
        let lie = |it: &Self| {
            (
                it.proof.identity,
                it.proof.period,
                it.proof.purpose,
                it.subjects,
            )
        };
        lie(self) == lie(other)
    }
}

pub async fn run(options: &Options, output: &Output) -> anyhow::Result<()> {
    let (convictions, faults, unanswered, is_heard) = match &options.file {
        Some(file) => {
            let conviction = of_file(file, &options.servers).await?;
            (vec![conviction], Vec::new(), Vec::new(), true)
        }
        None => {
            let accounts = Accounts::gather(&options.servers).await?;
            let (convictions, faults) = collect(&accounts, |_| true).await;
            let (_, agreed) = accounts.most_agreed();
            let failed = accounts.0.iter().filter(|(_, answer)| answer.is_err());
            let names =
                failed.filter_map(|(server, _)| Some(agreed.sitting_at(server)?.name.clone()));
            let heard = accounts.answered().filter(|(server, _)| {
                !faults.contains_key(server)
                    && (options.servers.from.is_some() || agreed.sitting_at(server).is_some())
            });
            let is_heard = options.servers.are_enough(heard.count(), &agreed.sitting);
            let faults = Vec::from_iter(faults.into_values());
            (convictions, faults, names.collect(), is_heard)
        }
    };
    let (mut objects, mut lines) = (Vec::new(), Vec::new());
    for Conviction { proof, subjects } in &convictions {
        let (
            Proof {
                id,
                accused,
                identity,
                period,
                ..
            },
            [first, second],
        ) = (proof, subjects);
        let purpose = proof.purpose.label();
        objects.push(json!({
            "id": id, "accused": accused, "identity": identity, "period": period, "purpose": purpose, "subjects": subjects,
        }));
        lines.push(format!(
            "{accused} signed two different {purpose} messages for period {period}:\n  {first}\n  {second}\nIts identity key is {identity}"
        ));
    }
    lines.extend(faults.clone());
    if !unanswered.is_empty() {
        lines.push(format!("No answer from {}", joined(&unanswered)));
    }
    if convictions.is_empty() {
        lines.push("No authority that answered holds a good proof of equivocation".into());
    }
    let object = json!({ "proofs": objects, "faults": faults, "unanswered": unanswered });
    let check = match is_heard || !convictions.is_empty() {
        true => Ok(()),
        false => Err(NoPass::not_checked(
            "too few authorities gave all the proofs that they hold",
        )),
    };
    output.conclude(&object, lines.join("\n"), check)
}

/// Fetches and checks each wanted proof that any authority lists. Also says who offers a bad one, or doesn't give it.
pub async fn collect(
    accounts: &Accounts,
    is_wanted: impl Fn(&Proof) -> bool,
) -> (Vec<Conviction>, BTreeMap<&Endpoint, String>) {
    let (mut convictions, mut faults) = (Vec::<Conviction>::new(), BTreeMap::new());
    for (server, account) in accounts.answered() {
        for listed in account.status.proofs.iter().take(MAX_PROOFS_PER_SERVER) {
            if !is_wanted(listed) || convictions.iter().any(|it| it.proof.id == listed.id) {
                continue;
            }
            let bytes = source::small(server, &format!("{PROOF_PREFIX}{}", listed.id)).await;
            match bytes.and_then(|bytes| convict(&binary::open(&bytes)?, &account.trust)) {
                Ok(conviction) if convictions.iter().any(|it| it.is_like(&conviction)) => {}
                Ok(conviction) => convictions.push(conviction),
                Err(error) => {
                    let fault = format_args!("{server} offers a bad proof: {error:#}");
                    faults.insert(server, printable(fault));
                    break;
                }
            }
        }
    }
    (convictions, faults)
}

async fn of_file(file: &Path, servers: &Servers) -> anyhow::Result<Conviction> {
    let refusal = |cause| NoPass::Failed(format!("{} proves nothing: {cause:#}", file.display()));
    let mut trust = Trust::new(servers.network()?);
    let bytes = config::read_bytes(file, MAX_PROOF_BYTES)?;
    let proof: Equivocation = binary::open(&bytes).map_err(|it| refusal(anyhow!(it)))?;
    let epoch = proof.first.claim.epoch;
    if epoch != Epoch::FOUNDING {
        // Only to learn the hand-overs.
        let accounts = Accounts::gather(servers).await?;
        trust = accounts.most_agreed().1.trust.clone();
    }
    ensure!(
        trust.committee_at(epoch).is_some(),
        "{} is from after hand-over {epoch}, which the authorities that answered don't know of",
        file.display()
    );
    Ok(convict(&proof, &trust).map_err(refusal)?)
}

fn convict(proof: &Equivocation, trust: &Trust) -> anyhow::Result<Conviction> {
    proof.verify(trust)?;
    let mut subjects = [proof.first, proof.second].map(|it| it.claim.subject);
    subjects.sort();
    Ok(Conviction {
        proof: Proof::of(trust, proof).expect("it was verified"),
        subjects,
    })
}
