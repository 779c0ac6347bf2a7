//! Refreshing through a router, after the list has expired.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanternway_client::{
    Builder, Client, Connecting, Endpoint, Errand, ErrandError, ErrandGuard, Router, Transport,
};
use lanternway_format::testing::{self, entry};
use lanternway_format::{Document, Entry, Flags, Period, PublicKey};

use crate::mock::{Cache, Conduct::Honest, Content, Links, address};
use crate::world::World;

const SERVERS: u16 = 4;

/// It records each guard that it connects to. Guards that are `dead` don't answer, and the `withholding` carry nothing.
#[derive(Clone, Default)]
struct Relays {
    links: Links,
    log: Arc<Mutex<Log>>,
}

#[derive(Default)]
struct Log {
    dead: Vec<SocketAddr>,
    withholding: Vec<SocketAddr>,
    /// They never say whether they have connected.
    stalling: Vec<SocketAddr>,
    /// Somebody with another key answers there.
    taken: Option<SocketAddr>,
    /// Whether each has another key than any list has, and whether no path can be built.
    are_rekeyed: bool,
    are_paths_dead: bool,
    reached: Vec<ErrandGuard>,
    errands: Vec<Errand>,
    refusals: Vec<ErrandError>,
    paths: usize,
}

impl Relays {
    fn enter(&self, errand: &Errand) -> Result<Option<Endpoint>, ErrandError> {
        let log = &mut *self.log.lock().unwrap();
        log.errands.push(errand.clone());
        let guards = (errand.guards()).inspect_err(|it| log.refusals.push(it.clone()))?;
        let is_up = |it: &ErrandGuard| !log.dead.contains(&it.addresses()[0]);
        if log.are_rekeyed {
            let accept = |it: ErrandGuard| {
                let server = errand.accept(it.addresses()[0], &PublicKey([9; 32]));
                Some((it, server.ok()?))
            };
            let found = guards.into_iter().filter(is_up).find_map(accept);
            let (guard, server) = found.ok_or(ErrandError::NoGuard)?;
            log.reached.push(guard);
            return Ok(Some(server));
        }
        let wrong = PublicKey([9; 32]);
        let passes = |at| log.taken != Some(at) || errand.accept(at, &wrong).is_ok();
        let guard = (guards.into_iter()).find(|it| is_up(it) && passes(it.addresses()[0]));
        let guard = guard.ok_or(ErrandError::NoGuard)?;
        let at = guard.addresses()[0];
        if guard.onion_key().is_some() {
            assert_eq!(errand.accept(at, &wrong), Err(ErrandError::OtherGuard(at)));
        }
        let server = errand.accept(at, &guard.onion_key().unwrap_or(wrong))?;
        log.reached.push(guard);
        Ok(Some(server).filter(|_| !log.withholding.contains(&at)))
    }

    fn is_stalling(&self) -> bool {
        let log = self.log.lock().unwrap();
        (log.reached.last()).is_some_and(|it| log.stalling.contains(&it.addresses()[0]))
    }

    /// Since the last call, each once.
    fn reached(&self) -> Vec<SocketAddr> {
        let reached = std::mem::take(&mut self.log.lock().unwrap().reached);
        let mut addresses = Vec::from_iter(reached.iter().map(|it| it.addresses()[0]));
        addresses.dedup();
        addresses
    }

    fn serve(&self, content: &Content) {
        (0..SERVERS).for_each(|it| _ = self.links.put(it, Cache::new(content, Honest)));
    }
}

impl Router for Relays {
    fn by_path<'a>(&'a self, client: &'a Client, server: &'a Endpoint) -> Connecting<'a> {
        let errand = client.errand_to(server).unwrap();
        assert_eq!(errand.guards(), Err(ErrandError::HasList));
        self.log.lock().unwrap().paths += 1;
        if self.log.lock().unwrap().are_paths_dead {
            return Box::pin(async { Err(io::Error::other("no relay has a proof")) });
        }
        self.links.connect(server)
    }

    fn by_guard(&self, errand: Errand) -> Connecting<'_> {
        Box::pin(async move {
            let server = self.enter(&errand).map_err(io::Error::other)?;
            if self.is_stalling() {
                std::future::pending::<()>().await;
            }
            (self
                .links
                .connect(&server.ok_or(io::ErrorKind::ConnectionReset)?))
            .await
        })
    }
}

struct Sleeper {
    world: World,
    relays: Relays,
    client: Client,
    /// The first three.
    guards: Vec<SocketAddr>,
    folder: tempfile::TempDir,
}

