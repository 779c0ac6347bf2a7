//! An agent whose key has only a range of revisions.

use lanternway_announce::Identity;
use lanternway_format::{RelayCertificate, SecretKey, Signature, Statement};

use super::*;

struct SigningKey(SecretKey, RelayCertificate);

impl Identity for SigningKey {
    fn public(&self) -> PublicKey {
        testing::key("relay", 0).public()
    }

    fn sign(&self, statement: &Statement) -> Signature {
        self.0.sign(statement)
    }

    fn certificate(&self) -> Option<RelayCertificate> {
        Some(self.1)
    }
}

#[tokio::test(start_paused = true)]
async fn a_liars_conflicts_in_a_hundred_failed_runs_leave_most_of_its_revisions() {
    let authorities = Authorities::new(|seat, _| match seat {
        0 => Answer::Conflict(u32::MAX - 1),
        _ => Answer::Status(503, "no quorum"),
    });
    let (net, key) = (&authorities.network, || testing::key("signing", 0));
    let sign = |statement: &_| testing::key("relay", 0).sign(statement);
    let certificate = RelayCertificate::issue(&net.network, key().public(), 0, system_time(), sign);
    let mut own = testing::descriptor(0, system_time());
    for _ in 0..100 {
        let asked = authorities.clone();
        let reply = move |seat, _: &_, body| asked.reply(seat, body);
        let key = SigningKey(key(), certificate);
        let agent = mock::agent_with_key(net, key, own.clone().into(), reply);
        agent.run(|| None, |_| ControlFlow::Break(())).await;
        own.profile.revision = authorities.uploads.lock().unwrap().last().unwrap().revision + 1;
    }
    assert!(own.profile.revision < certificate.revisions().end() / 8);
}
