//! Tests that the network file's servers can open what new clients seal to them.

use std::time::Duration;

use futures_util::future::join_all;
use lanternway_format::{Committee, Network};
use lanternway_net::http::{self, StatusCode};
use lanternway_net::seal::{Ask, MAX_ANSWER_BYTES, Question};
use lanternway_net::{Tcp, wire};

const TIMEOUT: Duration = Duration::from_secs(3);

/// Of the fallbacks and authorities for which the file has a key, the URLs of those that answer, but not under that
/// key, and of those that couldn't be tested.
pub async fn locked_out(network: &Network, committee: &Committee) -> [Vec<String>; 2] {
    let authorities = committee.holders().map(|member| &member.url);
    let urls = network.fallbacks().iter().chain(authorities);
    let urls = Vec::from_iter(urls.filter(|url| network.sealing_key(url).is_some()));
    let opens = join_all(urls.iter().map(|url| opens(network, url))).await;
    [Some(false), None].map(|wanted| {
        let found = urls.iter().zip(&opens).filter(|(_, it)| **it == wanted);
        found.map(|(url, _)| (*url).clone()).collect()
    })
}

/// `None` if it is down or busy.
async fn opens(network: &Network, url: &str) -> Option<bool> {
    let Ok(question) = Question::new(&network.sealing_key(url)?, &Ask::nothing()) else {
        return Some(false);
    };
    let request = http::post(wire::SEALED_PATH, question.bytes().to_vec().into());
    let server = url.parse().ok()?;
    let reply = http::exchange(&Tcp, &server, request, MAX_ANSWER_BYTES, TIMEOUT)
        .await
        .ok()?;
    let mut reader = question.reader();
    let is_opened = reader.push(reply.body()).is_ok() && reader.is_complete();
    (reply.status() != StatusCode::SERVICE_UNAVAILABLE).then_some(is_opened)
}
