//! The example router and the C library on `up --key-proofs`, with real agents.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use curve25519_dalek::MontgomeryPoint;
use lanternway_client::{ChoiceError, Client, Directory, Network, ProofError, Target};
use lanternway_files::config;
use lanternway_format::{Flags, Form};
use lanternway_router::{BrokenHop, Relay, Unseen};
use lanternway_testnet::Process;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::net::await_some;
use crate::support::{command, succeed};

/// A client's 16 guards, and a whole path besides.
const RELAYS: usize = 19;

struct Routed {
    client: Client,
    echo: SocketAddr,
    runtime: Runtime,
    up: Process,
    agents: Vec<(SocketAddr, Process)>,
    folder: tempfile::TempDir,
}

impl Routed {
    fn start() -> Self {
        let (folder, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
        let dir = folder.path();
        let mut up = command(
            dir,
            "up --key-proofs --dir net --period 3s --relays 0 --caches 1 --clients 0",
        );
        up.stdout(Stdio::null())
            .stderr(File::create(dir.join("log")).unwrap());
        let up = Process::spawn(up).unwrap();
        await_some("nodes.json", || {
            fs::metadata(dir.join("net/nodes.json")).ok()
        });
        let network = Network::load(&dir.join("net/network.toml")).unwrap();
        let client = Client::builder(network)
            .state_dir(dir.join("state"))
            .build()
            .unwrap();
        runtime.spawn(client.clone().follow());
        let agents =
            Vec::from_iter((0..RELAYS).map(|_| runtime.block_on(start_relay(dir, &client))));
        await_some("a map in which every relay is a guard", || {
            let directory = client.directory().ok().filter(|it| it.proves_keys())?;
            let guards = directory
                .relays()
                .ok()?
                .filter(|it| it.flags.contains(Flags::GUARD));
            (guards.count() == RELAYS).then_some(())
        });
        let echo = runtime.block_on(start_echo());
        Self {
            client,
            echo,
            runtime,
            up,
            agents,
            folder,
        }
    }

    /// Sends a megabyte there and back, and returns the guard that it went through.
    fn carry(&self) -> SocketAddr {
        let (hops, tunnel) = await_some("a circuit", || self.connect().ok());
        assert!(hops.iter().all(Target::needs_proof));
        let sent = Vec::from_iter((0..1 << 20).map(|_| rand::random::<u8>()));
        let ((mut from, mut to), mut received) = (tokio::io::split(tunnel), Vec::new());
        let send = async {
            to.write_all(&sent).await?;
            to.shutdown().await
        };
        let both = async { tokio::try_join!(send, from.read_to_end(&mut received)) };
        self.runtime.block_on(both).unwrap();
        assert!(sent == received);
        hops[0].addresses()[0]
    }

    fn connect(&self) -> anyhow::Result<([Target; 3], lanternway_router::Tunnel)> {
        (self.runtime).block_on(lanternway_router::connect(&self.client, self.echo, |_| {}))
    }

    /// A path that works, whose hop of this index is the client's first guard.
    fn working_path(&self, index: usize) -> [Target; 3] {
        await_some("a circuit", || {
            let directory = self.client.directory().ok()?;
            let mut path = directory.path(self.echo.port()).ok()?;
            let mut relays = [path.guard, path.middle, path.exit];
            relays.swap(0, index);
            [path.guard, path.middle, path.exit] = relays;
            Some(directory.targets(path)).filter(|hops| self.build(hops).is_ok())
        })
    }

    fn build(&self, hops: &[Target; 3]) -> Result<(), BrokenHop> {
        let built = lanternway_router::build(&self.client, hops, self.echo);
        self.runtime.block_on(built).map(drop)
    }

    fn files(&self, router: SocketAddr) -> Files {
        Files(self.folder.path().join(router.port().to_string()))
    }
}

impl Drop for Routed {
    fn drop(&mut self) {
        self.up.terminate();
        await_some("up to stop", || self.up.exit_status());
    }
}

/// An agent's folder. Its router reads it through links, which a test can replace.
struct Files(PathBuf);

impl Files {
    fn of_router(&self) -> Relay {
        Relay {
            onion_key: self.0.with_extension("key"),
            proofs: self.0.with_extension("proofs"),
        }
    }

