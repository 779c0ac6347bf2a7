//! What the agent keeps in its folder, against authorities that give a receipt for anything.

#[path = "support/seats.rs"]
mod seats;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{
    Document, Epoch, ExitPolicy, Network, Period, Standing, Testimony, revision,
};
use lanternway_net::{system_time, wire};
use lanternway_relay::{Master, Outcome, Relay, RelayError, Settings, read_evidence};
use tempfile::TempDir;

use seats::{Request, Seats};

const LIMIT: Duration = Duration::from_secs(60);

struct World {
    net: TestNetwork,
    authorities: Seats,
    gives_receipts: AtomicBool,
    /// That of its receipts.
    epoch: Epoch,
    /// The documents that it serves, as text.
    published: Vec<Document>,
    serves_clients: bool,
    folder: TempDir,
    family_key: Option<PathBuf>,
    /// The revision that it tells the first run.
    first: u32,
    /// How many have ended. Each later one is told the revision of the one before, so the agent counts on from its folder.
    runs: AtomicU32,
    /// How often it has been asked for a snapshot or an annex.
    long_downloads: AtomicU32,
}

impl World {
    async fn new() -> Self {
        Self::since_genesis(Duration::ZERO, Duration::from_secs(60)).await
    }

    async fn since_genesis(age: Duration, period: Duration) -> Self {
        let authorities = Seats::bind().await;
        let net = TestNetwork::with(system_time() - age, period, |it| authorities.put_in(it));
        let first = revision::at(system_time()) + 86_400;
        Self {
            net,
            authorities,
            gives_receipts: true.into(),
            epoch: Epoch(0),
            published: Vec::new(),
            serves_clients: false,
            family_key: None,
            first,
            runs: 0.into(),
            long_downloads: 0.into(),
            folder: tempfile::tempdir().unwrap(),
        }
    }

    fn dir(&self) -> &Path {
        self.folder.path()
    }

    /// The revision is counted from 1.
    async fn run(&self, standing: Standing) -> Result<Outcome, RelayError> {
        let serve = async {
            loop {
                self.answer(self.authorities.next().await).await;
            }
        };
        let outcome = tokio::select! {
            outcome = self.upload(standing, LIMIT) => outcome,
            never = serve => never,
        };
        self.runs.fetch_add(1, Relaxed);
        outcome.map(|it| Outcome {
            revision: it.revision + 1 - self.first,
            ..it
        })
    }

    async fn upload(&self, standing: Standing, limit: Duration) -> Result<Outcome, RelayError> {
        let network = Network::clone(&self.net.network);
        let relay = Relay::open(network, self.dir(), None, true).unwrap();
        let settings = Settings {
            listen: "127.0.0.1:0".into(),
            addresses: Vec::new(),
            probe_port: None,
            nickname: "Unnamed".parse().unwrap(),
            bandwidth: 1000,
            exit_policy: ExitPolicy::reject_all(),
            version: None,
            contact: None,
            onion_key: None,
            family_key: (self.family_key.as_ref()).map(|name| self.dir().join(name)),
        };
        match standing {
            Standing::Active => relay.list_once(&settings, limit).await,
            _ => relay.withdraw(standing, Vec::new(), limit).await,
        }
    }

