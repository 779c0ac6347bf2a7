//! One host's share of the simulated relays.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use lanternway_announce::{NoReceipt, PATIENCE};
use lanternway_format::{
    MAX_DESCRIPTOR_BYTES, Network, Profile, Receipt, SignedDescriptor, Timestamp,
};
use lanternway_net::http::{self, StatusCode};
use lanternway_net::{Tcp, system_time, wire};
use lanternway_testnet::swarm::{Relay, Responder, Uploader};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::record::{BadUpload, Event, Recorder};
use crate::relay_model::{RelayModel, Upload};
use crate::stage::{Stage, sleep_until};

const MAX_OPEN_UPLOADS: usize = 4096;
const KEPT_FOR_REPLAY: usize = 4096;
const BAD_UPLOAD_TIMEOUT: Duration = Duration::from_secs(15);
/// A burst's descriptors are signed this long beforehand, so that signing doesn't slow it.
const SIGNED_AHEAD: Duration = Duration::from_secs(1);

struct Relays {
    network: Arc<Network>,
    uploader: Uploader,
    signed_ahead: Duration,
    recorder: Recorder,
    acknowledged: Mutex<VecDeque<Bytes>>,
}

/// When and how one descriptor goes out.
struct ScheduledUpload {
    upload: Upload,
    at: Timestamp,
    seat: usize,
    fan_out: usize,
    bad: Vec<BadUpload>,
}

pub async fn run(stage: &Stage, shard: usize, recorder: Recorder) -> anyhow::Result<()> {
    let addressing = stage.layout.addressing()?;
    let responder = Responder::bind(&stage.network, &addressing)?;
    let host = addressing.hosts.get(shard);
    let is_here = |relay: &Relay| {
        host.is_none_or(|host| {
            relay
                .profile
                .ipv4
                .is_some_and(|address| address.ip() == host)
        })
    };
    let trust = crate::handovers::trust(stage)?;
    let (uploader, signed_ahead) = match stage.scenario.run.separate_relays {
        true => (Uploader::separate(trust, PATIENCE), Duration::ZERO),
        false => (
            Uploader::new(trust, MAX_OPEN_UPLOADS, PATIENCE),
            SIGNED_AHEAD,
        ),
    };
    let relays = Arc::new(Relays {
        network: stage.network.clone(),
        uploader,
        signed_ahead,
        recorder,
        acknowledged: Mutex::default(),
    });
    let mut rng = StdRng::seed_from_u64(stage.layout.seed.wrapping_add(shard as u64));
    let mut model = RelayModel::new(stage, |_| Ok(()))?;
    for round in 0..=stage.scenario.run.periods {
        let settings = stage.scenario.settings(round);
        let uploads = match round {
            0 if stage.scenario.run.history > 0 => Vec::new(),
            0 => model
                .listed()
                .into_iter()
                .map(|relay| Upload {
                    relay: relay.clone(),
                    is_new: true,
                    in_burst: false,
                })
                .collect(),
            _ => model.advance(round)?,
        };
        if round > 0 {
            sleep_until(stage.relays_change(round)).await;
        }
        responder.update(
            model.listed().into_iter().filter(|relay| is_here(relay)),
            settings.authorities.out_of_reach,
        );
        // This host was without power then.
        if round > 0 && system_time() > stage.begin(round + 1) {
            continue;
        }
        let settings = &settings.relays;
        for upload in uploads.into_iter().filter(|upload| is_here(&upload.relay)) {
            let (from, over) = match &settings.burst {
                _ if round == 0 => (stage.launch.start, stage.scenario.run.warm_up / 2),
                Some(burst) if upload.in_burst => {
                    (stage.time(round, burst.at), stage.duration(burst.over))
                }
                _ => (
                    stage.time(round, settings.at),
                    stage.duration(settings.over),
                ),
            };
            let bad = [
                (BadUpload::Invalid, settings.invalid),
                (BadUpload::Replayed, settings.replayed),
            ];
            let scheduled = ScheduledUpload {
                upload,
                at: from + over.mul_f64(rng.random()),
                seat: rng
                    .random_range(0..settings.origins.unwrap_or(stage.scenario.run.authorities)),
                fan_out: settings.fan_out,
                bad: bad
                    .into_iter()
                    .filter(|(_, share)| rng.random_bool(*share))
                    .map(|(kind, _)| kind)
                    .collect(),
            };
            tokio::spawn(relays.clone().run(scheduled));
        }
    }
    std::future::pending().await
}

