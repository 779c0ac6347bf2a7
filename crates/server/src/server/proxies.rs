//! Whom a proxy asks for.

use std::net::IpAddr;

use http::HeaderMap;

/// The proxies that the operator has named. Anybody else could write any address in a header, and so take another
/// range's share, or pass for a relay's own host.
#[derive(Default)]
pub(super) struct Proxies(pub(super) Vec<IpAddr>);

impl Proxies {
    /// Who has made a request that came from `peer`.
    pub(super) fn asker(&self, peer: IpAddr, headers: &HeaderMap) -> IpAddr {
        let (mut asker, mut earlier) = (peer, forwarded_for(headers));
        while (self.0.iter()).any(|it| it.to_canonical() == asker.to_canonical())
            && let Some(address) = earlier.next()
        {
            asker = address;
        }
        asker
    }
}

/// The addresses that a request says it has passed through, the nearest first. Each proxy puts its own peer after
/// whatever it was sent.
pub(super) fn forwarded_for(headers: &HeaderMap) -> impl Iterator<Item = IpAddr> {
    let lines = headers.get_all("x-forwarded-for").iter().rev();
    let words = lines.flat_map(|line| line.as_bytes().rsplit(|byte| *byte == b','));
    words.map_while(|word| {
        let word = str::from_utf8(word.trim_ascii()).ok()?;
        // Some proxies add the client's port.
        let with_port = || word.parse::<std::net::SocketAddr>().map(|it| it.ip());
        word.parse().or_else(|_| with_port()).ok()
    })
}

#[test]
fn a_header_is_believed_only_as_far_as_named_proxies_wrote_it() {
    let address = |text: &str| text.parse::<IpAddr>().unwrap();
    let proxies = Proxies(["127.0.0.1", "10.0.0.1"].map(address).into());
    for (peer, lines, asker) in [
        ("127.0.0.1", &["192.0.2.1"][..], "192.0.2.1"),
        ("::ffff:127.0.0.1", &["2001:db8::1"], "2001:db8::1"),
        ("127.0.0.1", &["é, 192.0.2.9, 192.0.2.1"], "192.0.2.1"),
        (
            "127.0.0.1",
            &["192.0.2.9, 192.0.2.1", "10.0.0.1"],
            "192.0.2.1",
        ),
        ("127.0.0.1", &["192.0.2.9, unknown"], "127.0.0.1"),
        ("127.0.0.1", &["192.0.2.1:50000"], "192.0.2.1"),
        ("127.0.0.1", &["[2001:db8::1]:50000"], "2001:db8::1"),
        ("127.0.0.1", &[], "127.0.0.1"),
        ("192.0.2.1", &["192.0.2.9"], "192.0.2.1"),
    ] {
        let mut headers = HeaderMap::new();
        for line in lines {
            headers.append("x-forwarded-for", line.as_bytes().try_into().unwrap());
        }
        assert_eq!(proxies.asker(address(peer), &headers), address(asker));
    }
}
