//! Real clients that run throughout, and are asked again and again for a list.

use std::collections::HashMap;
use std::mem::discriminant;
use std::sync::{Arc, Mutex};

use lanternway_client::{Client, Directory, Refresh, RefreshError, Unusable, Via};
use lanternway_format::{AgeError, Period, Timestamp};
use lanternway_net::system_time;
use tokio::task::JoinSet;

use crate::record::{Event, Held, Recorder};
use crate::stage::{Stage, sleep_until};

const QUESTIONS_A_PERIOD: u32 = 60;
/// Each means reading and verifying a whole document.
const RESTARTS_A_PERIOD: u32 = 4;

pub async fn run(stage: Arc<Stage>) -> anyhow::Result<()> {
    sleep_until(stage.begin(1)).await;
    let mut watchers = JoinSet::new();
    for index in 0..stage.scenario.run.watchers.len() {
        watchers.spawn(watch(stage.clone(), index));
    }
    tokio::select! {
        Some(ended) = watchers.join_next() => return ended?,
        // Other hosts stop watching what is served at about this time.
        () = sleep_until(stage.end()) => drop(watchers),
    }
    std::future::pending().await
}

async fn watch(stage: Arc<Stage>, index: usize) -> anyhow::Result<()> {
    let name = format!("watcher{}", index + 1);
    let recorder = Recorder::open(&stage.launch.records, &name)?;
    let offset_ms = stage.millis(stage.scenario.run.watchers[index]);
    let clock = move || Timestamp(system_time().0.saturating_add_signed(offset_ms));
    let open = || {
        Client::builder(stage.network.clone())
            .in_memory()
            .clock(clock)
            .state_dir(stage.launch.data.join(&name))
            .build()
    };
    let client = open()?;
    let question_interval = stage.scenario.run.period / QUESTIONS_A_PERIOD;
    recorder.record(Event::Running {
        clock_offset_ms: offset_ms,
        asked_every_ms: question_interval.as_millis() as u64,
    });
    let came_by = Mutex::new(HashMap::new());

    let mut last_diagnosis = None;
    let following = client.clone().follow_with(|result| {
        let diagnosis = match &result {
            Ok(refresh) => refresh.clock,
            Err(RefreshError::NoList(no_list)) => no_list.clock,
        };
        if let Some(diagnosis) = diagnosis.filter(|new| last_diagnosis != Some(discriminant(new))) {
            last_diagnosis = Some(discriminant(&diagnosis));
            recorder.record(Event::Note {
                what: format!("its clock is off by {offset_ms} ms, and it says: {diagnosis}"),
            });
        }
        if let (
            Ok(Refresh {
                via: via @ (Via::Delta | Via::Snapshot),
                ..
            }),
            Some(period),
        ) = (result, client.newest_period())
        {
            came_by
                .lock()
                .expect("no holder panics")
                .insert(period, via == Via::Delta);
        }
    });

    let asking = async {
        let mut answers = Answers {
            recorder: &recorder,
            clock,
            last: HashMap::new(),
        };
        let mut kept: Option<Directory> = None;
        let mut counted = Period(0);
        for question in 0.. {
            let before = clock();
            let answer = client.directory();
            let by_delta = |period| {
                came_by
                    .lock()
                    .expect("no holder panics")
                    .get(&period)
                    .copied()
            };
            let period = answer
                .as_ref()
                .map(Directory::period)
                .ok()
                .or(client.newest_period());
            let held = if period.and_then(by_delta) == Some(true) {
                Held::Rebuilt
            } else {
                Held::Downloaded
            };
            answers.record(
                held,
                before,
                answer
                    .as_ref()
                    .map(Directory::period)
                    .map_err(|unusable| *unusable),
            );
            if let Ok(directory) = &answer
                && let (Ok(document), Some(by_delta)) =
                    (directory.document(), by_delta(directory.period()))
                && counted < directory.period()
            {
                counted = directory.period();
                let via = if by_delta {
                    lanternway_herd::Via::Delta
                } else {
                    lanternway_herd::Via::Snapshot
                };
                recorder.record(Event::Refreshes {
                    source: None,
                    period: counted,
                    held: lanternway_herd::Holding::of(document),
                    via,
                    count: 1,
                });
            }

            // An application that holds on to one list until it is refused.
            let before = clock();
            let old = kept.as_ref().map(|kept| {
                kept.document()
                    .map(|document| document.period())
                    .map_err(Unusable::Age)
            });
            old.into_iter()
                .for_each(|old| answers.record(Held::Memory, before, old));
            if !matches!(old, Some(Ok(_))) {
                kept = answer.ok();
            }

            if question % (QUESTIONS_A_PERIOD / RESTARTS_A_PERIOD) == 0 {
                let restarted = open()?;
                let before = clock();
                answers.record(
                    Held::Disk,
                    before,
                    restarted.directory().map(|directory| directory.period()),
                );
            }
            tokio::time::sleep(question_interval).await;
        }
        Ok(())
    };
    tokio::select! {
        never = following => match never {},
        result = asking => result,
    }
}

/// Records the first and the last of each run of like answers.
struct Answers<'a, C> {
    recorder: &'a Recorder,
    clock: C,
    /// The period and outcome of the present run, and its latest answer after the first.
    last: HashMap<Held, ((Period, bool), Option<Dated>)>,
}

type Dated = (Timestamp, Event);

impl<C: Fn() -> Timestamp> Answers<'_, C> {
    /// The clock moves during a question, so a use is dated before it and a refusal after.
    fn record(&mut self, held: Held, before: Timestamp, answer: Result<Period, Unusable>) {
        let (period, clock_ms) = match answer {
            Ok(period) => (period, before),
            Err(Unusable::Age(AgeError::Expired { period, .. })) => (period, (self.clock)()),
            Err(_) => return,
        };
        let (used, cause) = (answer.is_ok(), answer.err().map(|cause| cause.to_string()));
        let event = Event::Use {
            period,
            clock_ms,
            held,
            used,
            cause,
        };
        match self.last.get_mut(&held) {
            Some((same, latest)) if *same == (period, used) => {
                *latest = Some((system_time(), event))
            }
            _ => {
                if let Some((_, Some((time, latest)))) =
                    self.last.insert(held, ((period, used), None))
                {
                    self.recorder.record_at(time, latest);
                }
                self.recorder.record(event);
            }
        }
    }
}