impl Relays {
    async fn run(self: Arc<Self>, scheduled: ScheduledUpload) {
        let ScheduledUpload {
            upload,
            at,
            seat,
            fan_out,
            bad,
        } = scheduled;
        sleep_until(at - self.signed_ahead).await;
        let (relay, mut has_failed) = (&upload.relay, false);
        let unsigned = relay.unsigned(&self.network, at);
        let failed = |failure: &_| self.refused(&relay.profile, at, failure, &mut has_failed);
        let signing = self.uploader.sign(unsigned, &relay.key, failed);
        // A wait for the time is part of the wait for the receipt.
        let due = async {
            sleep_until(at).await;
            // So is all that a separate relay's generator is late by.
            if self.signed_ahead.is_zero() {
                at
            } else {
                system_time()
            }
        };
        let (Some(descriptor), sent_ms) = tokio::join!(signing, due) else {
            return;
        };
        let good = (seat..seat + fan_out)
            .map(|seat| self.upload(&descriptor, seat, upload.is_new, sent_ms, has_failed));
        let bad = bad
            .into_iter()
            .map(|kind| self.bad_upload(kind, &descriptor, seat));
        tokio::join!(
            futures_util::future::join_all(good),
            futures_util::future::join_all(bad)
        );
    }

    /// Through an outage a relay fails again and again, and the first time says it all.
    fn refused(
        &self,
        own: &Profile,
        sent_ms: Timestamp,
        failure: &NoReceipt,
        has_failed: &mut bool,
    ) {
        if !std::mem::replace(has_failed, true) {
            self.recorder.record(Event::Refusal {
                relay: own.identity,
                revision: own.revision,
                sent_ms,
                cause: failure.to_string(),
            });
        }
    }

    async fn upload(
        &self,
        descriptor: &SignedDescriptor,
        seat: usize,
        first: bool,
        sent_ms: Timestamp,
        mut has_failed: bool,
    ) {
        let own = descriptor.profile();
        let (relay, revision) = (own.identity, own.revision);
        let failed = |failure: &_| self.refused(own, sent_ms, failure, &mut has_failed);
        let Some(receipt) = self.uploader.deliver(descriptor, seat, failed).await else {
            return;
        };
        let (origin, listed_from) = (receipt.authority.to_string(), receipt.listed_from);
        self.recorder.record(Event::Receipt {
            relay,
            revision,
            origin,
            sent_ms,
            batch: receipt.receipt.batch.digest(),
            listed_from,
            first,
        });
        let mut acknowledged = self.acknowledged.lock().expect("no holder panics");
        acknowledged.push_front(descriptor.bytes().clone());
        acknowledged.truncate(KEPT_FOR_REPLAY);
    }

    async fn bad_upload(&self, kind: BadUpload, good: &SignedDescriptor, seat: usize) {
        let bytes = match kind {
            BadUpload::Invalid => spoil(good.bytes()),
            BadUpload::Replayed => {
                let old = self.acknowledged.lock().expect("no holder panics");
                let Some(bytes) = old.get(rand::rng().random_range(0..old.len().max(1))) else {
                    return;
                };
                bytes.clone()
            }
        };
        let member = &self.network.founders().members()[seat];
        let server = member.url.parse().expect("checked with the network file");
        let reply = http::exchange(
            &Tcp,
            &server,
            http::post(wire::UPLOAD_PATH, bytes),
            Receipt::MAX_BYTES,
            BAD_UPLOAD_TIMEOUT,
        )
        .await;
        if let Ok(reply) = reply {
            self.recorder.record(Event::BadUpload {
                kind,
                origin: member.name.to_string(),
                accepted: reply.status() == StatusCode::OK,
            });
        }
    }
}

/// A flipped bit, a cut, or too many bytes.
fn spoil(good: &[u8]) -> Bytes {
    let (mut bytes, mut rng) = (good.to_vec(), rand::rng());
    let place = rng.random_range(0..bytes.len());
    match rng.random_range(0..4) {
        0 => bytes.truncate(place),
        1 => bytes.resize(MAX_DESCRIPTOR_BYTES + 1 + place, 0),
        _ => bytes[place] ^= 1 << rng.random_range(0..8),
    }
    bytes.into()
}
