//! What a simulation comes to: the clients' figures, under the names that they have in a real run.

use std::fmt::{self, Display, Formatter};

use lanternway_format::Timestamp;
use lanternway_herd::WaveRecord;
use lanternway_herd::link::UplinkReport;
use serde::Serialize;

use super::clients::Outcome;
use super::text;
use crate::stage::Stage;

#[derive(Serialize)]
pub struct Simulated {
    scenario: String,
    seed: u64,
    shrink: u32,
    simulated: bool,
    link: Carried,
    pub periods: Vec<Period>,
}

#[derive(Serialize)]
struct Carried {
    sent_bytes: u64,
    dropped_bytes: u64,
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
        uplinks: &[UplinkReport],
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
            scenario: stage.layout.scenario.clone(),
            seed: stage.layout.seed,
            shrink: stage.layout.shrink.get(),
            simulated: true,
            link: Carried {
                sent_bytes: uplinks.iter().map(|uplink| uplink.sent_bytes).sum(),
                dropped_bytes: uplinks.iter().map(|uplink| uplink.dropped_bytes).sum(),
            },
            periods: (1..)
                .zip(waves)
                .map(period)
                .collect::<anyhow::Result<_>>()?,
        })
    }
}

impl Display for Simulated {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        text::write_title(f, &self.scenario, self.seed, self.shrink)?;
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
        let [sent, dropped] =
            [self.link.sent_bytes, self.link.dropped_bytes].map(|bytes| bytes / 1_000_000);
        write!(f, "uplinks sent {sent} MB and dropped {dropped} MB")
    }
}