    fn be_honest(&self) {
        let Relay { onion_key, proofs } = self.of_router();
        let _ = (fs::remove_file(&onion_key), fs::remove_dir_all(&proofs));
        symlink(self.0.join("onion.key"), onion_key).unwrap();
        symlink(self.0.join("proofs"), proofs).unwrap();
    }

    fn withhold_proofs(&self) {
        fs::remove_dir_all(self.of_router().proofs).unwrap();
    }

    fn use_another_key(&self) -> [u8; 32] {
        let path = self.of_router().onion_key;
        fs::remove_file(&path).unwrap();
        MontgomeryPoint::mul_base_clamped(config::read_or_create_key(&path).unwrap().expose_seed())
            .0
    }

    fn forge_proof(&self, hop: &Target) {
        let path = self.of_router().proofs.join(hop.period().to_string());
        let mut proof = fs::read(&path).unwrap();
        proof[16..48].copy_from_slice(&self.use_another_key());
        self.withhold_proofs();
        fs::create_dir(self.of_router().proofs).unwrap();
        fs::write(path, proof).unwrap();
    }
}

async fn start_relay(dir: &Path, lists: &Client) -> (SocketAddr, Process) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let files = Files(dir.join(address.port().to_string()));
    files.be_honest();
    tokio::spawn(lanternway_router::serve(
        listener,
        files.of_router(),
        Some(lists.clone()),
    ));
    (address, start_agent(dir, address))
}

fn start_agent(dir: &Path, address: SocketAddr) -> Process {
    let line = format!(
        "relay --network net/network.toml --dir {} --address {address} --listen 127.0.0.1:0 --probe-port \
         --exit-policy accept:1-65535 --log-level error",
        address.port()
    );
    let mut agent = command(dir, &line);
    agent.stdout(Stdio::null());
    Process::spawn(agent).unwrap()
}

async fn start_echo() -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (mut from, mut to) = stream.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from, &mut to).await });
        }
    });
    address
}

#[test]
#[ignore = "long"]
fn only_relays_that_prove_their_keys_get_circuits_and_no_other_causes_a_new_guard() {
    let net = Routed::start();
    let stored_guards = || fs::read(net.folder.path().join("state/guard-addresses")).unwrap();
    let drawn = stored_guards();
    net.carry();
    let directory = net.client.directory().unwrap();
    assert_eq!(directory.document().unwrap().form(), Form::Map);

    for index in 0..3 {
        let hops = net.working_path(index);
        let files = net.files(hops[index].addresses()[0]);
        let refusal = || {
            let broken = net.build(&hops).unwrap_err();
            files.be_honest();
            assert_eq!(broken.index, index);
            broken.cause
        };
        files.use_another_key();
        assert!(refusal().to_string().contains("another key"));
        files.forge_proof(&hops[index]);
        assert!(matches!(refusal().downcast(), Ok(ProofError::False(_))));
        files.withhold_proofs();
        assert!(matches!(refusal().downcast(), Ok(ProofError::Missing(_))));
    }

    for number in 0..16 {
        let guard = net.files(net.carry());
        match number % 2 {
            0 => guard.withhold_proofs(),
            _ => _ = guard.use_another_key(),
        }
    }
    // Guards are drawn with each new list.
    (net.runtime).block_on(net.client.directory_after(net.client.newest_period()));
    let refusal = net.connect().map(drop).unwrap_err();
    assert_eq!(refusal.downcast_ref(), Some(&ChoiceError::NoGuard));
    assert!(stored_guards() == drawn);
}

