//! The check before a prepare must refuse exactly what a reader would.

use std::time::Duration;

use lanternway_format::{
    Body, Fingerprint, Period, Timestamp, UnknownLine, UnverifiedDocument,
    limits::{
        MAX_ANNEX_BYTES, MAX_DOCUMENT_BYTES, MAX_LINE_BYTES, MAX_OTHER_LINES, MAX_RETIRED,
        MAX_SIGNATURES_BYTES,
    },
    testing::{self, TestNetwork},
};

fn document(edit: impl FnOnce(&mut Body)) -> UnverifiedDocument {
    let net = TestNetwork::new(Timestamp::from_secs(1_800_000_000), Duration::from_secs(60));
    let mut body = net.body(Period(1), None, vec![testing::entry(0)]);
    edit(&mut body);
    UnverifiedDocument::new(body, Vec::new())
}

fn line(text: String) -> UnknownLine {
    UnknownLine { after: 2, text }
}

/// Both the check and the parser take `limit`, and neither takes one more.
fn assert_limit(what: &str, limit: usize, edit: impl Fn(&mut Body, usize)) {
    for (count, past) in [(limit, None), (limit + 1, Some(what))] {
        let document = document(|body| edit(body, count));
        assert_eq!(document.check_limits().err().map(|it| it.what), past);
        let read = UnverifiedDocument::parse(document.text(), &document.annex_text());
        assert_eq!(read.is_ok(), past.is_none(), "{count} {what}");
    }
}

#[test]
fn lines_and_retired_keys_are_counted_as_the_parser_counts_them() {
    let text = document(|_| {}).text().clone();
    let header = text.iter().filter(|byte| **byte == b'\n').count() - 1;
    assert_limit(
        "lines before its entries",
        MAX_OTHER_LINES,
        |body, count| {
            body.unknown_lines = vec![line("x".into()); count - header];
        },
    );
    assert_limit("bytes in an unknown line", MAX_LINE_BYTES, |body, count| {
        body.unknown_lines = vec![line("x".repeat(count))];
    });
    assert_limit("bytes in an unknown line", MAX_LINE_BYTES, |body, count| {
        body.unknown_annex_lines = vec!["x".repeat(count)];
    });
    assert_limit(
        "unknown lines in its annex",
        MAX_OTHER_LINES,
        |body, count| {
            body.unknown_annex_lines = vec!["x".into(); count];
        },
    );
    assert_limit("retired keys", MAX_RETIRED, |body, count| {
        let key = |number: u128| (Fingerprint(number.to_be_bytes()), 0);
        body.retired = (0..count as u128).map(key).collect();
    });
}

#[test]
fn fields_of_a_later_release_count_towards_the_size_of_each_text() {
    let past = |entries: usize, edit: fn(&mut lanternway_format::Entry, &str)| {
        let mut entry = testing::entry(0);
        edit(&mut entry, &format!(" {}", "x".repeat(4000)));
        let checked = document(|body| body.entries = vec![entry; entries]).check_limits();
        checked.err().map(|past| past.limit)
    };
    let in_document: fn(&mut lanternway_format::Entry, &str) =
        |entry, field| entry.extension = field.parse().unwrap();
    let in_annex: fn(&mut lanternway_format::Entry, &str) =
        |entry, field| entry.annex_extension = field.parse().unwrap();
    assert_eq!(
        [in_document, in_annex].map(|edit| past(12_000, edit)),
        [None; 2]
    );
    assert_eq!(
        [in_document, in_annex].map(|edit| past(12_600, edit)),
        [MAX_DOCUMENT_BYTES - MAX_SIGNATURES_BYTES, MAX_ANNEX_BYTES].map(Some)
    );
}
