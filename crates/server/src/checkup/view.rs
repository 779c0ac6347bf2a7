//! Weighs what a server sees of itself from inside against what comes from outside.

use std::net::SocketAddr;

use lanternway_format::PublicKey;
use tokio::time::Instant;

use super::{Failure, Finding, WINDOW};

#[derive(Debug, thiserror::Error)]
#[error("it can't open a request sealed to {0}, the key that clients are given")]
pub(super) struct WrongKey(pub PublicKey);

/// How one address answered the server's own question.
pub(super) struct Check {
    pub address: SocketAddr,
    pub outcome: Result<(), Failure>,
}

/// What is known of one protocol.
pub(super) struct View {
    protocol: &'static str,
    /// The last since its own questions stopped arriving.
    client: Option<Instant>,
    is_blind: bool,
}

impl View {
    pub fn new(protocol: &'static str) -> Self {
        Self {
            protocol,
            client: None,
            is_blind: false,
        }
    }

    pub fn note_client(&mut self) {
        self.client = self.is_blind.then(Instant::now);
    }

    /// Clients excuse failures only if all addresses fail, since they may have come to any one.
    pub fn judge(&mut self, checks: &[Check]) -> Vec<Finding> {
        let is_lost = |check: &Check| check.outcome.as_ref().is_err_and(|it| !it.is::<WrongKey>());
        self.is_blind = checks.iter().all(is_lost);
        self.client = (self.client).filter(|at| self.is_blind && at.elapsed() < WINDOW);
        let protocol = self.protocol;
        let finding = |Check { address, outcome }: &Check| match outcome {
            Ok(()) => Finding::good(format!("{address} answers over {protocol}")),
            Err(_) if self.client.is_some() => Finding::good(format!(
                "others come over {protocol}, though {address} can't be reached from this machine"
            )),
            Err(cause) => Finding::bad(format!(
                "{address} fails over {protocol}, when asked from this machine: {cause}"
            )),
        };
        checks.iter().map(finding).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn only_clients_that_come_while_every_check_is_lost_excuse_the_failure() {
    let address = ([127, 0, 0, 1], 1).into();
    let check = |outcome| Check { address, outcome };
    let lost = || check(Err("no answer".into()));
    let mut view = View::new("TCP");
    let mut is_good_after_a_client = |checks: &[Check]| {
        view.note_client();
        view.judge(checks).iter().all(|it| it.is_good)
    };
    assert!(!is_good_after_a_client(&[lost()]));
    assert!(!is_good_after_a_client(&[lost(), check(Ok(()))]));
    assert!(!is_good_after_a_client(&[lost()]));
    assert!(!is_good_after_a_client(&[check(Err(WrongKey(
        PublicKey::default()
    )
    .into()))]));
    assert!(!is_good_after_a_client(&[lost()]));
    assert!(is_good_after_a_client(&[lost()]));
    tokio::time::advance(WINDOW).await;
    assert!(!view.judge(&[lost()])[0].is_good);
}
