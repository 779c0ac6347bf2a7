//! The authorities' checkpoints of the log: asking for them, saving them, and judging them.

use std::{collections::BTreeMap, fmt, path::Path, time::Instant};

use anyhow::{Context, anyhow, ensure};
use futures_util::future::join_all;
use lanternway_files::config::{self, FileError};
use lanternway_format::{Committee, Document, Log, Member, PublicKey, Seat};
use lanternway_log::{Leaves, Origin};
use lanternway_monitor::{Check, NoPass};
use lanternway_net::{Endpoint, system_time, wire};
use serde::{Deserialize, Serialize};

use crate::inspect::{
    source::{self, Source},
    table::printable,
};

/// In a saved folder.
const FILE: &str = "log.checkpoints";
/// A note that is longer is not saved. An honest one has a few hundred bytes.
const MAX_NOTE_BYTES: usize = 64 << 10;
const MAX_FILE_BYTES: u64 = 8 << 20;

/// What the authorities answered, as it is saved. None of it is believed before it is opened.
#[derive(Default, Serialize, Deserialize)]
pub struct Gathered {
    /// Each one's signed note, or why it gave none.
    notes: BTreeMap<PublicKey, Result<String, String>>,
    /// Whether the auditor asked for one server's word alone.
    is_of_one: bool,
    /// The most leaves that the auditor's clock allowed.
    pub most_leaves: u64,
}

/// A [`Checkpoint`] that is yet to be compared with the log.
pub struct Note {
    authority: String,
    key: Option<String>,
    signed: anyhow::Result<(Log, String)>,
}

#[derive(Serialize)]
pub struct Checkpoint {
    authority: String,
    /// What a witness is given.
    key: Option<String>,
    #[serde(flatten)]
    pub finding: Finding,
}

#[derive(Serialize)]
#[serde(tag = "finding", rename_all = "lowercase")]
pub enum Finding {
    Agrees {
        size: u64,
    },
    Ahead {
        size: u64,
    },
    /// With the signed note, which is the proof.
    Contradicts {
        note: String,
    },
    /// It has more leaves than the periods since the newest list can have added.
    Overlong {
        size: u64,
        note: String,
    },
    Missing {
        cause: String,
    },
}

/// The most leaves that the log can have by now. An audit that began at `start` counts on from the newest list, in
/// case this machine's clock is behind.
pub fn most_leaves(source: &Source<'_>, newest: &Document, start: Instant) -> u64 {
    let schedule = source.network.schedule();
    let by_clock = (schedule.round_at(system_time()).0).saturating_sub(newest.period().0);
    let by_audit = start.elapsed().div_duration_f64(schedule.length).ceil() as u64;
    newest.body().log.map_or(0, |it| it.size) + by_clock.max(by_audit) + 1
}

impl Gathered {
    /// Asks all members, or `only` one.
    pub async fn ask(
        source: &Source<'_>,
        only: Option<&Endpoint>,
        newest: &Document,
        start: Instant,
    ) -> Self {
        let (trust, first) = (source.trust_at(newest), newest.body().log_start());
        let ask = |member: &Member| {
            let server =
                (member.url.parse().ok()).filter(|it| only.is_none_or(|only| only == it))?;
            let (identity, path) = (member.identity, wire::log_path(first?, wire::CHECKPOINT));
            Some(async move {
                let note = async {
                    ensure!(source.has_answered(&server), "it didn't answer");
                    let note = source::small(&server, &path).await?;
                    ensure!(note.len() <= MAX_NOTE_BYTES, "it is far too long");
                    Ok(String::from_utf8(note.into())?)
                };
                (identity, note.await.map_err(|error| format!("{error:#}")))
            })
        };
        let notes = join_all(trust.committee().holders().filter_map(ask)).await;
        Self {
            notes: BTreeMap::from_iter(notes),
            is_of_one: only.is_some(),
            most_leaves: most_leaves(source, newest, start),
        }
    }

