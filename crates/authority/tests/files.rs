//! The files that an operator writes.

use std::fs;

use lanternway_authority::Config;
use lanternway_files::config::FileError;
use lanternway_format::{PublicKey, testing};
use lanternway_judge::{BandwidthError, BandwidthFile};

const A: PublicKey = PublicKey([1; 32]);
const B: PublicKey = PublicKey([2; 32]);

const REQUIRED: &str = "network = 'network.toml'\nkeys = 'keys'\ndata_dir = 'data'\nlisten = '[::]:80'\npeer_listen = '[::]:81'\n";

fn load<T>(text: &str, read: fn(&std::path::Path) -> Result<T, FileError>) -> Result<T, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text).unwrap();
    read(file.path()).map_err(|error| error.cause)
}

#[test]
fn every_version_of_the_bandwidth_file_reads_alike() {
    let relays = format!(
        "node_id=$AA bw=760 nick=a master_key_ed25519={A} unknown=x\n\
         bw=1 master_key_ed25519={B} unmeasured=1 vote=0\n\
         node_id=$BB bw=5\n"
    );
    for header in [
        "",
        "version=1.1.0\n====\n",
        "version=1.6.0\nsoftware=sbws\nodd line\n=====\n",
    ] {
        let clean = format!("1523911758\n{header}{relays}");
        for text in [
            clean.clone(),
            format!("@type bandwidth-file 1.0\n{clean}"),
            format!("\u{feff}{}", clean.replace('\n', "\r\n")),
        ] {
            let file = load(&text, BandwidthFile::load).unwrap();
            assert_eq!((file.get(&A), file.get(&B)), (Some(760), None), "{text}");
        }
    }
}

#[test]
fn a_bad_bandwidth_file_is_refused_with_its_line() {
    let good = format!("bw=10 master_key_ed25519={A}\n");
    let cases = [
        (String::new(), BandwidthError::NoTimestamp(1)),
        (format!("@type x\n{good}"), BandwidthError::NoTimestamp(2)),
        (format!("1\n{}", good.trim_end()), BandwidthError::CutShort),
        (
            format!("1\nbw=-1 master_key_ed25519={B}\n"),
            BandwidthError::Bandwidth(2),
        ),
        ("1\nnode_id=$AA bw=1\n".into(), BandwidthError::Key(2)),
    ];
    for (text, error) in cases {
        assert_eq!(BandwidthFile::parse(&text), Err(error), "{text}");
    }
}

#[test]
fn a_bad_line_of_a_bandwidth_file_costs_only_its_relay() {
    let line = |bandwidth: &str| format!("bw={bandwidth} master_key_ed25519={B}\n");
    for (bad, error) in [
        (line("-1"), BandwidthError::Bandwidth(3)),
        (line("1.5"), BandwidthError::Bandwidth(3)),
        (
            "bw=1 master_key_ed25519=short\n".into(),
            BandwidthError::Key(3),
        ),
        ("junk\n".into(), BandwidthError::Key(3)),
        (line("1") + &line("2"), BandwidthError::Repeated(4)),
    ] {
        let text = format!("1\n=====\n{bad}bw=10 master_key_ed25519={A}\n");
        let file = BandwidthFile::parse(&text).unwrap();
        assert_eq!((file.get(&A), file.get(&B)), (Some(10), None), "{bad}");
        assert_eq!(file.skipped(), Some((error, 1)));
    }
}

#[test]
fn paths_are_relative_to_the_configuration_file() {
    let config = load(
        &format!("{REQUIRED}bandwidth_file = '/srv/bw'\n"),
        Config::load,
    )
    .unwrap();
    assert_eq!(config.data_dir, std::env::temp_dir().join("data"));
    assert_eq!(config.bandwidth_file, Some("/srv/bw".into()));
}

#[test]
fn a_bad_configuration_is_refused_with_its_key() {
    let params = |count| {
        (0..count)
            .map(|number| format!("params.p{number} = 1\n"))
            .collect::<String>()
    };
    assert!(load(&format!("{REQUIRED}{}", params(64)), Config::load).is_ok());
    let cases = [
        (
            format!("{REQUIRED}reject = ['192.0.2.0/33']"),
            "line 6, key `reject[0]`",
        ),
        (
            format!("{REQUIRED}bandwith_file = 'x'"),
            "unknown field `bandwith_file`",
        ),
        (
            format!("{REQUIRED}max_cache_capacity = 0"),
            "`max_cache_capacity` must be above zero",
        ),
        (
            format!("{REQUIRED}[params]\nmax_per_ipv4 = 2"),
            "did you mean `max-per-ipv4`?",
        ),
        (
            format!("{REQUIRED}[params]\nGaurd-Age = 2"),
            "did you mean `guard-age`?",
        ),
        (
            format!("{REQUIRED}[params]\nmax_unmeasured_weight = 2"),
            "`max_unmeasured_weight` is below `[params]`",
        ),
        (
            format!("{REQUIRED}[peer_addresses]\nreject = []"),
            "`reject` is below `[peer_addresses]`",
        ),
        (
            format!("{REQUIRED}params.bias = -1"),
            "`bias` is negative, so it belongs under `[int_params]`",
        ),
        (
            format!("{REQUIRED}int_params.guard-age = 0"),
            "`guard-age` is read only from `[params]`",
        ),
        (
            format!("{REQUIRED}int_params.bias = 2147483648"),
            "key `int_params.bias`",
        ),
        (
            format!("{REQUIRED}int_params.bias = '-1'"),
            "from -2147483648 to 2147483647, or \"unset\"",
        ),
        (
            format!("{REQUIRED}[int_params]\nmax_connections = 2"),
            "`max_connections` is below `[int_params]`",
        ),
        (
            format!("{REQUIRED}{}", params(65).replace("params", "int_params")),
            "at most 64 names",
        ),
        (
            format!("{REQUIRED}fallbacks = ['http://a.test', 'http://A.test:80/']"),
            "`fallbacks` has http://a.test:80 twice",
        ),
        (format!("{REQUIRED}fallbacks = ['a.test']"), "a URL such as"),
        (REQUIRED.replace("'data'", "''"), "`data_dir` is empty"),
        (REQUIRED.replace("'keys'", "''"), "`keys` is empty"),
        (format!("{REQUIRED}{}", params(65)), "at most 64 names"),
        (
            REQUIRED.replace("'keys'", "'data/keys'"),
            "outside `data_dir`",
        ),
    ];
    for (text, expected) in cases {
        let cause = load(&text, Config::load).unwrap_err();
        assert!(cause.contains(expected), "{cause}");
    }
}