    async fn answer(&self, request: Request) {
        let newest = self.published.last().map(|it| it.id());
        if request.path.starts_with(wire::NEXT_PREFIX) {
            let period = newest.map_or(0, |it| it.period.0);
            let header = format!("{}: {period}\r\n", wire::PERIOD);
            return request.answer(204, &header, &[]).await;
        }
        let is_for_snapshot = request.path == wire::update_path(0);
        if is_for_snapshot || request.path.starts_with(wire::ANNEX_UPDATE_PREFIX) {
            self.long_downloads.fetch_add(1, Relaxed);
        }
        if let Some(list) = self
            .published
            .last()
            .filter(|_| self.serves_clients && is_for_snapshot)
        {
            let snapshot = lanternway_codec::encode_without_annex(None, list);
            return request.answer(200, "", &snapshot).await;
        }
        let mut reply = request.nonce().map(|nonce| {
            let testimony = Testimony {
                now_s: system_time().as_secs(),
                newest,
                in_use: newest,
            };
            testimony.sign(&self.net.network, &self.net.signers[request.seat], &nonce)
        });
        let told = self.first + self.runs.load(Relaxed).saturating_sub(1);
        reply = (request.time(&self.net, Some(told))).or(reply);
        for document in &self.published {
            if request.path == wire::document_path(document.period().0) {
                reply = Some(document.text().to_vec());
            } else if request.path == wire::annex_path(document.period().0) {
                reply = Some(document.annex_text().to_vec());
            }
        }
        if let Some(upload) = request
            .upload()
            .filter(|_| self.gives_receipts.load(Relaxed))
        {
            let receipt = (self.net).receipt_in(self.epoch, upload.digest(), Period(2), 6);
            reply = Some(receipt.to_bytes());
        }
        let status = if reply.is_some() { 200 } else { 404 };
        request.answer(status, "", &reply.unwrap_or_default()).await;
    }

    /// Puts a list in the folder, as an earlier fetch does.
    fn store(&self, document: &Document) {
        let dir = self.dir().join("documents");
        fs::create_dir(&dir).unwrap();
        let name = format!("document-{}", document.period());
        fs::write(dir.join(name), document.text()).unwrap();
    }

    /// The revision for which the folder has a receipt.
    fn proven(&self) -> u32 {
        let (descriptor, receipt) = read_evidence(self.dir()).unwrap();
        assert!(receipt.covers(descriptor.digest()));
        descriptor.profile().revision + 1 - self.first
    }
}

#[tokio::test]
async fn an_upload_that_took_effect_succeeds_though_its_receipt_can_not_be_saved() {
    for standing in [Standing::Active, Standing::Leaving, Standing::Retired] {
        let world = World::new().await;
        world.run(Standing::Active).await.unwrap();
        // No file can replace a folder, whoever runs the test.
        for name in ["receipt", "revision"] {
            fs::remove_file(world.dir().join(name)).unwrap();
            fs::create_dir(world.dir().join(name)).unwrap();
        }
        assert_eq!(world.run(standing).await.unwrap().revision, 2);
    }
}

#[tokio::test]
async fn a_save_that_ends_at_any_step_leaves_a_descriptor_with_its_receipt() {
    let world = World::new().await;
    let (receipt, new) = (world.dir().join("receipt"), world.dir().join("receipt.new"));
    world.run(Standing::Active).await.unwrap();
    let first = fs::read(&receipt).unwrap();

    // The first step fails.
    fs::create_dir(&new).unwrap();
    world.run(Standing::Active).await.unwrap();
    fs::remove_dir(&new).unwrap();
    assert_eq!(world.proven(), 1);

    // The last step fails.
    fs::remove_file(&receipt).unwrap();
    fs::create_dir(&receipt).unwrap();
    world.run(Standing::Active).await.unwrap();
    assert_eq!(world.proven(), 3);
    // The next save must not replace the waiting receipt before it is in its place.
    world.run(Standing::Active).await.unwrap();
    assert_eq!(world.proven(), 3);
    fs::remove_dir(&receipt).unwrap();
    fs::write(&receipt, &first).unwrap();
    assert_eq!(world.proven(), 3);

    world.run(Standing::Active).await.unwrap();
    assert_eq!((world.proven(), new.exists()), (5, false));
    // The second step never came, so this one is for another descriptor.
    fs::write(&new, &first).unwrap();
    assert_eq!(world.proven(), 5);
}

#[tokio::test]
#[ignore = "long"]
async fn a_revision_that_got_no_receipt_is_not_signed_again() {
    for standing in [Standing::Active, Standing::Leaving] {
        let world = World::new().await;
        world.run(Standing::Active).await.unwrap();
        world.gives_receipts.store(false, Relaxed);
        world.run(Standing::Active).await.unwrap_err();
        world.gives_receipts.store(true, Relaxed);
        assert_eq!(world.run(standing).await.unwrap().revision, 3);
    }
}

