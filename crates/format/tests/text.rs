//! The texts of a document and its annex.

use std::time::Duration;

use lanternway_format::{
    Advice, Allowance, Body, Contact, Digest, Entry, ExitPolicy, Flags, Height, ParseError, Period,
    RequiredVersion, Standing, Timestamp, UnverifiedDocument, UnverifiedLean,
    limits::{self, MAX_LINE_BYTES},
    testing::{self, TestNetwork},
};

fn body(entries: Vec<Entry>) -> Body {
    let test = TestNetwork::new(Timestamp::from_secs(1_800_000_000), Duration::from_secs(60));
    test.body(Period(1), None, entries)
}

fn written(entries: Vec<Entry>) -> UnverifiedDocument {
    UnverifiedDocument::new(body(entries), Vec::new())
}

fn text() -> String {
    String::from_utf8(
        written((0..3).map(testing::entry).collect())
            .text()
            .to_vec(),
    )
    .unwrap()
}

fn parse(text: &str) -> Result<UnverifiedLean, ParseError> {
    UnverifiedLean::parse(text.as_bytes())
}

#[test]
fn unknown_lines_flags_and_fields_are_hashed_and_otherwise_ignored() {
    let later = text()
        .replace("\nheight", "\nweather fair\nheight")
        .replacen("\nrelay", "\nx-last\nrelay", 1)
        .replacen("Running,Valid", "Running,Shiny,Valid", 1)
        .replace("65535 -\n", "65535 - pq=AAAA\nbridge 1\n");
    let (plain, later_read) = (parse(&text()).unwrap(), parse(&later).unwrap());
    assert_eq!(later_read.digest(), Digest::of(later.as_bytes()));
    let mut known = Body::clone(later_read.unverified_body());
    assert_eq!(known.unknown_lines.len(), 2);
    known.unknown_lines.clear();
    known
        .entries
        .iter_mut()
        .for_each(|entry| entry.extension = Default::default());
    assert_eq!(known, **plain.unverified_body());
}

#[test]
fn an_unknown_part_is_bounded_and_printable_and_no_known_line_passes_for_one() {
    let with_line = |line: &str| parse(&text().replace("\nheight", &format!("\n{line}\nheight")));
    assert!(with_line(&"x".repeat(MAX_LINE_BYTES)).is_ok());
    for line in [
        &"x".repeat(MAX_LINE_BYTES + 1),
        "",
        "x  y",
        "x ",
        "x\ty",
        "x é",
    ] {
        assert!(
            matches!(with_line(line), Err(ParseError::Field { line: 6, .. })),
            "{line:?}"
        );
    }
    let with_field =
        |bytes| parse(&text().replace("65535 -\n", &format!("65535 - {}\n", "x".repeat(bytes))));
    assert!(with_field(MAX_LINE_BYTES - 1).is_ok());
    assert!(with_field(MAX_LINE_BYTES).is_err());
    assert!(parse(&(text() + "period 9\n")).is_err());
    assert!(parse(&text().replace("Running,Valid", "Valid,Running")).is_err());
}

#[test]
fn a_later_format_is_named() {
    let later = text().replace("directory 2", "directory 3");
    assert_eq!(parse(&later).unwrap_err(), ParseError::NewerFormat(3));
}

#[test]
fn a_family_is_named_after_its_first_member_and_one_alone_has_none() {
    let mut body = body((0..4).map(testing::entry).collect());
    for (index, family) in [(0, 1), (1, 2), (3, 2)] {
        body.entries[index].profile.family = Some(testing::key("family", family).public());
    }
    let (first, last) = (body.entries[1].id(), body.entries[3].id());
    let names: Vec<_> = body
        .lean()
        .entries
        .iter()
        .map(|entry| entry.family)
        .collect();
    assert_eq!(names, [None, Some(first), None, Some(first)]);

    let text =
        String::from_utf8(UnverifiedDocument::new(body, Vec::new()).text().to_vec()).unwrap();
    let misnamed = text.replace(&format!(" {first}\n"), &format!(" {last}\n"));
    assert!(matches!(parse(&misnamed), Err(ParseError::Spelling { .. })));
}

#[test]
fn clients_learn_a_second_address_only_once_it_is_confirmed() {
    let (mut entry, second) = (testing::entry(1), "[2001:db8::1]:443".parse().ok());
    entry.profile.ipv6 = second;
    for (second_confirmed, shown) in [(false, None), (true, second)] {
        let document = written(vec![Entry {
            second_confirmed,
            ..entry.clone()
        }]);
        let read = UnverifiedDocument::parse(document.text(), &document.annex_text()).unwrap();
        assert_eq!(read.unverified_body().lean().entries[0].ipv6, shown);
        assert_eq!(read.unverified_body(), document.unverified_body());
    }
}

#[test]
fn no_change_of_one_byte_of_an_annex_is_accepted() {
    let document = written((0..2).map(testing::entry).collect());
    let annex = document.annex_text();
    for index in 0..annex.len() {
        let mut altered = annex.clone();
        altered[index] ^= 1;
        assert_eq!(document.with_annex(&altered), Err(ParseError::OtherAnnex));
    }
}