#[test]
fn a_relay_is_rejected_by_the_id_that_the_document_shows_or_by_its_key() {
    let [named, other] = [0, 1].map(|number| testing::entry(number).profile);
    for name in [named.identity.id().to_string(), named.identity.to_string()] {
        let config = load(&format!("{REQUIRED}reject = ['{name}']"), Config::load).unwrap();
        assert!(config.reject.name(&named) && !config.reject.name(&other));
        assert_eq!(Vec::from(config.reject)[0].to_string(), name);
    }
}

#[test]
fn a_pardon_is_for_an_identity_and_not_for_an_address() {
    let pardon = |name: &str| load(&format!("{REQUIRED}pardoned = ['{name}']"), Config::load);
    let profile = testing::entry(0).profile;
    assert!(
        pardon(&profile.identity.id().to_string())
            .unwrap()
            .pardoned
            .name(&profile)
    );
    let cause = pardon("192.0.2.1").unwrap_err();
    assert!(cause.contains("`pardoned` has 192.0.2.1/32"), "{cause}");
}

#[test]
fn a_range_names_the_relays_inside_it_however_it_is_written() {
    let list = "reject = ['192.0.2.77/25', '198.51.100.9', '2001:db8:1::/48']";
    let config = load(&format!("{REQUIRED}{list}"), Config::load).unwrap();
    for (ipv4, ipv6, is_named) in [
        ("192.0.2.127:1", "", true),
        ("192.0.2.128:1", "", false),
        ("198.51.100.9:1", "", true),
        ("198.51.100.8:1", "[2001:db8:2::1]:1", false),
        ("198.51.100.8:1", "[2001:db8:1:ffff::1]:1", true),
    ] {
        let mut profile = testing::entry(0).profile;
        (profile.ipv4, profile.ipv6) = (ipv4.parse().ok(), ipv6.parse().ok());
        assert_eq!(config.reject.name(&profile), is_named, "{ipv4} {ipv6}");
    }
}

#[test]
fn keys_inside_the_data_folder_are_refused_however_they_are_spelled() {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir(folder.path().join("data")).unwrap();
    std::os::unix::fs::symlink("data", folder.path().join("link")).unwrap();
    let file = folder.path().join("authority.toml");
    for (keys, is_inside) in [
        ("other/../data/keys", true),
        ("link/keys", true),
        ("data/../keys", false),
    ] {
        fs::write(&file, REQUIRED.replace("'keys'", &format!("'{keys}'"))).unwrap();
        let refusal = Config::load(&file).err().map(|error| error.cause);
        assert_eq!(
            refusal.is_some_and(|it| it.contains("outside")),
            is_inside,
            "{keys}"
        );
    }
}

#[test]
fn an_ipv4_address_is_rejected_in_its_ipv6_spelling_too() {
    let mut profile = testing::entry(0).profile;
    profile.ipv4 = Some("192.0.2.1:9001".parse().unwrap());
    for (pattern, is_named) in [
        ("192.0.2.1", true),
        ("192.0.2.0/120", true),
        ("192.0.2.2", false),
    ] {
        let config = load(
            &format!("{REQUIRED}reject = ['::ffff:{pattern}']"),
            Config::load,
        );
        assert_eq!(config.unwrap().reject.name(&profile), is_named, "{pattern}");
    }
}

#[test]
fn a_bandwidth_file_that_has_every_relay_twice_is_refused() {
    let run = format!("bw=1 master_key_ed25519={A}\nbw=1 master_key_ed25519={B} vote=0\n");
    let parsed = BandwidthFile::parse(&format!("1\n=====\n{run}{run}"));
    assert_eq!(parsed, Err(BandwidthError::Repeated(5)));
}

#[test]
fn a_release_that_is_written_like_its_tag_reads_like_the_bare_number() {
    let with = |version: &str| {
        let from = "from = '2030-01-01T00:00:00Z'";
        let lines = format!(
            "recommended_versions = ['{version}']\nrequired_version = {{ version = '{version}', {from} }}\n"
        );
        load(&format!("{REQUIRED}{lines}"), Config::load)
    };
    assert_eq!(with("v9.0.0").unwrap(), with("9.0.0").unwrap());
    assert!(
        with("latest")
            .unwrap_err()
            .contains("must begin with a number")
    );
}
