//! Asks one cache for the update from every list that is over a week old, for benchmarks.
//!
//! `absentees ADDRESS KEY WANTED list|map` prints the bytes of each bucket of lags, and the longest wait. With `goals`
//! it asks for a minute for updates to earlier lists, drawn by lot.

use std::collections::BTreeMap;
use std::error::Error;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use lanternway_format::{Form, PublicKey};
use lanternway_net::http::{exchange, post};
use lanternway_net::seal::{AnswerKind, Ask, Extent, MAX_DIRECT_LAG, Question, lags};
use lanternway_net::{Endpoint, Tcp, wire};
use tokio::time::sleep;

const PATIENCE: Duration = Duration::from_secs(60);
const LONGEST_LAG: u64 = 768;

struct Asker {
    server: Endpoint,
    key: PublicKey,
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [server, key, wanted, form] = &arguments[..] else {
        return Err("usage: absentees ADDRESS KEY WANTED list|map|goals".into());
    };
    let (server, key) = (server.parse::<SocketAddr>()?.into(), key.parse()?);
    let (asker, wanted) = (Asker { server, key }, wanted.parse::<u64>()?);
    match &form[..] {
        "list" => asker.ask_from_every_base(wanted, Form::List).await,
        "map" => asker.ask_from_every_base(wanted, Form::Map).await,
        _ => asker.ask_for_goals(wanted).await,
    }
}

impl Asker {
    async fn ask_from_every_base(&self, wanted: u64, form: Form) -> Result<(), Box<dyn Error>> {
        let (mut buckets, mut longest) = (BTreeMap::new(), Duration::ZERO);
        let after = |lag| Ask {
            form,
            ..Ask::update(wanted - lag).padded(wanted, 0, Extent::ALL)
        };
        // A cache that has just started sends snapshots.
        while !matches!(self.ask(&after(LONGEST_LAG)).await?, AnswerKind::Blocks(_)) {
            sleep(Duration::from_secs(1)).await;
        }
        for lag in MAX_DIRECT_LAG + 1..=LONGEST_LAG {
            let asked = Instant::now();
            if let AnswerKind::Blocks(blocks) = self.ask(&after(lag)).await? {
                let lengths = buckets.entry(*lags(lag).end()).or_insert(BTreeMap::new());
                *lengths.entry(blocks.outline.length).or_insert(0) += 1;
            }
            longest = longest.max(asked.elapsed());
        }
        println!("bytes and their count, by longest lag: {buckets:?}; longest wait {longest:.2?}");
        Ok(())
    }

    async fn ask_for_goals(&self, wanted: u64) -> Result<(), Box<dyn Error>> {
        let (began, mut served, mut longest) = (Instant::now(), 0, Duration::ZERO);
        while began.elapsed() < PATIENCE {
            let (goal, asked) = (wanted - rand::random_range(5..160), Instant::now());
            let held = goal.saturating_sub(rand::random_range(1..600)) * rand::random_range(0..2);
            let ask = Ask {
                goal: Some(goal),
                ..Ask::update(held).padded(goal * held.min(1), 0, 0..1)
            };
            served += u32::from(!matches!(self.ask(&ask).await?, AnswerKind::Busy { .. }));
            longest = longest.max(asked.elapsed());
            sleep(Duration::from_millis(20)).await;
        }
        println!("{served} served in {PATIENCE:?}; longest wait {longest:.2?}");
        Ok(())
    }

    async fn ask(&self, ask: &Ask) -> Result<AnswerKind, Box<dyn Error>> {
        let question = Question::new(&self.key, ask)?;
        let request = post(wire::SEALED_PATH, question.bytes().to_vec().into());
        let reply = exchange(&Tcp, &self.server, request, 1 << 24, PATIENCE).await?;
        let mut reader = question.reader();
        reader.push(reply.body())?;
        Ok(reader.answer().ok_or("no answer")?.kind.clone())
    }
}
