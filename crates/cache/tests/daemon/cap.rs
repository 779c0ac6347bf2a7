//! The monthly cap on traffic.

use super::*;

/// A cache with a cap, and with the private port that stays open when it closes.
struct Capped {
    cache: Cache,
    private: SocketAddr,
}

impl Capped {
    async fn gauge(&self, name: &str) -> i64 {
        let is_up = async || try_ask(self.private, get("/metrics")).await.is_some();
        eventually("the private port", is_up).await;
        let metrics = text(self.private, "/metrics").await;
        let name = format!("lanternway_traffic_{name} ");
        let value = metrics.lines().find_map(|it| it.strip_prefix(&name));
        value.unwrap().parse().unwrap()
    }

    async fn restart(&mut self, monthly_traffic: u64, lost: &str) {
        let Cache { folder, _task, .. } = &mut self.cache;
        _task.shutdown().await;
        fs::write(folder.path().join(lost), "damage").unwrap();
        let mut config = Config::load(&folder.path().join("cache.toml")).unwrap();
        config.monthly_traffic = Some(monthly_traffic);
        config.private_listen = Some(self.private.into());
        _task.spawn(async { panic!("{}", lanternway_cache::run(config).await.unwrap_err()) });
    }

    /// Sends it junk, which no pace holds back.
    async fn load_until(&self, gauge: &str, holds: impl Fn(i64) -> bool) {
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        eventually(gauge, async || {
            for _ in 0..50 {
                socket.send_to(&[0; 1000], self.cache.address).unwrap();
            }
            holds(self.gauge(gauge).await)
        })
        .await;
    }
}

/// One share may come at any moment. So each debt that is checked is deeper than that.
#[tokio::test]
#[ignore = "long"]
async fn a_capped_cache_leaves_the_list_before_it_refuses_and_remembers_why() {
    const MB: u64 = 1_000_000;
    let (address, private, period) = (free_address(), free_address(), Duration::from_secs(60));
    let test = TestNetwork::with(Clock::system().now() - period, period, |file| {
        for member in &mut file.authorities {
            member.url = format!("http://{address}");
        }
    });
    let documents = chain(&test, 1..=3, relays(2));
    let _authority = authority(address, &test, &documents);
    let cache = Cache::start_at(free_address(), &test, &documents, |it| {
        (it.monthly_traffic, it.private_listen) = (Some(5000 * MB), Some(private.into()));
    });
    let identity = cache.entry().await.profile.identity;
    let probe = probe::path(&identity, &lanternway_format::Digest([0; 32]));
    cache.first_answer(&probe).await;
    let (public, mut capped) = (cache.address, Capped { cache, private });

    // A share is 2.2 MB.
    (capped.load_until("balance_bytes", |it| it < -3_000_000)).await;
    let is_withheld = async || fetch(public, &probe).await.status() == StatusCode::GONE;
    eventually("no answer to probes", is_withheld).await;
    capped.cache.first_answer("/v1/update/1").await;
    capped.cache.says("ok: it rests outside the list").await;

    capped.restart(150 * MB, "data/traffic").await;
    capped.load_until("closed", |it| it == 1).await;
    for lost in ["keys/traffic", "data/traffic"] {
        let used = capped.gauge("month_bytes").await;
        capped.restart(50 * MB, lost).await;
        assert!(capped.gauge("month_bytes").await >= used);
        let health = fetch(private, "/health").await;
        assert_eq!(health.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert!(String::from_utf8_lossy(health.body()).contains("requests kept coming"));
        assert!(try_ask(public, get("/v1/update/1")).await.is_none());
    }

    capped.restart(5_000_000 * MB, "keys/traffic").await;
    capped.cache.first_answer(&probe).await;
    capped.cache.first_answer("/v1/update/1").await;
}

#[test]
fn an_amount_needs_a_unit_and_is_never_guessed() {
    let folder = TempDir::new().unwrap();
    let file = folder.path().join("cache.toml");
    let read = |amount| {
        let rest = "network = 'n'\nkeys = 'k'\ndata_dir = 'd'\nlisten = '127.0.0.1:1'";
        fs::write(&file, format!("monthly_traffic = {amount}\n{rest}")).unwrap();
        Config::load(&file).map(|it| it.monthly_traffic.unwrap())
    };
    for (amount, bytes) in [
        ("'1 GB'", 1_000_000_000),
        ("'1.5tb'", 1_500_000_000_000),
        ("' 2 GiB '", 2 << 30),
    ] {
        assert_eq!(read(amount).unwrap(), bytes);
    }
    for amount in [
        "500",
        "'500'",
        "'999 MB'",
        "'1,5 TB'",
        "'-1 TB'",
        "'1001 TB'",
        "''",
        "'8 Gbit'",
        "'20 Tb'",
        "'2.000 GB'",
        "'500Gb'",
        "'2 Tib'",
    ] {
        let error = read(amount).unwrap_err().cause;
        assert!(
            error.contains("line 1, key `monthly_traffic`: expected an amount"),
            "{error}"
        );
    }
}
