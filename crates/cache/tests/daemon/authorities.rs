//! What a cache tells the authorities, and passes on to them.

use super::*;

#[tokio::test]
async fn a_cache_proves_that_it_is_at_its_address() {
    let test = network(1, "127.0.0.1:1".parse().unwrap(), &[]);
    let cache = Cache::start(&test, &[]);
    cache.first_answer("/metrics").await;
    let identity = read_key(&cache.folder.path().join("keys/identity.key"))
        .unwrap()
        .public();
    let nonce = Default::default();
    let reply = fetch(cache.address, &probe::path(&identity, &nonce)).await;
    let signature = lanternway_format::Signature(reply.body()[..].try_into().unwrap());
    assert!(identity.verify(
        &probe::statement(&test.network, cache.address, &nonce),
        &signature
    ));
}

#[tokio::test]
async fn a_cache_announces_both_addresses_and_a_key_that_it_answers_to_on_each() {
    let authorities = seats::Seats::bind().await;
    let test = network_at(1, |file| authorities.put_in(file));
    let (port, folder) = (free_address().port(), TempDir::new().unwrap());
    let both = ["127.0.0.1", "[::1]"].map(|host| format!("{host}:{port}"));
    configure(&folder, &test, format!("[::]:{port}").parse().unwrap());
    let file = folder.path().join("cache.toml");
    let start = fs::read_to_string(&file).unwrap();
    fs::write(&file, format!("{start}address = {both:?}\n")).unwrap();
    let check = async {
        let profile = authorities.first_upload(&test).await.profile().clone();
        assert!(profile.addresses().map(|each| each.to_string()).eq(both));
        for address in profile.addresses() {
            let question = Question::new(&profile.onion_key, &Ask::update(0)).unwrap();
            let request = post(wire::SEALED_PATH, question.bytes().to_vec().into());
            let mut reader = question.reader();
            reader.push(ask(address, request).await.body()).unwrap();
            assert!(reader.is_complete());
            let page = text(address, "/").await;
            assert!(page.contains(&profile.onion_key.to_string()), "{page}");
        }
    };
    tokio::select! {
        Err(error) = lanternway_cache::run(Config::load(&file).unwrap()) => panic!("{error}"),
        () = check => {}
    }
}

#[tokio::test]
async fn a_question_for_a_member_is_passed_on_with_its_nonce_alone_and_only_so_often() {
    let authority = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let test = network(3, authority.local_addr().unwrap(), &[]);
    let nonce = lanternway_format::Digest([7; 32]);
    let (heads, mut heard) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = authority.accept().await {
            let mut head = [0; 1024];
            let length = stream.read(&mut head).await.unwrap_or(0);
            let head = String::from_utf8_lossy(&head[..length]).into_owned();
            // The cache's own agent asks the time too.
            if head.contains(&nonce.to_string()) {
                heads.send(head).unwrap();
                let reply = b"HTTP/1.1 200 OK\r\ncontent-length: 6\r\n\r\nsigned";
                stream.write_all(reply).await.unwrap();
            }
        }
    });
    let cache = Cache::start(&test, &[]);
    cache.first_answer("/metrics").await;
    let [member, stranger] = [test.identities[0].public(), Default::default()];
    for named in [None, Some(&stranger)] {
        let reply = fetch(cache.address, &wire::testimony_path(&nonce, named)).await;
        assert_eq!(reply.status(), StatusCode::NOT_FOUND);
    }
    let path = wire::testimony_path(&nonce, Some(&member));
    let mut request = get(&path);
    (request.headers_mut()).insert("user-agent", "a rare app".parse().unwrap());
    assert_eq!(ask(cache.address, request).await.body(), "signed");
    let head = heard.recv().await.unwrap();
    let line = format!("GET {} ", wire::testimony_path(&nonce, None));
    assert!(head.starts_with(&line) && !head.contains("rare"), "{head}");
    eventually("a refusal", async || {
        let replies = [(); 10].map(|()| tokio::spawn(try_ask(cache.address, get(&path))));
        let mut is_refused = false;
        for reply in replies {
            let status = reply.await.unwrap().unwrap().status();
            is_refused |= status == StatusCode::SERVICE_UNAVAILABLE;
        }
        is_refused
    })
    .await;
    assert!(heard.len() < 20, "{} were passed on", heard.len());
}

#[tokio::test]
async fn an_empty_cache_asks_to_be_listed_only_once_it_has_a_list_to_judge_the_receipt_by() {
    let authorities = seats::Seats::bind().await;
    let test = network_at(1, |file| authorities.put_in(file));
    let _cache = Cache::start(&test, &[]);
    let poll = authorities.next().await;
    assert_eq!(poll.path, wire::next_path(0));
    let more = tokio::time::timeout(Duration::from_secs(1), authorities.next()).await;
    assert_eq!(more.ok().map(|it| it.path), None);
    let snapshot = lanternway_codec::encode(None, &chain(&test, [1], relays(3))[0]);
    poll.answer(200, "", &snapshot).await;
    let upload = tokio::time::timeout(PATIENCE, authorities.first_upload(&test));
    upload.await.expect("it never asks");
}
