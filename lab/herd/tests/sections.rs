//! The scenario's sections, and the arithmetic of waits.

use std::time::Duration;

use lanternway_herd::{Caches, Clients, Histogram};

fn caches(text: &str) -> Caches {
    toml::from_str(text).unwrap()
}

#[test]
fn the_busiest_cache_has_eight_times_the_mean_at_any_size() {
    for count in [40, 400] {
        let shares = Caches::default().popularity(count, 7);
        let busiest = shares.iter().copied().fold(0.0, f64::max);
        assert!((busiest * count as f64 - 8.0).abs() < 1e-6, "{busiest}");
    }
}

#[test]
fn zipfs_law_halves_the_second_cache() {
    let mut shares = caches("popularity = { zipf = 1.0 }").popularity(2, 1);
    shares.sort_by(f64::total_cmp);
    assert_eq!(shares, [1.0 / 3.0, 2.0 / 3.0]);
}

#[test]
fn uplinks_are_dealt_in_equal_numbers() {
    let caches = caches("uplinks = [100, 300]\nadvertised = 2.0");
    let sum = |each: fn(&Caches, usize, usize, u64) -> u32| {
        (0..10)
            .map(|index| each(&caches, index, 10, 3))
            .sum::<u32>()
    };
    assert_eq!((sum(Caches::uplink), sum(Caches::advertised)), (2000, 4000));
}

#[test]
fn values_that_describe_no_load_are_refused_by_key() {
    for (text, key) in [
        ("cold = 1.5", "clients.cold"),
        ("cold = nan", "clients.cold"),
        ("real = 0.001", "clients.real"),
        ("behind = []", "clients.behind"),
        (
            "behind = [{ periods = [3, 2], share = 1.0 }]",
            "clients.behind",
        ),
        ("round_trip_ms = [250, 30]", "clients.round_trip_ms"),
        ("speeds = [{ downlink = 0, share = 0.5 }]", "clients.speeds"),
        ("patience_periods = 0.0", "clients.patience_periods"),
    ] {
        let error = toml::from_str::<Clients>(text)
            .unwrap()
            .check()
            .unwrap_err();
        assert!(error.to_string().starts_with(key), "{text}: {error}");
    }
    for text in ["cpu = 0", "cpu = 25", "cpu = nan"] {
        let error = caches(text).check().unwrap_err();
        assert!(error.to_string().starts_with("caches.cpu"), "{error}");
    }
    let error = caches("uplinks = []").check().unwrap_err();
    assert!(error.to_string().starts_with("caches.uplinks"), "{error}");
}

#[test]
fn a_second_unfinished_client_in_a_hundred_makes_p99_infinite() {
    let mut waits = Histogram::default();
    (1..=99).for_each(|ms| waits.record(Some(Duration::from_millis(ms))));
    waits.record(None);
    assert_eq!(
        (waits.quantile(0.99), waits.quantile(1.0)),
        (0.099, f64::INFINITY)
    );
    waits.record(None);
    assert_eq!(waits.quantile(0.99), f64::INFINITY);
}

#[test]
fn a_wait_is_never_rounded_down() {
    for micros in [1, 127_001, 1_200_001, 4_999_999, 61_000_000] {
        let (wait, mut waits) = (Duration::from_micros(micros), Histogram::default());
        waits.record(Some(wait));
        let (reported, seconds) = (waits.quantile(1.0), wait.as_secs_f64());
        assert!(
            seconds <= reported && reported <= seconds * 1.016 + 0.001,
            "{reported}"
        );
    }
}
