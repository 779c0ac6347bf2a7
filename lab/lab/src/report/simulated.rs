//! What a simulation comes to: the clients' figures, under the names that they have in a real run.

use std::fmt::{self, Display, Formatter};

use lanternway_format::Timestamp;
use lanternway_herd::WaveRecord;
use lanternway_herd::link::Traffic;
use lanternway_herd::sim::Work;
use serde::Serialize;

use super::clients::Outcome;
use super::text;
use super::title::Title;
use crate::stage::Stage;

#[derive(Serialize)]
pub struct Simulated {
    #[serde(flatten)]
    title: Title,
    simulated: bool,
    link: Traffic,
    caches_work: Work,
    pub periods: Vec<Period>,
}

#[derive(Serialize)]
pub struct Period {
    round: u32,
    delta_bytes: Option<u64>,
    snapshot_bytes: Option<u64>,
    #[serde(flatten)]
    pub clients: Outcome,
    #[serde(skip)]
    wave: WaveRecord,
}

impl Simulated {
    /// `published` gives the time at which each period's document reached the servers.
    pub fn new(
        stage: &Stage,
        waves: Vec<WaveRecord>,
        published: impl Fn(lanternway_format::Period) -> anyhow::Result<Timestamp>,
        link: Traffic,
        caches_work: Work,
    ) -> anyhow::Result<Self> {
        let period = |(round, wave): (u32, WaveRecord)| {
            let bytes = |lag| {
                wave.body_bytes
                    .iter()
                    .find(|(behind, _)| *behind == lag)
                    .map(|(_, bytes)| *bytes)
            };
            Ok(Period {
                round,
                delta_bytes: bytes(Some(1)),
                snapshot_bytes: bytes(None),
                clients: Outcome::new(stage, round, &wave, Some(published(stage.period(round))?))?,
                wave,
            })
        };
        Ok(Self {
            title: Title::of(&stage.layout),
            simulated: true,
            link,
            caches_work,
            periods: (1..)
                .zip(waves)
                .map(period)
                .collect::<anyhow::Result<_>>()?,
        })
    }
}

impl Display for Simulated {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.title)?;
        for period in self
            .periods
            .iter()
            .filter(|period| !period.clients.waits.is_empty())
        {
            writeln!(
                f,
                "period {}, simulated: delta {} B, snapshot {} B\n{}",
                period.round,
                text::Cell(period.delta_bytes),
                text::Cell(period.snapshot_bytes),
                period.wave
            )?;
        }
        text::write_floors(
            f,
            self.periods
                .iter()
                .map(|period| (period.round, &period.clients)),
        )?;
        write!(f, "{}\ncaches took {}", self.link, self.caches_work)
    }
}