#[tokio::test]
#[ignore = "long"]
async fn a_copy_of_the_key_leaves_from_the_address_in_a_list_that_is_not_in_use_yet() {
    let minutes = |count: u64| Duration::from_secs(60 * count);
    let mut world = World::since_genesis(minutes(40), minutes(60)).await;
    let key = world.dir().join("identity.key");
    lanternway_files::config::create_key(&key, &testing::key("relay", 0)).unwrap();
    let (net, moved) = (&world.net, testing::entry(0));
    world.published = vec![net.sign(net.body(Period(2), None, vec![moved.clone()]))];
    world.run(Standing::Leaving).await.unwrap();
    let (farewell, _) = read_evidence(world.dir()).unwrap();
    assert_eq!(farewell.profile().address(), moved.profile.address());
}

#[tokio::test]
async fn receipts_are_judged_by_the_folders_list_though_it_has_expired() {
    let period = Duration::from_secs(60);
    let mut world = World::since_genesis(10 * period, period).await;
    world.published = vec![world.net.after_moves(Period(2), 1)];
    world.store(&world.published[0]);
    world.epoch = Epoch(1);
    for standing in [Standing::Active, Standing::Leaving, Standing::Retired] {
        world.run(standing).await.unwrap();
    }
}

#[tokio::test]
async fn a_copy_of_the_key_leaves_and_retires_by_a_list_that_a_slow_clock_takes_for_early() {
    let minutes = |count: u64| Duration::from_secs(60 * count);
    for standing in [Standing::Leaving, Standing::Retired] {
        let mut world = World::since_genesis(minutes(5), minutes(60)).await;
        let key = world.dir().join("identity.key");
        lanternway_files::config::create_key(&key, &testing::key("relay", 0)).unwrap();
        let (net, listed) = (&world.net, testing::entry(0));
        let document = net.sign(net.body(Period(3), None, vec![listed.clone()]));
        world.store(&document);
        world.published = vec![document];
        world.run(standing).await.unwrap();
        let (farewell, _) = read_evidence(world.dir()).unwrap();
        assert_eq!(farewell.profile().onion_key, listed.profile.onion_key);
    }
}

#[tokio::test]
async fn a_slow_clock_does_not_leave_by_a_list_that_the_held_one_has_replaced() {
    let minutes = |count: u64| Duration::from_secs(60 * count);
    let mut world = World::since_genesis(minutes(40), minutes(60)).await;
    let key = world.dir().join("identity.key");
    lanternway_files::config::create_key(&key, &testing::key("relay", 0)).unwrap();
    let (net, mut moved) = (&world.net, testing::entry(0));
    (moved.profile.revision, moved.profile.ipv4) = (2, testing::entry(9).profile.ipv4);
    // By this clock, period 2 is the coming one.
    let coming = net.sign(net.body(Period(2), None, vec![testing::entry(0)]));
    let held = net.sign(net.body(Period(3), Some(&coming), vec![moved.clone()]));
    world.store(&held);
    world.published = vec![coming, held];
    world.run(Standing::Leaving).await.unwrap();
    let (farewell, _) = read_evidence(world.dir()).unwrap();
    assert_eq!(farewell.profile().address(), moved.profile.address());
}

#[tokio::test]
#[ignore = "long"]
async fn a_try_that_outlasts_the_limit_names_the_causes_that_it_has_met() {
    let world = World::new().await;
    // The first upload is refused, and the others get no answer.
    let serve = async {
        let (mut held, mut has_refused) = (Vec::new(), false);
        loop {
            let request = world.authorities.next().await;
            match request.upload() {
                None => world.answer(request).await,
                Some(_) if std::mem::replace(&mut has_refused, true) => held.push(request),
                Some(_) => request.answer(503, "", b"no seventh").await,
            }
        }
    };
    let error = tokio::select! {
        outcome = world.upload(Standing::Active, Duration::from_secs(5)) => outcome.unwrap_err(),
        never = serve => never,
    };
    let text = error.to_string();
    assert!(text.contains(": unavailable: no seventh"), "{text}");
}

