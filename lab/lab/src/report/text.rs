//! A report, for people.

use std::fmt::{self, Display, Formatter};

use super::Report;
use super::clients::{MAX_LATENESS_S, Outcome};
use super::rounds::Round;
use crate::record::Traffic;

/// Of a longer run only the first and last periods, and the worst, get a line.
const MAX_ROWS: usize = 40;
/// Hundreds of hosts may all note the same thing.
const MAX_NOTES: usize = 20;
const MIB: f64 = (1 << 20) as f64;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.title)?;
        self.write_periods(f)?;
        let uploads = &self.uploads;
        for (what, spread) in [
            ("cut to a quorum of signatures", self.cut_to_signed_s),
            ("cut to served by authorities", self.cut_to_served_s),
            ("signed to 99% of caches", self.fan_out_s),
            ("receipt for a re-upload", uploads.reupload_s),
            ("receipt for a first upload", uploads.first_upload_s),
        ] {
            spread
                .iter()
                .try_for_each(|spread| writeln!(f, "{what:<30} {spread}"))?;
        }
        for (step, spread) in &self.work_s {
            writeln!(f, "{:<30} {spread}", format!("work in a round: {step}"))?;
        }
        writeln!(
            f,
            "at most {} receipts in a second; {} uploads failed at first; {} were bad on purpose\n",
            uploads.peak_receipts_a_second, uploads.failed_once, uploads.bad_uploads
        )?;
        if !self.waits.is_empty() {
            writeln!(f, "{}", self.wave)?;
            if let Some(link) = &self.link {
                writeln!(
                    f,
                    "link late by {:.3} s at p99, {:.3} s at most\n{}\n{}",
                    link.lateness.seconds.p99,
                    link.lateness.seconds.max,
                    link.traffic,
                    link.account
                )?;
            }
            if let Some(share) = self.caches_starved {
                writeln!(
                    f,
                    "caches waited for a core for {:.0}% of the time that they wanted one",
                    share * 100.0
                )?;
            }
            write_floors(
                f,
                self.periods
                    .iter()
                    .map(|round| (round.round, &round.clients)),
            )?;
        }
        (self.crowds.iter()).try_for_each(|crowd| writeln!(f, "{crowd}"))?;
        self.write_usage(f)?;
        for each in &self.replay {
            let (round, relays, missing, extra) =
                (each.round, each.relays, each.missing, each.extra);
            writeln!(
                f,
                "consensus {round}: {relays} relays, {missing} missing, {extra} extra, {} with another profile, {} with another weight",
                each.other_profile, each.other_weight
            )?;
        }
        for note in self.notes.iter().take(MAX_NOTES) {
            writeln!(f, "{note}")?;
        }
        if let more @ 1.. = self.notes.len().saturating_sub(MAX_NOTES) {
            writeln!(f, "{more} more notes are in the history")?;
        }
        self.accused
            .iter()
            .try_for_each(|name| writeln!(f, "{name} was proved to have equivocated"))?;
        for each in self.verdicts.all() {
            let name = each
                .promise
                .map(|number| format!("promise {number}"))
                .or(each.name.clone());
            writeln!(
                f,
                "{}: {}. {}",
                name.unwrap_or_default(),
                each.verdict,
                each.detail
            )?;
        }
        self.problems
            .iter()
            .try_for_each(|problem| writeln!(f, "problem: {problem}"))?;
        f.write_str(if self.passed { "passed" } else { "FAILED" })
    }
}