    /// An archive's folder has none, and release 0.6 saved none.
    pub fn read(folder: &Path) -> anyhow::Result<Self> {
        let file = folder.join(FILE);
        if !file.exists() {
            return Ok(Self::default());
        }
        let text = config::read_bytes(&file, MAX_FILE_BYTES)?;
        serde_json::from_slice(&text).with_context(|| file.display().to_string())
    }

    pub fn write(&self, folder: &Path) -> Result<(), FileError> {
        let text = serde_json::to_vec(self).expect("keys are spelled as text");
        config::write_atomically(&folder.join(FILE), &text)
    }

    /// Checks each signature against the key that this list has for its member.
    pub fn open(&self, source: &Source<'_>, newest: &Document) -> Vec<Note> {
        let (trust, keys) = (source.trust_at(newest), newest.body().checkpoint_keys());
        let open = |(seat, member): (Seat, &Member)| {
            let (note, key) = (self.notes.get(&member.identity)?, keys.get(&seat));
            let mut origin = Origin::new(
                &source.network,
                &member.identity,
                newest.body().log_start()?,
            );
            let mut signed = || {
                let key = key.context("the annex lists no key of its yet")?;
                let note = note.as_ref().map_err(|cause| anyhow!("{cause}"))?;
                if origin.for_later_key(key).open(note.as_bytes(), key).is_ok() {
                    origin = origin.for_later_key(key);
                }
                Ok((origin.open(note.as_bytes(), key)?, note.clone()))
            };
            Some(Note {
                signed: signed(),
                key: key.map(|key| origin.verifier_key(key)),
                authority: member.name.to_string(),
            })
        };
        let committee = trust.committee();
        Vec::from_iter((committee.held_seats().zip(committee.holders())).filter_map(open))
    }

    /// Passes if enough of the `checkpoints` agree with the log.
    pub fn witness(&self, checkpoints: &[Checkpoint], committee: &Committee) -> Check {
        let count =
            |is: &dyn Fn(&Finding) -> bool| checkpoints.iter().filter(|it| is(&it.finding)).count();
        let needed = if self.is_of_one {
            1
        } else {
            committee.quorum()
        };
        // Anyone could save today's checkpoint with last week's list, so this accuses nobody.
        if count(&|it| matches!(it, Finding::Ahead { size } if *size > self.most_leaves)) > 0 {
            Err(NoPass::not_checked(
                "a checkpoint was too long by the clock of the audit that was saved, which nothing signed can show",
            ))
        } else if checkpoints.is_empty() {
            Err(NoPass::not_checked(
                "no authority's checkpoint was compared with the log; that takes the authorities, or a folder that `audit log --save` has written",
            ))
        } else if count(&|it| matches!(it, Finding::Agrees { .. })) < needed {
            Err(NoPass::not_checked(
                "too few authorities gave a checkpoint that could be compared with the log",
            ))
        } else {
            Ok(())
        }
    }
}

impl Note {
    /// How many leaves it names, if it is properly signed.
    pub fn size(&self) -> Option<u64> {
        self.signed.as_ref().ok().map(|(head, _)| head.size)
    }

    pub fn compare(self, leaves: &Leaves, most_leaves: u64) -> Checkpoint {
        let finding = match self.signed {
            Ok((head, note)) => match head.size {
                size if size > most_leaves => Finding::Overlong { size, note },
                size if size > leaves.size() => Finding::Ahead { size },
                size if leaves.extends(head) => Finding::Agrees { size },
                _ => Finding::Contradicts { note },
            },
            Err(error) => Finding::Missing {
                cause: printable(format_args!("{error:#}")),
            },
        };
        Checkpoint {
            authority: self.authority,
            key: self.key,
            finding,
        }
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: ", self.authority)?;
        match &self.finding {
            Finding::Agrees { size } => write!(f, "its checkpoint of {size} lists agrees"),
            Finding::Ahead { size } => {
                write!(f, "its checkpoint of {size} lists is too new to check")
            }
            Finding::Contradicts { .. } => write!(f, "its checkpoint CONTRADICTS the log"),
            Finding::Overlong { size, .. } => write!(
                f,
                "its checkpoint of {size} lists is LONGER than the log can be"
            ),
            Finding::Missing { cause } => write!(f, "no checkpoint: {cause}"),
        }
    }
}
