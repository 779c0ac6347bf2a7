//! The monthly cap on traffic.

use super::*;

impl Cache {
    async fn gauge(&self, name: &str) -> i64 {
        let metrics = self.first_answer("/metrics").await.into_body();
        let (metrics, name) = (
            str::from_utf8(&metrics).unwrap(),
            format!("lanternway_traffic_{name} "),
        );
        metrics
            .lines()
            .find_map(|it| it.strip_prefix(&name))
            .unwrap()
            .parse()
            .unwrap()
    }

    async fn restart(&mut self, monthly_traffic: u64, lost: &str) {
        self._task.shutdown().await;
        fs::write(self.folder.path().join(lost), "damage").unwrap();
        let mut config = Config::load(&self.folder.path().join("cache.toml")).unwrap();
        config.monthly_traffic = Some(monthly_traffic);
        self._task
            .spawn(async { panic!("{}", lanternway_cache::run(config).await.unwrap_err()) });
    }

    /// Sends it junk, which no pace holds back.
    async fn load_until(&self, gauge: &str) {
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        eventually(gauge, async || {
            for _ in 0..50 {
                socket.send_to(&[0; 1000], self.address).unwrap();
            }
            self.gauge(gauge).await == 1
        })
        .await;
    }
}

#[tokio::test]
#[ignore = "long"]
async fn a_capped_cache_leaves_the_list_before_it_refuses_and_remembers_why() {
    const CAP: u64 = 50_000_000;
    let address = free_address();
    let period = Duration::from_secs(60);
    let test = TestNetwork::with(Clock::system().now() - period, period, |file| {
        for member in &mut file.authorities {
            member.url = format!("http://{address}");
        }
    });
    let documents = chain(&test, 1..=3, relays(2));
    let _authority = authority(address, &test, &documents);
    let mut cache = Cache::start_at(free_address(), &test, &documents, |it| {
        it.monthly_traffic = Some(100 * CAP)
    });
    let probe = probe::path(
        &cache.entry().await.profile.identity,
        &lanternway_format::Digest([0; 32]),
    );
    cache.first_answer(&probe).await;

    cache.load_until("resting").await;
    assert_eq!(
        fetch(cache.address, &probe).await.status(),
        StatusCode::NOT_FOUND
    );
    cache.first_answer("/v1/update/1").await;
    cache.says("ok: it rests outside the list").await;

    cache.restart(CAP, "data/traffic").await;
    cache.load_until("closed").await;
    for lost in ["keys/traffic", "data/traffic"] {
        let used = cache.gauge("month_bytes").await;
        cache.restart(CAP, lost).await;
        assert_eq!(cache.gauge("month_bytes").await, used);
        cache.says("problem: requests kept coming").await;
        for path in ["/health", "/v1/update/1", &probe] {
            assert_eq!(
                fetch(cache.address, path).await.status(),
                StatusCode::SERVICE_UNAVAILABLE
            );
        }
    }

    cache.restart(100_000 * CAP, "keys/traffic").await;
    cache.first_answer(&probe).await;
    cache.first_answer("/v1/update/1").await;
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
    ] {
        let error = read(amount).unwrap_err().cause;
        assert!(
            error.contains("line 1, key `monthly_traffic`: expected an amount"),
            "{error}"
        );
    }
}