#[test]
fn the_longest_entry_is_within_a_few_bytes_of_its_bound() {
    let mut entry = testing::entry(1);
    let profile = &mut entry.profile;
    let ports: Vec<_> = (10_000..10_169).map(|port: u16| port.to_string()).collect();
    profile.policy = format!("accept:{}", ports.join(","))
        .parse::<ExitPolicy>()
        .unwrap();
    profile.ipv4 = "255.255.255.255:65535".parse().ok();
    profile.ipv6 = format!("[{}]:65535", ["ffff"; 8].join(":")).parse().ok();
    profile.contact = "x".repeat(Contact::MAX_BYTES).parse().ok();
    profile.family = Some(testing::key("family", 1).public());
    (profile.revision, profile.probe_port, profile.standing) =
        (u32::MAX, Some(u16::MAX), Standing::Leaving);
    (entry.flags, entry.weight, entry.bandwidth) = (Flags::all(), u32::MAX, u32::MAX);
    (entry.idle_since, entry.listed_since) = (Some(Height(u64::MAX)), Height(u64::MAX));
    entry.allowance = Allowance {
        spent_bytes: u32::MAX,
        since: Height(u64::MAX),
    };
    let mut sibling = entry.clone();
    sibling.profile.identity = testing::key("relay", 2).public();

    let last_line = |text: &[u8]| {
        text.split_inclusive(|byte| *byte == b'\n')
            .next_back()
            .unwrap()
            .len()
    };
    let unconfirmed = written(vec![entry.clone(), sibling.clone()]);
    (entry.second_confirmed, sibling.second_confirmed) = (true, true);
    let (document_bound, annex_bound) = limits::entry_bytes(&entry.profile);
    assert_eq!(
        last_line(written(vec![entry, sibling]).text()),
        document_bound
    );
    assert!((annex_bound - 10..=annex_bound).contains(&last_line(&unconfirmed.annex_text())));
}

#[test]
fn a_contact_is_one_short_line_that_cannot_steer_a_terminal() {
    let is_contact = |text: &str| text.parse::<Contact>().is_ok();
    assert!(is_contact("Zoë <zoe@example.org>") && is_contact(&"x".repeat(256)));
    for text in ["", "a\nb", "\u{1b}[2J", "a\u{202e}b", &"x".repeat(257)] {
        assert!(!is_contact(text), "{text:?}");
    }
}

#[test]
fn a_release_is_recommended_or_not_and_then_too_old_from_the_time_named() {
    let (mut body, release) = (body(Vec::new()), env!("CARGO_PKG_VERSION"));
    assert_eq!(body.release_advice(), Advice::Recommended);
    body.recommended_versions.insert("7.2.0".parse().unwrap());
    assert_eq!(
        body.release_advice().to_string(),
        format!("version {release} is not recommended; move to 7.2.0")
    );
    body.recommended_versions.insert(release.parse().unwrap());

    let (now, soon) = (body.valid_after, body.valid_until);
    let required = |version: &str, from| RequiredVersion {
        version: version.parse().unwrap(),
        from,
    };
    for (required, advice) in [
        (required(release, now), Advice::Recommended),
        (required(&format!("{release}.0"), now), Advice::Recommended),
        (required("0.0.99", now), Advice::Recommended),
        (
            required("0.100", soon),
            Advice::SoonTooOld(required("0.100", soon)),
        ),
        (
            required("0.100", now),
            Advice::TooOld(required("0.100", now)),
        ),
    ] {
        body.required_version = Some(required);
        let read = UnverifiedLean::parse(UnverifiedDocument::new(body.clone(), Vec::new()).text());
        assert_eq!(read.unwrap().unverified_body().release_advice(), advice);
    }
}

#[test]
fn a_long_text_is_the_same_in_pieces_and_a_misspelling_in_any_is_found() {
    let document = written((0..500).map(testing::entry).collect());
    let (text, lean) = (document.to_text(), document.to_lean());
    let pieces = Vec::from_iter(lean.text_pieces());
    assert!(pieces.len() > 4 && pieces.concat() == text && *lean.text() == text);
    assert_eq!(lean.digest(), document.digest());
    let text = String::from_utf8(text).unwrap();
    for (at, _) in text.match_indices(" 1000 ").step_by(7) {
        let misspelled = format!("{} 0{}", &text[..at], &text[at + 1..]);
        let line = text[..at].lines().count();
        let error = UnverifiedLean::parse(misspelled.as_bytes()).unwrap_err();
        assert_eq!(error, lanternway_format::ParseError::Spelling { line });
    }
}

#[test]
fn advice_for_relay_software_and_for_this_release_is_kept_apart() {
    let (mut body, word) = (body(Vec::new()), |text: &str| text.parse().unwrap());
    body.recommended_versions.insert(word("0.4.9.11"));
    body.recommended_relay_versions.insert(word("1.4.0"));
    let read = UnverifiedLean::parse(UnverifiedDocument::new(body, Vec::new()).text()).unwrap();
    let body = read.unverified_body();
    assert_eq!(body.release_advice(), Advice::Recommended);
    for version in ["1.4.0", env!("CARGO_PKG_VERSION")] {
        assert_eq!(body.relay_advice(&word(version)), Advice::Recommended);
    }
    assert_eq!(
        body.relay_advice(&word("1.3.0")).to_string(),
        "version 1.3.0 is not recommended; move to 1.4.0"
    );
}
