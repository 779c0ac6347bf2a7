//! A cache's configuration, folders and ports.

use super::*;

#[tokio::test]
#[ignore = "long"]
async fn a_second_cache_is_refused_the_folder_and_cancels_no_write() {
    let (folder, test) = (TempDir::new().unwrap(), network(1, free_address(), &[]));
    let start = || lanternway_cache::run(configure(&folder, &test, free_address()));
    let mut first = Box::pin(start());
    assert!(
        tokio::time::timeout(Duration::ZERO, &mut first)
            .await
            .is_err()
    );
    let draft = lanternway_files::Draft::write(&folder.path().join("data/1.snapshot"), b"half");
    let second = tokio::time::timeout(PATIENCE, start())
        .await
        .expect("both run");
    let refusal = second.unwrap_err().to_string();
    assert!(refusal.contains("another server is using"), "{refusal}");
    assert!(!draft.unwrap().is_cancelled());
}

#[tokio::test]
#[ignore = "long"]
async fn a_port_in_use_is_named() {
    let taken = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (folder, address) = (TempDir::new().unwrap(), taken.local_addr().unwrap());
    let refused = lanternway_cache::run(configure(&folder, &network_at(1, |_| {}), address)).await;
    assert!(matches!(refused, Err(CacheError::Listen { address: named, .. }) if named == address));
}

#[test]
fn a_mistake_in_the_configuration_names_its_line_and_key() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("cache.toml");
    for (line, key) in [
        ("capacity = 0", "capacity"),
        ("address = 'nowhere'", "address"),
        ("capcity = 1", "capcity"),
    ] {
        fs::write(
            &path,
            format!("network = 'n'\nkeys = 'k'\ndata_dir = 'd'\nlisten = '[::]:80'\n{line}\n"),
        )
        .unwrap();
        let error = Config::load(&path).unwrap_err().to_string();
        assert!(
            error.contains("cache.toml: line 5") && error.contains(key),
            "{error}"
        );
    }
}

#[test]
fn keys_inside_the_data_folder_are_refused() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("cache.toml");
    for (keys, is_inside) in [("d", true), ("./k/../d/keys", true), ("d-keys", false)] {
        let text = format!("network = 'n'\nkeys = '{keys}'\ndata_dir = 'd'\nlisten = '[::]:80'\n");
        fs::write(&path, text).unwrap();
        let refusal = Config::load(&path).err().map(|error| error.cause);
        let is_refused = refusal.is_some_and(|it| it.contains("must be outside `data_dir`"));
        assert_eq!(is_refused, is_inside, "{keys}");
    }
}

#[tokio::test]
async fn a_cache_can_share_the_folder_that_a_relays_agent_has_locked() {
    let mut agents_lock = None;
    let share = |config: &mut Config| {
        fs::create_dir(&config.data_dir).unwrap();
        agents_lock = Some(lanternway_files::FolderLock::take(&config.data_dir, "").unwrap());
    };
    let cache = Cache::start_at(free_address(), &network(1, free_address(), &[]), &[], share);
    cache.first_answer("/metrics").await;
}

#[tokio::test]
async fn the_key_folder_is_private_though_the_data_folder_is_inside_it() {
    use std::os::unix::fs::PermissionsExt as _;
    let (folder, test) = (TempDir::new().unwrap(), network(1, free_address(), &[]));
    let mut config = configure(&folder, &test, free_address());
    let keys = config.keys.clone();
    config.data_dir = keys.join("data");
    let started = tokio::time::timeout(Duration::ZERO, lanternway_cache::run(config)).await;
    assert!(started.is_err());
    assert_eq!(keys.metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

/// The test holds the thread of the public port, as a flood would.
#[tokio::test]
async fn the_private_port_answers_while_the_public_one_has_no_time_and_serves_no_download() {
    let (test, private) = (network(1, free_address(), &[]), free_address());
    let cache = Cache::start_at(free_address(), &test, &[], |config| {
        config.private_listen = Some(private.into());
    });
    cache.first_answer("/metrics").await;
    for (path, status) in [("/metrics", 200), ("/health", 503), ("/v1/update/0", 404)] {
        let mut stream = std::net::TcpStream::connect(private).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let request = format!("GET {path} HTTP/1.0\r\n\r\n");
        std::io::Write::write_all(&mut stream, request.as_bytes()).unwrap();
        let reply = std::io::read_to_string(stream).unwrap();
        assert!(reply.starts_with(&format!("HTTP/1.0 {status}")), "{reply}");
    }
}
