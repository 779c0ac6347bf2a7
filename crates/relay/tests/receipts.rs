//! What the agent keeps in its folder, against an authority that gives a receipt for anything.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Document, Epoch, ExitPolicy, Network, Period, SignedDescriptor, Standing};
use lanternway_net::{system_time, wire};
use lanternway_relay::{Outcome, Relay, RelayError, Settings, read_evidence};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

const LIMIT: Duration = Duration::from_secs(60);

struct World {
    net: TestNetwork,
    authority: TcpListener,
    gives_receipts: AtomicBool,
    /// That of its receipts.
    epoch: Epoch,
    /// The documents that it serves, as text.
    published: Vec<Document>,
    folder: TempDir,
    family_key: Option<&'static str>,
}

impl World {
    async fn new() -> Self {
        Self::since_genesis(Duration::ZERO, Duration::from_secs(60)).await
    }

    async fn since_genesis(age: Duration, period: Duration) -> Self {
        let authority = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", authority.local_addr().unwrap());
        let net = TestNetwork::with(system_time() - age, period, |file| {
            (file.authorities.iter_mut()).for_each(|member| member.url = url.clone());
        });
        Self {
            net,
            authority,
            gives_receipts: true.into(),
            epoch: Epoch(0),
            published: Vec::new(),
            family_key: None,
            folder: tempfile::tempdir().unwrap(),
        }
    }

    fn dir(&self) -> &Path {
        self.folder.path()
    }

    async fn run(&self, standing: Standing) -> Result<Outcome, RelayError> {
        let serve = async {
            loop {
                let _ = self.answer(self.authority.accept().await.unwrap().0).await;
            }
        };
        tokio::select! {
            outcome = self.upload(standing, LIMIT) => outcome,
            never = serve => never,
        }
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
            family_key: self.family_key.map(|name| self.dir().join(name)),
        };
        match standing {
            Standing::Active => relay.list_once(&settings, limit).await,
            _ => relay.withdraw(standing, Vec::new(), limit).await,
        }
    }

    async fn answer(&self, stream: TcpStream) -> std::io::Result<()> {
        let (mut stream, mut head) = (BufReader::new(stream), String::new());
        while stream.read_line(&mut head).await? > 2 {}
        let (mut status, mut reply) = (404, Vec::new());
        for document in &self.published {
            let (path, period) = (head.split(' ').nth(1).unwrap_or(""), document.period().0);
            if path == wire::document_path(period) {
                (status, reply) = (200, document.text().to_vec());
            } else if path == wire::annex_path(period) {
                (status, reply) = (200, document.annex_text().to_vec());
            }
        }
        if let Some((_, rest)) = head.split_once("content-length: ") {
            let mut body = vec![0; rest.lines().next().unwrap().parse().unwrap()];
            stream.read_exact(&mut body).await?;
            if let Ok(upload) = SignedDescriptor::parse(body.into())
                && self.gives_receipts.load(Relaxed)
            {
                (status, reply) = (
                    200,
                    (self
                        .net
                        .receipt_in(self.epoch, upload.digest(), Period(2), 6))
                    .to_bytes(),
                );
            }
        }
        let mut headers = String::new();
        if head.contains(wire::NEXT_PREFIX) {
            let newest = self.published.last().map_or(0, |it| it.period().0);
            (status, headers) = (204, format!("{}: {newest}\r\n", wire::PERIOD));
        }
        let head = format!(
            "HTTP/1.1 {status} -\r\n{headers}content-length: {}\r\n\r\n",
            reply.len()
        );
        stream.write_all(&[head.as_bytes(), &reply].concat()).await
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
        descriptor.profile().revision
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
async fn a_try_that_outlasts_the_limit_names_the_causes_that_it_has_met() {
    let world = World::new().await;
    // The first upload is refused, and the others get no answer.
    let serve = async {
        let (mut held, mut has_refused) = (Vec::new(), false);
        loop {
            let mut stream = BufReader::new(world.authority.accept().await.unwrap().0);
            let mut head = String::new();
            while stream.read_line(&mut head).await.unwrap_or(0) > 2 {}
            let reply = match head.contains(wire::UPLOAD_PATH) {
                false => "HTTP/1.1 404 -\r\ncontent-length: 0\r\n\r\n",
                true if std::mem::replace(&mut has_refused, true) => "",
                true => "HTTP/1.1 503 -\r\ncontent-length: 10\r\n\r\nno seventh",
            };
            let _ = stream.write_all(reply.as_bytes()).await;
            held.push(stream);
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
    world.family_key = Some("family.key");
    world.run(Standing::Active).await.unwrap();
    world.family_key = Some("famly.key");
    let refusal = world.run(Standing::Active).await.unwrap_err().to_string();
    assert!(refusal.contains("famly.key is missing"), "{refusal}");
    assert!(!world.dir().join("famly.key").exists());
    for on_purpose in [None, Some("famly.key")] {
        world.family_key = on_purpose;
        world.run(Standing::Active).await.unwrap();
    }
}