fn list(world: &World, period: u64, proves_keys: bool, down: &[SocketAddr]) -> Document {
    let relay = |number| {
        let mut relay: Entry = entry(number);
        relay.flags |= Flags::GUARD | Flags::FAST;
        relay.profile.policy = "accept:443".parse().unwrap();
        if down.contains(&relay.profile.address().unwrap()) {
            relay.flags -= Flags::RUNNING;
        }
        relay
    };
    let mut body = (world.test).body(Period(period), None, (0..30).map(relay).collect());
    if proves_keys {
        testing::prove_keys(&mut body);
    }
    world.test.sign(body)
}

impl Sleeper {
    /// It has held the list of period 100, and is started again in period 300.
    async fn new(proves_keys: bool) -> Self {
        let (world, relays) = (World::new((0..SERVERS).map(address)), Relays::default());
        let folder = tempfile::tempdir().unwrap();
        let open = || {
            world
                .client()
                .state_dir(folder.path())
                .router(relays.clone())
        };
        let awake = open()
            .holding(list(&world, 100, proves_keys, &[]))
            .build()
            .unwrap();
        let directory = awake.directory().unwrap();
        let guards = Vec::from_iter(directory.guards().unwrap().flat_map(|it| it.address()));
        world.sleep_until(world.top_of(300)).await;
        let client = open().build().unwrap();
        Self {
            world,
            relays,
            client,
            guards,
            folder,
        }
    }

    /// For a restart. Its first save stays on this thread, since no other has the paused clock.
    fn builder(&self) -> Builder {
        let here = |job: Box<dyn FnOnce() + Send>| {
            job();
            Ok(())
        };
        (self.world.client().state_dir(self.folder.path()))
            .router(self.relays.clone())
            .threads(here)
    }

    fn publish(&self, period: u64, proves_keys: bool, down: &[SocketAddr]) {
        let list = list(&self.world, period, proves_keys, down);
        self.relays.serve(&self.world.only(&list));
    }
}

