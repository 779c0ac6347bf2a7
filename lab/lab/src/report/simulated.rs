//! What a simulation comes to: the clients' figures, under the names that they have in a real run.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::sync::Arc;

use lanternway_format::Timestamp;
use lanternway_herd::link::Traffic;
use lanternway_herd::sim::Work;
use lanternway_herd::{Account, WaveRecord};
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
    slices: usize,
    link: LinkFigures,
    caches_work: Work,
    /// A part of the caches'.
    fallbacks_work: Work,
    authorities_work: Work,
    pub periods: Vec<Period>,
}

#[derive(Serialize)]
struct LinkFigures {
    #[serde(flatten)]
    traffic: Traffic,
    bytes_by_line: BTreeMap<String, u64>,
    account: Account,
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

/// What came of one copy of the scenario.
pub struct Slice {
    pub stage: Arc<Stage>,
    pub waves: Vec<WaveRecord>,
    /// When each round's document reached the servers.
    pub published: Vec<Timestamp>,
    pub link: Traffic,
    pub bytes_by_line: BTreeMap<String, u64>,
    pub caches_work: Work,
    pub fallbacks_work: Work,
    pub authorities_work: Work,
}

impl Simulated {
    /// The sizes of bodies, and the times of publication, are those of the first slice.
    pub fn new(slices: &[Slice]) -> anyhow::Result<Self> {
        let (first, mut link) = (&slices[0], Traffic::default());
        let mut bytes_by_line = BTreeMap::new();
        for slice in slices {
            for (name, bytes) in &slice.bytes_by_line {
                *bytes_by_line.entry(name.clone()).or_default() += bytes;
            }
            link += slice.link;
        }
        let period = |(index, round): (usize, u32)| {
            let waves = Vec::from_iter(
                slices
                    .iter()
                    .map(|slice| (&*slice.stage, &slice.waves[index])),
            );
            let bytes = |lag| {
                let mut sizes = first.waves[index].body_bytes.iter();
                sizes
                    .find(|(behind, _)| *behind == lag)
                    .map(|(_, bytes)| *bytes)
            };
            Ok(Period {
                round,
                delta_bytes: bytes(Some(1)),
                snapshot_bytes: bytes(None),
                clients: Outcome::new(&waves, round, Some(first.published[index]))?,
                wave: waves.iter().map(|(_, wave)| *wave).sum(),
            })
        };
        let rounds = first.stage.scenario.rounds().enumerate();
        Ok(Self {
            title: Title::of(&first.stage.layout),
            simulated: true,
            slices: slices.len(),
            link: LinkFigures {
                traffic: link,
                bytes_by_line,
                account: Account::new(&link, &slices.iter().flat_map(|it| &it.waves).sum()),
            },
            caches_work: slices.iter().map(|it| it.caches_work).sum(),
            fallbacks_work: slices.iter().map(|it| it.fallbacks_work).sum(),
            authorities_work: slices.iter().map(|it| it.authorities_work).sum(),
            periods: rounds.map(period).collect::<anyhow::Result<_>>()?,
        })
    }
}

impl Display for Simulated {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.slices {
            1 => writeln!(f, "{}\n", self.title)?,
            count => writeln!(f, "{}, {count} slices\n", self.title)?,
        }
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
        write!(
            f,
            "{}\n{}\ncaches took {}\nof that, fallbacks took {}\nauthorities took {}",
            self.link.traffic,
            self.link.account,
            self.caches_work,
            self.fallbacks_work,
            self.authorities_work
        )
    }
}