#[test]
#[ignore = "long"]
fn c_checks_the_agents_proofs_and_fetch_holds_a_map_only_if_told_to() {
    let net = Routed::start();
    let dir = net.folder.path();
    let network = fs::read_to_string(dir.join("net/network.toml")).unwrap();
    let mut program = Command::new(crate::embedding::compile("proofs", dir));
    assert!(
        program
            .arg(network)
            .current_dir(dir)
            .status()
            .unwrap()
            .success()
    );

    for (form, option) in [("map", "--map"), ("list", ""), ("map", "--map")] {
        let fetched = succeed(
            dir,
            &format!("fetch --network net/network.toml --state s --out out {option}"),
        );
        let verified = succeed(dir, "verify --network net/network.toml out");
        assert_eq!([&fetched["form"], &verified["form"]], [form; 2]);
        assert_eq!(fetched["digest"], verified["digest"]);
    }
}

#[test]
#[ignore = "long"]
fn an_agent_has_the_next_lists_proof_before_the_top_and_makes_up_for_a_list_that_it_missed() {
    let mut net = Routed::start();
    let (address, agent) = net.agents.pop().unwrap();
    let (dir, schedule) = (net.files(address).0, net.client.network().schedule());
    let has = |period: u64| dir.join(format!("proofs/{period}")).exists();
    let present = || schedule.period_at(lanternway_net::system_time()).0;
    await_some("the next list's proof", || has(present() + 1).then_some(()));

    drop(agent);
    let missed = present() + 2;
    (net.runtime).block_on(
        net.client
            .directory_after(Some(lanternway_format::Period(missed))),
    );
    assert!(!has(missed));
    let _agent = start_agent(net.folder.path(), address);
    await_some("the missed list's proof", || has(missed).then_some(()));
}

#[test]
#[ignore = "long"]
fn a_relay_that_changes_its_key_carries_circuits_of_the_lists_before_and_after() {
    let net = Routed::start();
    let before = net.working_path(0);
    let files = net.files(before[0].addresses()[0]);
    let [key, new] = ["onion.key", "new.key"].map(|name| files.0.join(name));
    fs::copy(&key, files.0.with_extension("key.old")).unwrap();
    let secret = config::read_or_create_key(&new).unwrap().expose_seed();
    fs::rename(new, key).unwrap();
    net.build(&before).unwrap();

    await_some("a circuit under the new key", || {
        let [guard, ..] = net.working_path(0);
        let proof = fs::read(files.0.join(format!("proofs/{}", guard.period()))).ok()?;
        let proved = net.client.keys_of(&guard, &proof).ok()?.onion_key;
        (proved.0 == MontgomeryPoint::mul_base_clamped(secret).0).then_some(())
    });
}

#[test]
#[ignore = "long"]
fn a_stranger_who_takes_the_address_of_a_guard_that_was_never_contacted_gets_no_circuit() {
    let mut net = Routed::start();
    let (dir, period) = (net.folder.path().to_owned(), net.client.newest_period());
    let guards = || {
        let directory = net.client.directory().unwrap();
        Vec::from_iter(directory.guards().unwrap().flat_map(|it| it.address()))
    };
    let drawn = guards();
    let (address, agent) = (net.agents.iter_mut().find(|it| it.0 == drawn[0])).unwrap();
    agent.terminate();
    await_some("the agent to stop", || agent.exit_status());
    let files = Files(dir.join(address.port().to_string()));
    fs::remove_dir_all(&files.0).unwrap();
    files.be_honest();
    *agent = start_agent(&dir, *address);
    await_some("a map in which the stranger is a guard", || {
        let directory = net.client.directory().ok()?;
        let relay = directory.relay_at(drawn[0]).ok()??;
        (relay.flags.contains(Flags::GUARD) && !relay.has_held_since(period?)).then_some(())
    });
    // The guard's own entry may be in use for a list more. The stranger has no proof for that one.
    assert_ne!(net.carry(), drawn[0]);
    await_some("a map without the guard", || {
        let directory = net.client.directory().ok()?;
        let there = directory.relays().ok()?;
        let mut there = there.filter(|it| it.is_usable() && it.address() == Some(drawn[0]));
        there
            .all(|it| !it.has_held_since(period.unwrap()))
            .then_some(())
    });
    assert_eq!(guards()[..2], drawn[1..]);
    assert_ne!(net.carry(), drawn[0]);
}

