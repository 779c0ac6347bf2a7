//! Finds relays and caches in a list.

use std::fmt::Write as _;
use std::net::{IpAddr, SocketAddr};

use lanternway_format::{
    Body, Entry, Fingerprint, PublicKey,
    patterns::{Pattern, Patterns},
};

/// Each costs a pass over the list, at the expense of the page's other visitors. An entry has only five things to name.
const MAX_WORDS: usize = 8;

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
    let mut spelling = String::new();
    let judge = |entry| Some((query.judge(entry, &mut spelling)?, entry));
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
    /// Each in lower case, or as the list spells it if it is an address; and as it was typed.
    words: Vec<(String, String)>,
    /// The words that are ranges of addresses, such as `192.0.2.0/24`.
    ranges: Vec<Patterns>,
    /// The whole text, as one key.
    key: String,
    /// Spelling addresses is most of the work, and a query for a name needs none.
    may_be_address: bool,
}

impl Query {
    fn new(text: &str) -> Self {
        // An IPv6 address has many spellings, and the list has one.
        let spell = |word: &str| {
            let address = word.parse::<SocketAddr>().map(|it| it.to_string());
            let ip = word.trim_matches(['[', ']']).parse::<IpAddr>();
            let plain = address.or(ip.map(|ip| ip.to_string()));
            (
                plain.unwrap_or_else(|_| word.to_ascii_lowercase()),
                word.into(),
            )
        };
        let words = text.split(|it: char| it.is_whitespace() || ",'\"“”".contains(it));
        let mut words: Vec<(String, _)> =
            words.filter(|word| !word.is_empty()).map(spell).collect();
        if words.len() > MAX_WORDS {
            words.clear();
        }
        let mut ranges = Vec::new();
        words.retain(|(word, _)| match word.parse() {
            Ok(range @ Pattern::Range(_)) if word.contains('/') => {
                ranges.push(vec![range].into());
                false
            }
            _ => true,
        });
        let is_of_address = |it: char| it.is_ascii_hexdigit() || ".:[]".contains(it);
        Self {
            may_be_address: words.iter().any(|it| it.0.chars().all(is_of_address)),
            words,
            ranges,
            key: as_key(text),
        }
    }

    /// Every word must match, and the worst match counts. `spelling` is room for the entry's keys and addresses.
    fn judge(&self, entry: &Entry, spelling: &mut String) -> Option<Match> {
        let profile = &entry.profile;
        self.ranges
            .iter()
            .all(|it| it.name(profile))
            .then_some(())?;
        let nickname = profile.nickname.as_str().to_ascii_lowercase();
        spelling.clear();
        write!(spelling, "{} {}", entry.id(), profile.identity).ok()?;
        let keys_length = spelling.len();
        for address in profile.addresses().filter(|_| self.may_be_address) {
            write!(spelling, " {address}").ok()?;
        }
        let (keys, addresses) = spelling.split_at(keys_length);
        let keys = keys.split_once(' ').map(<[_; 2]>::from)?;
        let ip = |address| Some(str::rsplit_once(address, ':')?.0.trim_matches(['[', ']']));
        let addresses = addresses.split(' ').flat_map(|it| [Some(it), ip(it)]);
        let addresses = Vec::from_iter(addresses.flatten());
        let among = |texts: &[&str], word: &str| {
            let starting = texts.iter().filter(|text| text.starts_with(word));
            let how = |text: &&str| {
                if *text == word {
                    Match::Exact
                } else {
                    Match::Start
                }
            };
            starting.map(how).min()
        };
        let judge_word = |(word, typed): &(String, String)| {
            let by_nickname = nickname.find(word).map(|at| match at {
                0 if nickname == *word => Match::Exact,
                0 => Match::NicknameStart,
                _ => Match::InNickname,
            });
            let ways = [by_nickname, among(&keys, typed), among(&addresses, word)];
            ways.into_iter().flatten().min()
        };
        (self.words.len() + self.ranges.len() > 0).then_some(())?;
        let worst = |so_far: Match, word| Some(so_far.max(judge_word(word)?));
        let best = if self.words.is_empty() {
            Match::Start
        } else {
            Match::Exact
        };
        let by_words = self.words.iter().try_fold(best, worst);
        by_words.into_iter().chain(among(&keys, &self.key)).min()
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
    fn a_range_or_a_word_in_quotes_is_found() {
        assert_eq!(found("192.0.2.8/29"), ["greyHeron", "heron2"]);
        assert_eq!(found("\"grey\" 2001:db8::/32"), ["greyHeron"]);
        assert!(found("198.51.100.0/24").is_empty());
    }

    #[test]
    fn every_word_must_match() {
        assert_eq!(found("heron 192.0.2.10"), ["heron2"]);
        assert_eq!(found("grey, heron"), ["greyHeron"]);
        assert!(found("heron egret").is_empty() && found("egret heron").is_empty());
    }

    #[test]
    fn only_so_many_words_are_held_against_each_entry() {
        assert_eq!(found(&"grey ".repeat(8)), ["greyHeron"]);
        assert!(found(&"grey ".repeat(9)).is_empty());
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
