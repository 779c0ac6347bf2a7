//! `audit proof`: proofs that an authority signed two conflicting messages.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Args;
use lanternway_files::config;
use lanternway_format::{Digest, Epoch, Trust, binary};
use lanternway_monitor::Proof;
use lanternway_net::wire::PROOF_PREFIX;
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
    let (convictions, faults, unanswered) = match &options.file {
        Some(file) => (
            vec![of_file(file, &options.servers).await?],
            Vec::new(),
            Vec::new(),
        ),
        None => {
            let accounts = Accounts::gather(&options.servers).await?;
            let (convictions, faults) = collect(&accounts, |_| true).await;
            let (_, agreed) = accounts.most_agreed();
            let failed = accounts.0.iter().filter(|(_, answer)| answer.is_err());
            let names =
                failed.filter_map(|(server, _)| Some(agreed.sitting_at(server)?.name.clone()));
            (convictions, faults, names.collect())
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
    output.report(&object, lines.join("\n"))
}

/// Fetches and checks each wanted proof that any authority lists. Also names those that offer a bad one.
pub async fn collect(
    accounts: &Accounts,
    is_wanted: impl Fn(&Proof) -> bool,
) -> (Vec<Conviction>, Vec<String>) {
    let (mut convictions, mut faults) = (Vec::<Conviction>::new(), Vec::new());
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
                    faults.push(printable(format_args!(
                        "{server} offers a bad proof: {error:#}"
                    )));
                    break;
                }
            }
        }
    }
    (convictions, faults)
}

async fn of_file(file: &Path, servers: &Servers) -> anyhow::Result<Conviction> {
    let refusal = || format!("{} proves nothing", file.display());
    let founding = Trust::new(servers.network()?);
    let bytes = config::read_bytes(file, MAX_PROOF_BYTES)?;
    let proof: Equivocation = binary::open(&bytes).with_context(refusal)?;
    if proof.first.claim.epoch == Epoch::FOUNDING {
        return convict(&proof, &founding).with_context(refusal);
    }
    // Only to learn the hand-overs.
    let accounts = Accounts::gather(servers).await?;
    convict(&proof, &accounts.most_agreed().1.trust).with_context(refusal)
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
