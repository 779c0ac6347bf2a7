//! Requests that are well formed enough to be served, with fields that no client would choose.

use std::net::SocketAddr;
use std::time::Duration;

use lanternway_format::Form;
use lanternway_net::datagram::{self, DATAGRAM_BYTES, Exchange, MAX_PARTS};
use lanternway_net::pull::{Lost, Pull, Run, Status, Token};
use lanternway_net::seal::{Agreement, Ask, Extent, Question};
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::time::{sleep, timeout};

use crate::dice::Dice;
use crate::world::{NOW, World, server_key};

const MOMENT: Duration = Duration::from_millis(3);
/// `#` stands for a period.
const PATHS: [&str; 19] = [
    "/v1/document",
    "/v1/document/#",
    "/v1/annex/#",
    "/v1/annex-update/#/#",
    "/v1/update/#",
    "/v1/update/0?period=#",
    "/v1/snapshot/#",
    "/v1/outline",
    "/v1/outline?period=#",
    "/v1/map/update/#",
    "/v1/map/snapshot/#",
    "/v1/map/outline?period=#",
    "/v1/next/#",
    "/v1/next/0",
    "/v1/next/#?now",
    "/v1/before/#",
    "/v1/sealed",
    "/v1/sealed",
    "/#",
];
/// `#` stands for an offset.
const HEADERS: [&str; 15] = [
    "range: bytes=#-#",
    "range: bytes=0-#",
    "range: bytes=#-",
    "range: bytes=-#",
    "range: bytes=#-#,#-#",
    "if-range: \"#\"",
    "if-none-match: *",
    "if-match: \"#\"",
    "lanternway-wait: #",
    "lanternway-starter: none",
    "lanternway-starter: 127.9.0.1:#",
    "lanternway-prober: #",
    "x-forwarded-for: 127.9.0.#",
    "origin: null",
    "connection: close",
];

/// One stranger's few requests. Its transfers go on beside the next ones'.
pub async fn visit(world: &World<'_>, dice: &Dice) {
    let own = SocketAddr::from(([127, 60 + dice.below(3) as u8, 0, 1], dice.any() as u16 | 1));
    match dice.below(3) {
        0 => _ = tokio::spawn(converse(world.port.connect(own), dice.clone())),
        _ => send_datagrams(world, own, dice).await,
    }
    sleep(if dice.chance(0.05) {
        dice.pause()
    } else {
        MOMENT
    })
    .await;
}

async fn send_datagrams(world: &World<'_>, own: SocketAddr, dice: &Dice) {
    let mut replies = world.port.bind(own);
    world.port.post(own, Pull::default().to_bytes());
    sleep(MOMENT).await;
    let status = replies.try_recv().ok().and_then(|it| Status::parse(&it));
    let token = status.filter(|_| dice.chance(0.8)).map(|it| it.token);
    let question = question(dice);
    let exchange = match token {
        Some(token) => Exchange::proved(question.clone(), token),
        None => Exchange::new(question.clone()),
    };
    let mut pull = first_pull(&question, token.unwrap_or_default(), dice);
    for _ in 0..dice.pick(&[1, 3, 12]) {
        let datagrams = match dice.below(12) {
            0 => vec![exchange.request(dice.below(7) as u8).into()],
            1 | 2 => exchange.first_requests(dice.below(20_000)),
            3 | 4 => exchange.join((0..MAX_PARTS).filter(|_| dice.chance(0.6))),
            5 => vec![exchange.watch(), exchange.knock(dice.any() as u8).into()],
            6 => vec![datagram::probe(dice.bytes()).into()],
            _ => vec![next_pull(&mut pull, dice)],
        };
        for mut datagram in datagrams {
            if dice.chance(0.1) {
                dice.spoil(&mut datagram);
            }
            world.port.post(own, datagram);
        }
        sleep(MOMENT * dice.pick(&[0, 1, 10])).await;
    }
}

fn period(dice: &Dice) -> u64 {
    dice.near(dice.pick(&[0, 1, NOW - 1, NOW, NOW + 1]))
}

fn offset(dice: &Dice) -> u64 {
    dice.near(dice.pick(&[0, 1000, 14_336, 60_000]))
}

