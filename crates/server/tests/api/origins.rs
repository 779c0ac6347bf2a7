use http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS,
    ORIGIN,
};
use http::{Method, Request, Response};
use lanternway_server::Limits;

use crate::support::*;

fn host() -> Host {
    let test = network_at(2, |_| {});
    Host::open(&test, &chain(&test, 1..=2, relays(5)), Limits::default())
}

fn is_open<T>(reply: &Response<T>) -> bool {
    let names = [ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS];
    (names.iter()).all(|name| reply.headers().get(name).is_some_and(|it| it == "*"))
}

#[tokio::test]
async fn a_page_may_read_downloads_and_their_refusals_and_nothing_else() {
    let host = host();
    let from_page = |method, path| {
        let request = Request::builder().method(method).uri(path);
        let request = request.header(ORIGIN, "http://app.example");
        ask(host.address, request.body(Default::default()).unwrap())
    };
    for (method, path, status) in [
        (Method::GET, "/v1/update/0", 200),
        (Method::GET, "/v1/update/2", 204),
        (Method::GET, "/v1/document/9", 404),
        (Method::POST, "/v1/sealed", 400),
    ] {
        let reply = from_page(method, path).await;
        assert_eq!((reply.status().as_u16(), is_open(&reply)), (status, true));
    }
    for path in ["/v1/sealed", "/v1/snapshot/2"] {
        let reply = from_page(Method::OPTIONS, path).await;
        assert!(reply.status().is_success() && is_open(&reply));
        assert_eq!(reply.headers()[ACCESS_CONTROL_ALLOW_HEADERS], "*");
    }
    let other = from_page(Method::GET, "/metrics").await;
    assert!(!other.headers().contains_key(ACCESS_CONTROL_ALLOW_ORIGIN));
}

#[tokio::test]
async fn other_clients_get_those_headers_only_on_what_a_proxy_may_keep() {
    let host = host();
    assert!(is_open(&fetch(host.address, "/v1/snapshot/2").await));
    assert!(!is_open(&fetch(host.address, "/v1/update/2").await));
}
