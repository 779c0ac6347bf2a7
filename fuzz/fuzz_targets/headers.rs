//! What a client reads from a reply's headers, a server's address, and a probe's path.

#![no_main]

use http::{HeaderMap, HeaderValue, header::CONTENT_RANGE};
use lanternway_format::{Digest, PublicKey};
use lanternway_net::probe;
use lanternway_net::{Endpoint, wire};

fn run(input: &[u8]) {
    if let Ok(value) = HeaderValue::from_bytes(input) {
        let names = [wire::PERIOD, wire::CACHES, CONTENT_RANGE];
        let headers: HeaderMap = names
            .map(|name| (name, value.clone()))
            .into_iter()
            .collect();
        wire::number(&headers, &wire::PERIOD);
        assert!(wire::hints(&headers).count() <= wire::MAX_HINTS);
        if let Some((range, total)) = wire::content_range(&headers) {
            assert!(!range.is_empty() && range.end <= total);
        }
    }
    let text = String::from_utf8_lossy(input);
    if let Ok(endpoint) = text.parse::<Endpoint>() {
        assert_eq!(
            endpoint.to_string().parse::<Endpoint>().ok(),
            Some(endpoint)
        );
    }
    if let Some((identity, nonce)) = probe::parse_path(&text) {
        assert!(probe::path(&identity, &nonce).eq_ignore_ascii_case(&text));
    }
}

fn seeds() -> Vec<String> {
    let texts = [
        "17",
        "bytes 0-99/100",
        "192.0.2.1:80, [2001:db8::1]:80",
        "http://example.org:80/",
        "[::1]:1",
    ];
    let path = probe::path(&PublicKey::default(), &Digest::default());
    texts.into_iter().map(String::from).chain([path]).collect()
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("headers", seeds()), |input: &[u8]| run(input));
