//! Finds relays and caches in a list.

use lanternway_format::{Body, Entry, Fingerprint, PublicKey};

/// How well an entry answers a query, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Match {
    /// It is the whole nickname, id, identity key or address.
    Exact,
    /// The nickname starts so.
    NicknameStart,
    /// The id, the identity key or an address starts so.
    Start,
    /// The nickname has it inside.
    InNickname,
}

/// The entries that match, the best first. Case counts only in ids and keys.
pub fn search<'a>(list: &'a Body, query: &str) -> Vec<(Match, &'a Entry)> {
    let query = Query::new(query);
    let judge = |entry| Some((query.judge(entry)?, entry));
    let mut found: Vec<_> = list.entries.iter().filter_map(judge).collect();
    found.sort_by_key(|(how, _)| *how);
    found
}

/// The relay that a whole key or id names, listed or not. Only a list has the rest of an id's key,
/// so any key with that id stands for it.
pub fn named_key(query: &str) -> Option<PublicKey> {
    let text = as_key(query);
    let padded =
        |Fingerprint(id)| PublicKey(std::array::from_fn(|at| id.get(at).copied().unwrap_or(0)));
    text.parse().or_else(|_| text.parse().map(padded)).ok()
}

struct Query {
    /// The first word, since an entry's addresses are often copied together.
    word: String,
    key: String,
}

impl Query {
    fn new(text: &str) -> Self {
        let word = text
            .split([' ', '\t', '\n', ','])
            .next()
            .unwrap_or_default();
        // An IPv6 address has many spellings, and the list has one.
        let bare = word.trim_matches(['[', ']']);
        let address = word
            .parse::<std::net::SocketAddr>()
            .map(|it| it.to_string());
        let ip = bare.parse::<std::net::IpAddr>().map(|ip| ip.to_string());
        Self {
            word: address.or(ip).unwrap_or_else(|_| word.to_ascii_lowercase()),
            key: as_key(text),
        }
    }

    fn judge(&self, entry: &Entry) -> Option<Match> {
        let (profile, word) = (&entry.profile, self.word.as_str());
        let nickname = profile.nickname.as_str().to_ascii_lowercase();
        let keys = [entry.id().to_string(), profile.identity.to_string()];
        let spellings = |it: std::net::SocketAddr| [it.to_string(), it.ip().to_string()];
        let addresses: Vec<_> = profile.addresses().flat_map(spellings).collect();
        if word.is_empty() {
            None
        } else if nickname == word || keys.contains(&self.key) || addresses.contains(&self.word) {
            Some(Match::Exact)
        } else if nickname.starts_with(word) {
            Some(Match::NicknameStart)
        } else if keys.iter().any(|key| key.starts_with(&self.key))
            || addresses.iter().any(|address| address.starts_with(word))
        {
            Some(Match::Start)
        } else {
            nickname.contains(word).then_some(Match::InNickname)
        }
    }
}

/// A key that is pasted into a URL arrives with spaces for its plus signs.
fn as_key(query: &str) -> String {
    query.replace(' ', "+")
}

#[cfg(test)]
mod tests {
    use lanternway_format::testing;

    use super::*;

    fn list() -> Body {
        let entry = |(number, (nickname, ipv4)): (u32, (&str, &str))| {
            let mut entry = testing::entry(number);
            entry.profile.nickname = nickname.parse().unwrap();
            entry.profile.ipv4 = Some(ipv4.parse().unwrap());
            entry.profile.ipv6 = Some(format!("[2001:db8::1{number}]:443").parse().unwrap());
            entry
        };
        let relays = [
            ("greyHeron", "192.0.2.11:9001"),
            ("heron2", "192.0.2.10:9001"),
            ("Heron", "192.0.2.1:9001"),
        ];
        Body {
            entries: (0..).zip(relays).map(entry).collect(),
            ..Body::default()
        }
    }

    fn found(query: &str) -> Vec<String> {
        let nickname = |(_, entry): (_, &Entry)| entry.profile.nickname.to_string();
        search(&list(), query).into_iter().map(nickname).collect()
    }

    #[test]
    fn exact_matches_come_first() {
        assert_eq!(found("HERON"), ["Heron", "heron2", "greyHeron"]);
        assert_eq!(found("192.0.2.1"), ["Heron", "greyHeron", "heron2"]);
        assert!(found("").is_empty() && found("egret").is_empty());
    }

    #[test]
    fn any_start_of_an_id_or_an_address_is_found() {
        let entry = &list().entries[1];
        for text in [
            entry.id().to_string(),
            "[2001:db8::11]:443".into(),
            "192.0.2.10:9001".into(),
        ] {
            for end in 1..=text.len() {
                assert!(
                    found(&text[..end]).contains(&"heron2".into()),
                    "{}",
                    &text[..end]
                );
            }
        }
    }

    #[test]
    fn an_address_is_found_however_it_was_copied() {
        for query in [
            "[2001:db8::11]",
            "2001:DB8:0::11",
            "192.0.2.10:9001 [2001:db8::11]:443",
        ] {
            assert_eq!(found(query), ["heron2"], "{query}");
        }
    }
}
