//! Weighs what a server sees of itself from inside against what comes from outside.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use lanternway_format::PublicKey;
use tokio::time::Instant;

use super::{Failure, Finding, WINDOW};
use crate::callers::Callers;

#[derive(Debug, thiserror::Error)]
#[error("it can't open a request sealed to {0}, the key that clients are given")]
pub(super) struct WrongKey(pub PublicKey);

/// How one address answered the server's own question.
pub(super) struct Check {
    pub address: SocketAddr,
    pub outcome: Result<(), Failure>,
}

impl Check {
    fn ip(&self) -> IpAddr {
        self.address.ip().to_canonical()
    }

    fn is_lost(&self) -> bool {
        self.outcome.as_ref().is_err_and(|it| !it.is::<WrongKey>())
    }
}

/// What is known of one protocol.
pub(super) struct View<'a> {
    protocol: &'static str,
    callers: &'a Callers,
    /// When others last came, for each address at which its own questions have stopped arriving.
    called: BTreeMap<IpAddr, Instant>,
}

impl<'a> View<'a> {
    pub fn new(protocol: &'static str, callers: &'a Callers) -> Self {
        Self {
            protocol,
            callers,
            called: BTreeMap::new(),
        }
    }

    /// Callers excuse a failure only if all addresses of its family fail, since they may have come to any one.
    pub fn judge(&mut self, checks: &[Check]) -> Vec<Finding> {
        let is_blind = |address: &IpAddr| {
            let mut alike = checks
                .iter()
                .filter(|it| it.ip().is_ipv4() == address.is_ipv4());
            alike.all(Check::is_lost)
        };
        let blind = Vec::from_iter(checks.iter().map(Check::ip).filter(is_blind));
        let called = self.callers.look_out(blind.iter().copied());
        (self.called).extend(called.into_iter().map(|it| (it, Instant::now())));
        (self.called).retain(|address, at| blind.contains(address) && at.elapsed() < WINDOW);
        let protocol = self.protocol;
        let finding = |check @ Check { address, outcome }: &Check| match outcome {
            Ok(()) => Finding::good(format!("{address} answers over {protocol}")),
            Err(_) if self.called.contains_key(&check.ip()) => Finding::good(format!(
                "others come over {protocol}, though {address} can't be reached from this machine"
            )),
            Err(cause) => Finding::bad(format!(
                "{address} fails over {protocol}, when asked from this machine: {cause}"
            )),
        };
        checks.iter().map(finding).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IPV4: &str = "198.51.100.1:1";
    const IPV6: &str = "[2001:db8::1]:1";
    const STRANGER: &str = "203.0.113.7";

    fn check(address: &str, outcome: Result<(), Failure>) -> Check {
        let address = address.parse().unwrap();
        Check { address, outcome }
    }

    fn lost(address: &str) -> Check {
        check(address, Err("no answer".into()))
    }

    fn is_good_after(view: &mut View<'_>, caller: &str, checks: &[Check]) -> bool {
        view.callers.note(caller.parse().unwrap());
        view.judge(checks).iter().all(|it| it.is_good)
    }

    #[tokio::test(start_paused = true)]
    async fn only_clients_that_come_while_every_check_is_lost_excuse_the_failure() {
        let callers = Callers::default();
        let mut view = View::new("TCP", &callers);
        let mut is_good_after_a_client =
            |checks: &[Check]| is_good_after(&mut view, STRANGER, checks);
        assert!(!is_good_after_a_client(&[lost(IPV4)]));
        assert!(!is_good_after_a_client(&[lost(IPV4), check(IPV4, Ok(()))]));
        assert!(!is_good_after_a_client(&[lost(IPV4)]));
        let wrong_key = Err(WrongKey(PublicKey::default()).into());
        assert!(!is_good_after_a_client(&[check(IPV4, wrong_key)]));
        assert!(!is_good_after_a_client(&[lost(IPV4)]));
        assert!(is_good_after_a_client(&[lost(IPV4)]));
        tokio::time::advance(WINDOW).await;
        assert!(!view.judge(&[lost(IPV4)])[0].is_good);
    }

    #[test]
    fn only_a_caller_of_the_same_family_and_from_elsewhere_excuses_an_address() {
        for (caller, excuses) in [
            (STRANGER, true),
            ("::ffff:203.0.113.7", true),
            ("2001:db8:7::7", false),
            ("127.0.0.1", false),
            ("198.51.100.1", false),
        ] {
            let callers = Callers::default();
            let mut view = View::new("TCP", &callers);
            let checks = [lost(IPV4), check(IPV6, Ok(()))];
            view.judge(&checks);
            assert_eq!(
                is_good_after(&mut view, caller, &checks),
                excuses,
                "{caller}"
            );
        }
    }
}