#[test]
#[ignore = "long"]
fn guards_that_were_never_contacted_are_used_again_after_the_list_has_dropped_every_relay() {
    let mut net = Routed::start();
    let client = net.client.clone();
    let guards = || {
        let directory = client.directory().ok()?;
        let guards = directory.guards().ok()?;
        Some(Vec::from_iter(guards.flat_map(|it| it.address())))
    };
    let drawn = await_some("its first guards", || guards().filter(|it| it.len() == 3));
    for (_, agent) in &mut net.agents {
        agent.terminate();
        await_some("the agent to stop", || agent.exit_status());
    }
    let stored = net.folder.path().join("state/guard-addresses");
    let all_drawn = fs::read(&stored).unwrap();
    let mut period = client.newest_period();
    let has_relays = |it: Directory| it.document().unwrap().entries().relays().next().is_some();
    while has_relays(await_some("a map", || client.directory().ok())) {
        period = await_some("a later map", || {
            Some(client.newest_period()).filter(|it| *it > period)
        });
    }
    for (address, agent) in &mut net.agents {
        *agent = start_agent(net.folder.path(), *address);
    }
    // One that was away a period longer than most is up less than the median, and for that has lost its flag.
    let first_guard = || {
        let directory = client.directory().ok()?;
        let relays = Vec::from_iter(directory.relays().ok()?);
        let has_flag = |address: &SocketAddr| {
            let mut there = relays.iter().filter(|it| it.address() == Some(*address));
            there.any(|it| it.flags.contains(Flags::GUARD))
        };
        let due = Vec::from_iter(drawn.iter().copied().filter(has_flag));
        let used = Vec::from_iter(directory.guards().ok()?.flat_map(|it| it.address()));
        (relays.len() == RELAYS && used.len() == 3 && used.starts_with(&due)).then(|| used[0])
    };
    let (first, carrier) = (await_some("the same guards", first_guard), net.carry());
    // A new map may have come in between.
    assert!(carrier == first || Some(carrier) == first_guard());
    assert_eq!(fs::read(&stored).unwrap(), all_drawn, "it drew a guard");
}

#[test]
#[ignore = "long"]
fn a_client_whose_map_has_expired_gets_the_next_through_its_guard() {
    let net = Routed::start();
    let open = || {
        Client::builder(net.client.network().clone()).state_dir(net.folder.path().join("sleeper"))
    };
    let list = await_some("a map", || {
        net.client.directory().ok()?.document().ok().cloned()
    });
    let directory = open().holding(list).build().unwrap().directory().unwrap();
    let guard = directory.guards().unwrap().next().unwrap().address();
    let sleeper = open().router(Unseen).build().unwrap();
    await_some("the map to expire", || sleeper.directory().err());

    // The router is the client's only way out.
    await_some("a map by an errand", || {
        net.runtime.block_on(sleeper.refresh()).ok()
    });
    let connect = || lanternway_router::connect(&sleeper, net.echo, |_| {});
    let directory = sleeper.directory().unwrap();
    assert_eq!(directory.guards().unwrap().next().unwrap().address(), guard);
    assert!(!directory.is_server(&net.echo.into()));
    net.runtime.spawn(sleeper.clone().follow());
    await_some("a map by a path", || {
        sleeper
            .newest_period()
            .filter(|it| *it > directory.period().next())
    });
    await_some("a circuit", || net.runtime.block_on(connect()).ok());
}