#[tokio::test(start_paused = true)]
async fn after_200_periods_the_first_guard_brings_the_list_and_then_paths_do() {
    for proves_keys in [false, true] {
        let it = Sleeper::new(proves_keys).await;
        let stored = || std::fs::read(it.folder.path().join("guard-addresses")).unwrap();
        let before = stored();
        assert!(it.client.directory().is_err());
        it.publish(300, proves_keys, &[]);
        assert_eq!(
            it.client.refresh().await.unwrap().directory.period(),
            Period(300)
        );
        {
            let log = it.relays.log.lock().unwrap();
            let guard = &log.reached[0];
            assert_eq!(
                (guard.period(), guard.onion_key().is_none()),
                (Period(300), proves_keys)
            );
            assert_eq!(log.paths, 0);
        }
        assert_eq!(
            (it.relays.reached(), stored()),
            (it.guards[..1].into(), before)
        );

        it.world.sleep_until(it.world.top_of(301)).await;
        it.publish(301, proves_keys, &[]);
        assert_eq!(
            it.client.refresh().await.unwrap().directory.period(),
            Period(301)
        );
        assert!(it.relays.log.lock().unwrap().paths > 0 && it.relays.reached().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn an_errand_is_only_for_a_directory_server_and_only_while_the_client_connects_there() {
    let it = Sleeper::new(false).await;
    let server = address(0).into();
    assert_eq!(
        it.client.errand_to(&server).err(),
        Some(ErrandError::NotAsked)
    );
    it.client.refresh().await.unwrap_err();
    let kept = it.relays.log.lock().unwrap().errands[0].clone();
    assert_eq!(kept.guards(), Err(ErrandError::NotAsked));
    assert_eq!(
        it.client.errand_to(&server).err(),
        Some(ErrandError::NotAsked)
    );
    it.relays.reached();

    let stranger: Endpoint = address(99).into();
    let client = (it.world.client().state_dir(it.folder.path())).only(stranger.clone());
    let client = client.router(it.relays.clone()).build().unwrap();
    client.refresh().await.unwrap_err();
    assert!(
        (it.relays.log.lock().unwrap().refusals).contains(&ErrandError::UnknownServer(stranger))
    );
    assert_eq!(it.relays.reached(), []);
}

#[tokio::test(start_paused = true)]
async fn no_guard_is_drawn_from_a_shipped_list_that_has_expired() {
    let it = Sleeper::new(false).await;
    it.publish(300, false, &[]);
    let client = it.world.client().holding(list(&it.world, 100, false, &[]));
    let client = client.router(it.relays.clone()).build().unwrap();
    let error = client.refresh().await.unwrap_err().to_string();
    assert!(error.contains("no stored guard"), "{error}");
    assert!(!error.contains("network file"), "{error}");
    assert_eq!(*it.relays.links.dialled.lock().unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn servers_that_send_expired_lists_without_the_guard_do_not_drive_the_client_from_it() {
    let it = Sleeper::new(false).await;
    for period in 200..204 {
        it.publish(period, false, &it.guards[..2]);
        it.client.refresh().await.unwrap_err();
        assert_eq!(it.client.newest_period(), Some(Period(period)));
        assert_eq!(it.relays.reached(), it.guards[..1]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_guard_that_withholds_is_passed_over_and_one_that_was_not_reached_is_not() {
    let it = Sleeper::new(true).await;
    it.relays.log.lock().unwrap().dead = it.guards[..1].into();
    it.relays.log.lock().unwrap().withholding = it.guards[..1].into();
    it.relays.log.lock().unwrap().stalling = it.guards[1..2].into();
    it.publish(300, true, &[]);
    let refresh = tokio::time::timeout(Duration::from_secs(20), it.client.refresh());
    refresh.await.unwrap_err();
    assert_eq!(it.relays.reached(), [it.guards[1]]);
    it.relays.log.lock().unwrap().dead.clear();
    it.client.refresh().await.unwrap();
    assert_eq!(it.relays.reached(), [it.guards[0], it.guards[2]]);
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_all_servers_shows_the_client_to_three_guards() {
    let it = Sleeper::new(false).await;
    for _ in 0..6 {
        it.client.refresh().await.unwrap_err();
        assert_eq!(it.relays.reached(), it.guards);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_lets_no_expired_list_drive_the_client_from_its_guard() {
    for proves_keys in [false, true] {
        let mut it = Sleeper::new(proves_keys).await;
        for period in 200..204 {
            it.publish(period, proves_keys, &it.guards[..2]);
            it.client.refresh().await.unwrap_err();
            assert_eq!(it.relays.reached(), it.guards[..1], "period {period}");
            it.client = it.builder().build().unwrap();
        }
        it.publish(300, proves_keys, &it.guards[..1]);
        it.client.refresh().await.unwrap();
        it.client.flush().await.unwrap();
        assert!(!it.folder.path().join("guard-turns").exists());

        // The next sleep goes by the list that was last in use.
        it.world.sleep_until(it.world.top_of(400)).await;
        it.client = it.builder().build().unwrap();
        it.publish(400, proves_keys, &[]);
        it.relays.reached();
        it.client.refresh().await.unwrap();
        assert_eq!(it.relays.reached(), [it.guards[1]]);
    }
}

#[tokio::test(start_paused = true)]
async fn one_refresh_gets_past_guards_that_run_no_errands() {
    let it = Sleeper::new(true).await;
    it.relays.log.lock().unwrap().withholding = it.guards[..2].into();
    it.publish(300, true, &[]);
    it.client.refresh().await.unwrap();
    assert_eq!(it.relays.reached(), it.guards);
}

#[tokio::test(start_paused = true)]
async fn an_app_that_runs_for_seconds_at_a_time_gets_past_a_guard_that_stalls() {
    let mut it = Sleeper::new(true).await;
    it.relays.log.lock().unwrap().stalling = it.guards[..1].into();
    it.publish(300, true, &[]);
    // A download that is cut off at once says nothing of the guard.
    for (seconds, guard) in [(2, 0), (2, 0), (20, 0), (20, 1)] {
        let refresh = tokio::time::timeout(Duration::from_secs(seconds), it.client.refresh());
        assert_eq!(refresh.await.is_ok(), guard == 1);
        assert_eq!(it.relays.reached(), [it.guards[guard]]);
        it.client.flush().await.unwrap();
        it.client = it.builder().build().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn stored_guards_run_errands_for_a_client_that_has_no_list_at_all() {
    let it = Sleeper::new(true).await;
    // It has no use for the stored map.
    let client = it.builder().whole_lists().build().unwrap();
    assert_eq!(client.newest_period(), None);
    it.publish(300, true, &[]);
    client.refresh().await.unwrap();
    assert_eq!(it.relays.reached(), it.guards[..1]);
}

#[tokio::test(start_paused = true)]
async fn guards_that_have_new_keys_still_run_errands() {
    for is_alone in [false, true] {
        let it = Sleeper::new(false).await;
        let others = (0..30).map(|it| entry(it).profile.address().unwrap());
        let dead = others.filter(|other| is_alone && *other != it.guards[1]);
        it.relays.log.lock().unwrap().dead = dead.collect();
        it.relays.log.lock().unwrap().are_rekeyed = true;
        it.publish(300, false, &[]);
        it.client.refresh().await.unwrap();
        assert!(
            it.relays
                .reached()
                .iter()
                .all(|guard| it.guards.contains(guard))
        );
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "an impostor ran the errand; the client has a map: true")]
async fn an_impostor_at_the_first_guards_address_gets_no_errand() {
    for proves_keys in [false, true] {
        let it = Sleeper::new(proves_keys).await;
        it.relays.log.lock().unwrap().taken = Some(it.guards[0]);
        it.publish(300, proves_keys, &[]);
        it.client.refresh().await.unwrap();
        assert!(
            !it.relays.reached().contains(&it.guards[0]),
            "an impostor ran the errand; the client has a map: {proves_keys}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_guard_that_stalls_is_passed_over_at_the_first_silence_limit() {
    let it = Sleeper::new(true).await;
    it.relays.log.lock().unwrap().stalling = it.guards[..1].into();
    it.publish(300, true, &[]);
    let refresh = tokio::time::timeout(Duration::from_secs(50), it.client.refresh());
    refresh.await.unwrap().unwrap();
    assert_eq!(it.relays.reached(), it.guards[..2]);
}

#[tokio::test(start_paused = true)]
async fn a_spare_guard_gets_the_errand_once_three_have_withheld_six_times() {
    let it = Sleeper::new(true).await;
    it.relays.log.lock().unwrap().withholding = it.guards.clone();
    it.publish(300, true, &[]);
    for _ in 0..6 {
        it.client.refresh().await.unwrap_err();
    }
    it.relays.reached();
    it.client.refresh().await.unwrap();
    assert_eq!(it.relays.reached().len(), 1);
}

/// Until then it sees what it would in an outage of all servers. See `docs/proven-limits.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "no spare was tried")]
async fn one_refresh_gets_past_three_guards_that_withhold() {
    let it = Sleeper::new(true).await;
    it.relays.log.lock().unwrap().withholding = it.guards.clone();
    it.publish(300, true, &[]);
    it.client.refresh().await.expect("no spare was tried");
}

#[tokio::test(start_paused = true)]
async fn a_map_that_only_a_slow_clock_calls_usable_does_not_rule_out_errands() {
    let it = Sleeper::new(true).await;
    it.relays.log.lock().unwrap().are_paths_dead = true;
    let world = it.world.clone();
    let client = it
        .builder()
        .clock(move || world.now() - crate::world::PERIOD * 200);
    let client = client.build().unwrap();
    assert_eq!(client.directory().unwrap().period(), Period(100));
    it.publish(300, true, &[]);
    // The first one spends the few servers on paths.
    for _ in 0..2 {
        let _ = client.refresh().await;
    }
    assert_eq!(client.newest_period(), Some(Period(300)));
    assert_eq!(it.relays.reached(), it.guards[..1]);
}

/// The same few at each waking would tell a guard, or an impostor there, which client it is.
#[tokio::test(start_paused = true)]
async fn errands_go_to_servers_that_are_drawn_anew() {
    for is_proxy in [false, true] {
        assert_errands_go_to_new_servers(is_proxy).await;
    }
}

/// A router in another language, which the client knows only as a proxy.
struct Proxy(Links, Arc<Mutex<Option<Client>>>);

impl Transport for Proxy {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        let client = self.1.lock().unwrap().clone().unwrap();
        client.errand_to(server).unwrap().guards().unwrap();
        self.0.connect(server)
    }
}

async fn assert_errands_go_to_new_servers(is_proxy: bool) {
    let (mut it, client) = (Sleeper::new(true).await, Arc::default());
    let mut first_asked = std::collections::BTreeSet::new();
    // By chance, all would go to one server less than once in 10^23 runs.
    for period in (300..700).step_by(10) {
        it.world.sleep_until(it.world.top_of(period)).await;
        let builder = match is_proxy {
            true => (it.builder()).proxy(Proxy(it.relays.links.clone(), Arc::clone(&client))),
            false => it.builder(),
        };
        it.client = builder.build().unwrap();
        *client.lock().unwrap() = Some(it.client.clone());
        it.publish(period, true, &[]);
        it.client.refresh().await.unwrap();
        it.client.flush().await.unwrap();
        let dialled = std::mem::take(&mut *it.relays.links.dialled.lock().unwrap());
        first_asked.insert(format!("{:?}", dialled[0]));
    }
    assert!(first_asked.len() > 1, "{is_proxy}");
}

#[tokio::test(start_paused = true)]
async fn a_guard_runs_no_errand_to_an_authority_that_has_been_replaced() {
    let world = World::with([], |file| {
        for (number, authority) in (10..).zip(&mut file.authorities) {
            authority.url = format!("http://{}", address(number));
        }
    });
    let list = world.test.lapsing_with_handover(Period(100));
    let handover = list.body().handovers[0].clone();
    let leaver = world.test.network.founders().member(handover.seat).unwrap();
    let client = world.client().holding(list).build().unwrap();
    let is_server = |url: &str| client.directory().unwrap().is_server(&url.parse().unwrap());
    assert!(is_server(&handover.member.url) && !is_server(&leaver.url));
}