fn question(dice: &Dice) -> Question {
    let extent = Extent {
        lag: dice.near(dice.pick(&[1, 6, 166, 200])) as u16,
        parts: dice.near(dice.pick(&[0, 1, 5])) as u8,
        range: match dice.chance(0.5) {
            true => Extent::ALL,
            false => offset(dice) as u32..offset(dice) as u32,
        },
    };
    let ask = Ask {
        held: period(dice),
        annex: if dice.chance(0.2) { period(dice) } else { 0 },
        extent: dice.chance(0.8).then_some(extent),
        form: dice.pick(&[Form::List, Form::Map]),
        takes_steps: dice.chance(0.3),
        goal: dice.chance(0.4).then(|| period(dice)),
        wants_base: dice.chance(0.5),
    };
    Agreement::dangerously_unsealed(&server_key().public(), dice.bytes()).seal(&ask)
}

fn first_pull(question: &Question, token: Token, dice: &Dice) -> Pull {
    Pull {
        id: dice.bytes(),
        token,
        period: if dice.chance(0.6) { NOW } else { period(dice) },
        question: match dice.chance(0.4) {
            true => question.bytes().to_vec(),
            false => Vec::new(),
        },
        form: dice.pick(&[Form::List, Form::List, Form::Map]),
        ..Pull::default()
    }
}

fn next_pull(pull: &mut Pull, dice: &Dice) -> Vec<u8> {
    let mut number = dice.near_u32(pull.runs.last().map_or(0, |it| it.number));
    let mut run = || {
        let is_wild = dice.chance(0.15);
        let draw = |end| match is_wild {
            true => dice.near_u32(end),
            false => 1 + dice.below(end as usize) as u32,
        };
        let (start, length) = (draw(10_000), draw(dice.pick(&[100, 3584, 20_000])));
        let run = Run {
            number,
            start,
            length,
        };
        number = number.wrapping_add(length / 1100 + 1);
        run
    };
    pull.runs = (0..dice.pick(&[0, 1, 1, 1, 3, 64]))
        .map(|_| run())
        .collect();
    pull.serial = dice.near_u32(pull.serial.wrapping_add(1));
    (pull.bytes_per_s, pull.later_bytes) = (dice.near_u32(1_000_000), dice.near_u32(50_000));
    (pull.status_now, pull.status_after) = (dice.chance(0.5), dice.chance(0.5));
    pull.lost = Lost {
        bytes: dice.near_u32(pull.lost.bytes.wrapping_add(1207)),
        last: dice.near_u32(number),
    };
    let mut datagram = pull.to_bytes();
    if dice.chance(0.5) {
        datagram.resize(datagram.len().max(DATAGRAM_BYTES), 0);
    }
    datagram
}

async fn converse(mut stream: tokio::io::DuplexStream, dice: Dice) -> std::io::Result<()> {
    for _ in 0..dice.pick(&[1, 1, 4]) {
        stream.write_all(&request(&dice)).await?;
        let mut buffer = vec![0; 65_536];
        for _ in 0..dice.pick(&[0, 1, 1000]) {
            if !matches!(
                timeout(dice.pause(), stream.read(&mut buffer)).await,
                Ok(Ok(1..))
            ) {
                break;
            }
        }
    }
    sleep(dice.pause()).await;
    Ok(())
}

fn request(dice: &Dice) -> Vec<u8> {
    let fill = |pattern: &str, draw: fn(&Dice) -> u64| -> String {
        let fill = |it| {
            if it == '#' {
                draw(dice).to_string()
            } else {
                String::from(it)
            }
        };
        pattern.chars().map(fill).collect()
    };
    let path = fill(dice.pick(&PATHS), period);
    let (method, body) = match path.as_str() {
        "/v1/sealed" => ("POST", question(dice).bytes().to_vec()),
        _ => (
            dice.pick(&["GET", "GET", "GET", "HEAD", "OPTIONS", "POST"]),
            Vec::new(),
        ),
    };
    let mut head = format!(
        "{method} {path} HTTP/1.1\r\ncontent-length: {}\r\n",
        body.len()
    );
    for _ in 0..dice.below(3) {
        head += &(fill(dice.pick(&HEADERS), offset) + "\r\n");
    }
    let mut request = [head.as_bytes(), b"\r\n", &body].concat();
    if dice.chance(0.05) {
        dice.spoil(&mut request);
    }
    request
}
