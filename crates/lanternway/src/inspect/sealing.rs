//! Tests that the network file's servers can open what new clients seal to them.

use std::time::Duration;

use futures_util::future::join_all;
use lanternway_format::{Committee, Network};
use lanternway_net::http::{self, StatusCode};
use lanternway_net::seal::{Ask, MAX_ANSWER_BYTES, Question};
use lanternway_net::{Tcp, wire};

const TIMEOUT: Duration = Duration::from_secs(3);

/// The URLs of the fallbacks and authorities that answer, but not under the file's key for them.
pub async fn locked_out(network: &Network, committee: &Committee) -> Vec<String> {
    let authorities = committee.members().iter().map(|member| &member.url);
    let urls: Vec<_> = network.fallbacks().iter().chain(authorities).collect();
    let opens = join_all(urls.iter().map(|url| opens(network, url))).await;
    let refusing = urls
        .into_iter()
        .zip(opens)
        .filter(|(_, opens)| *opens == Some(false));
    refusing.map(|(url, _)| url.clone()).collect()
}

/// `None` if the file has no key for it, or it is down or busy.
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
