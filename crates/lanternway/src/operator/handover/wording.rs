//! What a draft says to people: its terms, as comments in its file and as a command's report.

use std::path::Path;

use anyhow::ensure;
use lanternway_files::config;
use lanternway_format::{Committee, Handover, Trust};
use serde_json::json;

/// The terms as comments, for whoever reads the file. Its fields name the outgoing authority only by seat.
pub(super) fn preface(trust: &Trust, handover: &Handover) -> String {
    let terms = terms(trust, handover);
    terms.lines().map(|line| format!("# {line}\n")).collect()
}

/// No signature covers a comment, so a drafter could name one authority there and unseat another.
pub(super) fn check_preface(trust: &Trust, handover: &Handover, path: &Path) -> anyhow::Result<()> {
    let text = config::read_text(path, config::MAX_TOML_BYTES)?;
    let (terms, lines) = (
        terms(trust, handover),
        text.trim_start_matches('\u{feff}').lines(),
    );
    let comments = lines.filter_map(|line| Some(line.trim().strip_prefix('#')?.trim()));
    let labels = ["Hand-over ", "Out  ", "In  ", "Digest "];
    let is_a_term = |comment: &&str| labels.iter().any(|it| comment.starts_with(it));
    let mut comments = comments.filter(is_a_term);
    // The outgoing authority's addresses follow its name and key. They come from the drafter's network
    // file, which may be newer or older than ours.
    let binding = |line: &str| {
        let words = if line.starts_with("Out ") {
            3
        } else {
            usize::MAX
        };
        Vec::from_iter(line.split_whitespace().take(words).map(str::to_owned))
    };
    ensure!(
        comments
            .all(|comment| (terms.lines()).any(|line| binding(line.trim()) == binding(comment))),
        "{}: its comments don't match what it does, so ask for a new draft. It is this:\n{terms}",
        path.display()
    );
    Ok(())
}

fn committee_before<'a>(trust: &'a Trust, handover: &Handover) -> &'a Committee {
    let before = trust.committee_at(handover.epoch.previous());
    before.expect("the hand-over was checked against it")
}

/// What a hand-over does, for people.
pub(super) fn terms(trust: &Trust, handover: &Handover) -> String {
    let Handover {
        epoch, from, seat, ..
    } = handover;
    let network = trust.network();
    let (name, start) = (&network.file().name, network.schedule().valid_after(*from));
    let mut text =
        format!("Hand-over {epoch} of network {name}: seat {seat}, from period {from} ({start})\n");
    let outgoing = &committee_before(trust, handover).members()[seat.index()];
    for (label, member) in [("Out", outgoing), ("In ", &handover.member)] {
        text += &format!(
            "  {label}  {}  {}  {}  {}\n",
            member.name, member.identity, member.url, member.peer
        );
        // A name proves nothing, since anybody can take one that says "vacant".
        if member.is_vacant() {
            text += "       Nobody can hold that key: it marks a vacant seat\n";
        }
    }
    text + &format!("Digest {}", handover.digest())
}

pub(super) fn describe(
    trust: &Trust,
    handover: &Handover,
    written: &Path,
) -> (serde_json::Value, String) {
    let before = committee_before(trust, handover);
    let approvers = handover
        .approvals
        .iter()
        .filter_map(|(seat, _)| before.member(*seat));
    let approvers: Vec<&str> = approvers.map(|approver| approver.name.as_str()).collect();

    let text = format!(
        "{}\nApproved by {} of the {} needed. {}\nWrote {}",
        terms(trust, handover),
        approvers.len(),
        before.quorum(),
        approvers.join(" "),
        written.display()
    );
    let object = json!({
        "epoch": handover.epoch,
        "from": handover.from,
        "outgoing": before.member(handover.seat),
        "incoming": handover.member,
        "digest": handover.digest(),
        "approved_by": approvers,
        "file": written,
    });
    (object, text)
}
