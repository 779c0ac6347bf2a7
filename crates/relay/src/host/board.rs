//! What a host knows of its relays.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use lanternway_format::{Period, Word};
use serde::Serialize;

use crate::condition::{Condition, Report};
use crate::documents::Documents;

/// Where a running [`Host`](super::Host) says how its relays are doing.
pub struct Board {
    documents: Arc<Documents>,
    content: Mutex<Content>,
}

#[derive(Default)]
pub(super) struct Content {
    /// Why the file as it is now isn't used.
    pub file_fault: Option<String>,
    pub rows: BTreeMap<Word, Row>,
}

#[derive(Default)]
pub(super) struct Row {
    pub condition: Condition,
    pub has_agent: bool,
    /// Why it has no agent that goes by its section.
    pub fault: Option<String>,
}

/// What a [`Board`] says at one moment.
#[derive(Serialize)]
pub struct HostStatus {
    /// That of the list which the relays are judged by.
    pub period: Option<Period>,
    /// Those of the host as a whole.
    pub problems: Vec<String>,
    /// In order of name.
    pub relays: Vec<Report>,
}

impl Board {
    pub(super) fn new(documents: Arc<Documents>) -> Self {
        let content = Mutex::default();
        Self { documents, content }
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Content> {
        self.content.lock().expect("no holder panics")
    }

    /// Keeps a relay's row true. A `condition` is that of a new agent.
    pub(super) fn note(
        &self,
        name: &Word,
        condition: Option<Condition>,
        has_agent: bool,
        fault: Option<String>,
    ) {
        let mut content = self.lock();
        let row = content.rows.entry(name.clone()).or_default();
        if let Some(fault) = fault.as_ref().filter(|_| fault != row.fault) {
            tracing::error!("{fault}");
        }
        if let Some(condition) = condition {
            row.condition = condition;
        }
        (row.fault, row.has_agent) = (fault, has_agent);
    }

    /// What it says now.
    pub fn status(&self) -> HostStatus {
        let (list, content) = (self.documents.usable(), self.lock());
        let blind = "the agent has no usable list, so it can't see what is listed";
        let blind = list.is_none().then(|| blind.to_owned());
        let report = |(name, row): (&Word, &Row)| {
            let mut report = row.condition.report(name.as_str(), list.as_ref());
            report.problems.retain(|_| row.has_agent);
            report.problems.extend(row.fault.clone());
            report
        };
        HostStatus {
            period: list.as_ref().map(|it| it.period()),
            problems: content.file_fault.iter().cloned().chain(blind).collect(),
            relays: content.rows.iter().map(report).collect(),
        }
    }
}