impl Report {
    fn write_periods(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let has_clients = !self.waits.is_empty();
        writeln!(
            f,
            "               seconds after the cut                        caches          reply bytes    kB to peers{}",
            if has_clients { "   p99 wait s" } else { "" }
        )?;
        writeln!(
            f,
            "   # period signed  first   last margin by sigs files view  fan-out relays  delta snapshot  round upload{}  faults",
            if has_clients { "   warm   cold" } else { "" }
        )?;
        let lateness = |round: &&Round| {
            round
                .margin_s
                .map_or(i64::MAX, |margin| (-1000.0 * margin) as i64)
        };
        let worst = self
            .periods
            .iter()
            .max_by_key(lateness)
            .map(|round| round.round);
        for (index, round) in self.periods.iter().enumerate() {
            if (MAX_ROWS / 2..self.periods.len().saturating_sub(MAX_ROWS / 2)).contains(&index)
                && Some(round.round) != worst
            {
                continue;
            }
            write!(f, "{:>4} {:>6}", round.round, round.period)?;
            [
                round.signed_s,
                round.first_served_s,
                round.last_served_s,
                round.margin_s,
            ]
            .iter()
            .try_for_each(|seconds| write!(f, " {:>6.2}", Cell(*seconds)))?;
            write!(
                f,
                " {:>2} {:>4} {:>5} {:>4} {:>8.2}",
                round.served_by,
                Cell(round.signatures),
                round.files,
                Cell(round.view),
                Cell(round.fan_out_s)
            )?;
            write!(
                f,
                " {:>6} {:>6} {:>8}",
                Cell(round.relays),
                Cell(round.delta_bytes),
                Cell(round.snapshot_bytes)
            )?;
            [Traffic::Round, Traffic::Upload]
                .iter()
                .try_for_each(|class| {
                    write!(
                        f,
                        " {:>6.0}",
                        Cell(round.peer_bytes.get(class).map(|bytes| bytes.max / 1000.0))
                    )
                })?;
            if has_clients {
                ["warm", "cold"].iter().try_for_each(|class| {
                    write!(
                        f,
                        " {:>6.2}",
                        Cell(
                            round
                                .clients
                                .waits
                                .get(class)
                                .map(|waits| waits.seconds.p99)
                        )
                    )
                })?;
            }
            let faults: Vec<String> = round
                .faults
                .iter()
                .map(|(kind, nodes)| format!("{kind} {nodes}"))
                .collect();
            writeln!(f, "  {}", faults.join(", "))?;
        }
        writeln!(f)
    }

    fn write_usage(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "                      CPU s a period         resident MiB        disk MiB"
        )?;
        writeln!(
            f,
            "role      processes     p50      max    peak  middle     end  middle     end"
        )?;
        for (role, usage) in &self.usage {
            let cpu = usage.cpu_s_a_period;
            write!(
                f,
                "{role:<9} {:>9} {:>7.2} {:>8.2}",
                usage.processes,
                Cell(cpu.map(|cpu| cpu.p50)),
                Cell(cpu.map(|cpu| cpu.max))
            )?;
            [usage.peak_bytes]
                .iter()
                .chain(&usage.resident_bytes)
                .chain(&usage.disk_bytes)
                .try_for_each(|bytes| write!(f, " {:>7.1}", *bytes as f64 / MIB))?;
            usage
                .thread_cpu_s_a_period
                .iter()
                .filter(|(_, seconds)| **seconds > 0.0)
                .try_for_each(|(thread, seconds)| write!(f, "  {thread} {seconds:.2}"))?;
            writeln!(f)?;
        }
        writeln!(f)
    }
}

pub(super) fn write_floors<'a>(
    f: &mut Formatter<'_>,
    rounds: impl Iterator<Item = (u32, &'a Outcome)>,
) -> fmt::Result {
    writeln!(
        f,
        "\n     warm wait, s    cold wait, s    requests      goodput, % of   late list"
    )?;
    writeln!(
        f,
        "   #    p99   floor     p99   floor   warm   cold    peak uplinks   to 99%, s   floor"
    )?;
    let waves = rounds.filter(|(_, clients)| !clients.waits.is_empty());
    for (round, clients) in waves.take(MAX_ROWS) {
        let classes = ["warm", "cold"].map(|class| clients.waits.get(class));
        write!(f, "{round:>4}")?;
        for waits in classes {
            let (p99, floor) = (
                waits.map(|waits| waits.seconds.p99),
                waits.and_then(|waits| waits.floor),
            );
            write!(f, "{:>7.3} {:>7.3} ", Cell(p99), Cell(floor))?;
        }
        for cost in classes.map(|waits| waits?.cost.as_ref()) {
            write!(f, "{:>6.2} ", Cell(cost.map(|cost| cost.requests_a_client)))?;
        }
        let goodput = clients.goodput.as_ref();
        writeln!(
            f,
            "{:>7.0} {:>7.0} {:>11.1} {:>7.1}",
            Cell(goodput.map(|goodput| goodput.of_peak * 100.0)),
            Cell(goodput.map(|goodput| goodput.of_uplinks * 100.0)),
            Cell(clients.late_list_s),
            Cell(clients.late_list_floor_s)
        )?;
        if let Some(bytes) = clients.key_proof_bytes {
            writeln!(
                f,
                "     These clients hold maps. Each hop of a circuit then sends a key proof of {bytes} bytes."
            )?;
        }
        if clients.void {
            writeln!(
                f,
                "     These waits count for nothing: the generator or the link was over {MAX_LATENESS_S} s late."
            )?;
        }
    }
    writeln!(f)
}

/// A value, or a dash of the same width.
pub(super) struct Cell<T>(pub Option<T>);

impl<T: Display> Display for Cell<T> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Some(value) => value.fmt(f),
            None => write!(f, "{:>1$}", "-", f.width().unwrap_or(0)),
        }
    }
}