#[tokio::test]
async fn a_mistyped_family_key_takes_no_relay_out_of_its_family() {
    let mut world = World::new().await;
    world.family_key = Some("family.key".into());
    world.run(Standing::Active).await.unwrap();
    world.family_key = Some("famly.key".into());
    let refusal = world.run(Standing::Active).await.unwrap_err().to_string();
    assert!(refusal.contains("famly.key is missing"), "{refusal}");
    assert!(!world.dir().join("famly.key").exists());
    for on_purpose in [None, Some("famly.key".into())] {
        world.family_key = on_purpose;
        world.run(Standing::Active).await.unwrap();
    }
}

#[tokio::test]
async fn a_repeated_run_fetches_neither_a_snapshot_nor_an_annex() {
    let mut world = World::new().await;
    let relays = (0..8000).map(testing::entry).collect();
    world.published = vec![world.net.sign(world.net.body(Period(1), None, relays))];
    world.serves_clients = true;
    world.run(Standing::Active).await.unwrap();
    assert_ne!(world.long_downloads.swap(0, Relaxed), 0);
    world.run(Standing::Active).await.unwrap();
    assert_eq!(world.long_downloads.load(Relaxed), 0);
}

#[tokio::test]
async fn a_new_relay_founds_no_family_in_place_of_a_key_that_has_gone_offline() {
    let mut world = World::new().await;
    world.family_key = Some("family.key".into());
    world.run(Standing::Active).await.unwrap();
    for name in ["family.key", "identity.key", "descriptor"] {
        fs::remove_file(world.dir().join(name)).unwrap();
    }
    let refusal = world.run(Standing::Active).await.unwrap_err().to_string();
    assert!(
        refusal.contains("other relays may be in its family"),
        "{refusal}"
    );
    fs::remove_file(world.dir().join("family.key.id")).unwrap();
    world.run(Standing::Active).await.unwrap();
}

#[tokio::test]
async fn an_agent_with_a_certificate_keeps_another_from_founding_a_family_under_its_keys_name() {
    let (mut member, mut newcomer) = (World::new().await, World::new().await);
    let path = member.dir().join("family.key");
    let (offline, family) = (member.dir().join("offline"), testing::key("family", 0));
    let network = &member.net.network;
    let master = Master::create(&offline).unwrap();
    master.join(network, &family, member.dir()).unwrap();
    let identity = member.dir().join("identity.key");
    fs::copy(offline.join("identity.key"), identity).unwrap();
    (member.family_key, newcomer.family_key) = (Some(path.clone()), Some(path));
    member.run(Standing::Active).await.unwrap();
    let refusal = newcomer.run(Standing::Active).await.unwrap_err();
    assert!(matches!(refusal, RelayError::FamilyKeyGone { .. }));
}

#[tokio::test]
async fn so_does_an_agent_that_stops_for_want_of_its_family_key() {
    let (mut member, mut newcomer) = (World::new().await, World::new().await);
    let path = member.dir().join("family.key");
    (member.family_key, newcomer.family_key) = (Some(path.clone()), Some(path));
    member.run(Standing::Active).await.unwrap();
    // Release 0.6 left no trace.
    for name in ["family.key", "family.key.id"] {
        fs::remove_file(member.dir().join(name)).unwrap();
    }
    let refusal = member.run(Standing::Active).await.unwrap_err();
    assert!(matches!(refusal, RelayError::NoFamilyKey(..)));
    let refusal = newcomer.run(Standing::Active).await.unwrap_err();
    assert!(matches!(refusal, RelayError::FamilyKeyGone { .. }));
}
