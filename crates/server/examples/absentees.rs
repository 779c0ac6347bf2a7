//! Asks one cache for the update from every list that is over a week old, for benchmarks.
//!
//! `absentees ADDRESS KEY WANTED list|map` prints the bytes of each bucket of lags, and the longest wait.

use std::collections::BTreeMap;
use std::error::Error;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use lanternway_format::Form;
use lanternway_net::http::{exchange, post};
use lanternway_net::seal::{AnswerKind, Ask, Extent, MAX_DIRECT_LAG, Question, lags};
use lanternway_net::{Tcp, wire};

const PATIENCE: Duration = Duration::from_secs(60);

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [server, key, wanted, form] = &arguments[..] else {
        return Err("usage: absentees ADDRESS KEY WANTED list|map".into());
    };
    let (server, key) = (server.parse::<SocketAddr>()?.into(), key.parse()?);
    let (wanted, form) = (wanted.parse::<u64>()?, form == "map");
    let (mut buckets, mut longest) = (BTreeMap::new(), Duration::ZERO);
    for lag in MAX_DIRECT_LAG + 1..wanted {
        let ask = Ask {
            form: if form { Form::Map } else { Form::List },
            ..Ask::update(wanted - lag).padded(wanted, 0, Extent::ALL)
        };
        let (question, asked) = (Question::new(&key, &ask)?, Instant::now());
        let request = post(wire::SEALED_PATH, question.bytes().to_vec().into());
        let mut reader = question.reader();
        reader.push(
            exchange(&Tcp, &server, request, 1 << 24, PATIENCE)
                .await?
                .body(),
        )?;
        longest = longest.max(asked.elapsed());
        if let Some(AnswerKind::Blocks(blocks)) = reader.answer().map(|it| &it.kind) {
            let lengths = buckets.entry(*lags(lag).end()).or_insert(BTreeMap::new());
            *lengths.entry(blocks.outline.length).or_insert(0) += 1;
        }
    }
    println!("bytes and their count, by longest lag: {buckets:?}; longest wait {longest:.2?}");
    Ok(())
}
