//! Slows a server down while its link drops what it sends, as it does if its capacity is overstated.
//!
//! Clients that pull tell what they have lost. If most lost much at the same moment, what did
//! arrive then is the link's true rate. But they are strangers, and may lie or have bad lines of
//! their own. So a range's word idles no more of the link than its flood could fill, and a cut that
//! doesn't end the losses is taken back. A moment's outage ends by itself, so no cut goes below what
//! the link has just carried. See journal/speed/a-cache-that-heeds-its-losses.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Range;

/// Sends are judged in spans of this length. Shorter ones hold too few bursts to count losses in.
const SPAN_S: f64 = 0.1;
/// Losses are reported within this time, so a cut has found its depth by then.
const REPORTED_S: f64 = 1.0;
/// Poor radio links lose less than this share.
const HEAVY_LOSS: f64 = 0.2;
/// A span may lose this much more by chance. It is one burst.
const CHANCE_BYTES: f64 = 14_500.0;
/// A cut lasts for this long for each range that bears it out. It ends since only sending more can
/// show whether the link has more.
const HELD_S: f64 = 1.0;
/// So the longest lasts a minute.
const MAX_WITNESSES: usize = 60;
/// A link has a rate once it has carried it in this many spans in a row. A router's queue could take in fewer.
const CARRIED_SPANS: usize = 5;
/// What witnesses take is averaged over this time. With more, they could rest and then flood what they had left.
const TAKEN_S: f64 = 0.25;
/// A cut to less than this share is put to the test. A milder one costs less than the test's losses may.
const DEEP_CUT: f64 = 0.5;

pub(super) struct Gauge {
    stated_bytes_per_s: f64,
    /// The latest last.
    spans: VecDeque<Span>,
    /// What each of the spans before those carried.
    carried_bytes: [f64; CARRIED_SPANS],
    cut: Option<Cut>,
    /// No cut is put to the test before this time.
    next_test_s: f64,
}

#[derive(Default)]
struct Span {
    began_s: f64,
    sent_bytes: f64,
    /// The part of those that each range pulled.
    pulled: BTreeMap<Range, Pulled>,
}

#[derive(Default)]
struct Pulled {
    bytes: f64,
    lost_bytes: f64,
}

struct Cut {
    began_s: f64,
    witnesses: BTreeSet<Range>,
    /// What they had lately been sent at `taken_s`, which leaves less of their shares for the cut.
    taken_bytes: f64,
    taken_s: f64,
    /// The most that the link carried just before.
    carried_bytes_per_s: f64,
    /// The least that arrived in any span. `None` once losses have outlasted the cut.
    arrived_bytes_per_s: Option<f64>,
}

impl Gauge {
    pub(super) fn new(stated_bytes_per_s: f64) -> Self {
        Self {
            stated_bytes_per_s,
            spans: VecDeque::new(),
            carried_bytes: [0.0; _],
            cut: None,
            next_test_s: 0.0,
        }
    }

    /// How fast to send.
    pub(super) fn bytes_per_s(&mut self, now_s: f64) -> f64 {
        (self.cut).take_if(|cut| now_s > cut.began_s + HELD_S * cut.witnesses.len() as f64);
        self.retire(now_s);
        let lowered = self.cut.as_mut().and_then(|cut| {
            cut.taken_bytes *= ((cut.taken_s - now_s) / TAKEN_S).exp();
            cut.taken_s = now_s;
            let share = cut.witnesses.first()?.share();
            let used = cut.taken_bytes / TAKEN_S / self.stated_bytes_per_s;
            let left = (1.0 - share * cut.witnesses.len() as f64 + used).clamp(share, 1.0);
            let found = cut.arrived_bytes_per_s?.max(cut.carried_bytes_per_s);
            Some(found.clamp(left * self.stated_bytes_per_s, self.stated_bytes_per_s))
        });
        let bytes_per_s = lowered.unwrap_or(self.stated_bytes_per_s);
        // Only sending more tells an outage at the start of a rush from a narrow link, whose losses bring the
        // cut back. By this time, any that outlasted the cut have been reported.
        let is_doubtful =
            bytes_per_s < DEEP_CUT * self.stated_bytes_per_s && now_s >= self.next_test_s;
        if (self.cut)
            .take_if(|cut| is_doubtful && now_s > cut.began_s + 2.0 * REPORTED_S)
            .is_some()
        {
            self.next_test_s = now_s + HELD_S * MAX_WITNESSES as f64;
        }
        bytes_per_s
    }

    /// Notes bytes of any kind that have left.
    pub(super) fn note_sent(&mut self, now_s: f64, bytes: f64) {
        self.present(now_s).sent_bytes += bytes;
    }

    /// Notes whom they were for.
    pub(super) fn note_taken(&mut self, range: Range, bytes: f64) {
        if let Some(cut) = self
            .cut
            .as_mut()
            .filter(|cut| cut.witnesses.contains(&range))
        {
            cut.taken_bytes += bytes;
        }
    }

    /// Notes that some of those were pulled.
    pub(super) fn note_pulled(&mut self, now_s: f64, range: Range, bytes: f64) {
        self.present(now_s).pulled.entry(range).or_default().bytes += bytes;
    }

    /// Notes that `range` has lost bytes that it pulled at `sent_s`.
    pub(super) fn note_lost(&mut self, now_s: f64, range: Range, sent_s: f64, bytes: f64) {
        let Some(span) = self.spans.iter_mut().rfind(|span| span.began_s <= sent_s) else {
            return;
        };
        (span.pulled.entry(range)).and_modify(|it| it.lost_bytes += bytes);
        if now_s < span.began_s + SPAN_S
            || !span.is_heavy()
            || 2 * span.losers().count() <= span.pulled.len()
        {
            return;
        }
        let cut = self.cut.get_or_insert_with(|| Cut {
            began_s: now_s,
            witnesses: BTreeSet::new(),
            taken_bytes: 0.0,
            taken_s: now_s,
            carried_bytes_per_s: 0.0,
            arrived_bytes_per_s: Some(self.stated_bytes_per_s),
        });
        let room = MAX_WITNESSES - cut.witnesses.len();
        cut.witnesses.extend(span.losers().take(room));
        let arrived = span.sent_bytes * (1.0 - span.loss()) / SPAN_S;
        cut.arrived_bytes_per_s = (cut.arrived_bytes_per_s)
            .filter(|_| span.began_s < cut.began_s + REPORTED_S)
            .map(|least| least.min(arrived));
    }

    /// Drops the spans whose losses have all been reported.
    fn retire(&mut self, now_s: f64) {
        while let Some(span) = (self.spans).pop_front_if(|it| now_s >= it.began_s + REPORTED_S) {
            self.carried_bytes.rotate_right(1);
            self.carried_bytes[0] = span.carried_bytes();
            if let Some(cut) = self.cut.as_mut().filter(|cut| span.began_s < cut.began_s) {
                let least = self.carried_bytes.into_iter().fold(f64::MAX, f64::min);
                cut.carried_bytes_per_s = cut.carried_bytes_per_s.max(least / SPAN_S);
            }
        }
    }

    fn present(&mut self, now_s: f64) -> &mut Span {
        if (self.spans.back()).is_none_or(|span| now_s >= span.began_s + SPAN_S) {
            self.retire(now_s);
            self.spans.push_back(Span {
                began_s: now_s,
                ..Span::default()
            });
        }
        self.spans.back_mut().expect("one has just been added")
    }
}

impl Span {
    fn is_heavy(&self) -> bool {
        let all = self.all();
        all.lost_bytes > all.bytes * HEAVY_LOSS + CHANCE_BYTES
    }

    /// The ranges that lost much themselves. A liar could otherwise borrow those that lost a packet.
    fn losers(&self) -> impl Iterator<Item = Range> {
        let losers = self.pulled.iter().filter(|(_, it)| it.loss() > HEAVY_LOSS);
        losers.map(|(range, _)| *range)
    }

    /// One host's burst can be most of a span, so no range counts for more than another.
    fn loss(&self) -> f64 {
        let sum: f64 = self.pulled.values().map(Pulled::loss).sum();
        self.all().loss().min(sum / self.pulled.len() as f64)
    }

    /// What it shows the link to have carried. Without pulls, nobody would have reported a loss.
    fn carried_bytes(&self) -> f64 {
        let all = self.all();
        match all.bytes > CHANCE_BYTES && all.loss() <= HEAVY_LOSS {
            true => self.sent_bytes * (1.0 - all.loss()),
            false => 0.0,
        }
    }

    fn all(&self) -> Pulled {
        Pulled {
            bytes: self.pulled.values().map(|it| it.bytes).sum(),
            lost_bytes: self.pulled.values().map(|it| it.lost_bytes).sum(),
        }
    }
}

impl Pulled {
    fn loss(&self) -> f64 {
        (self.lost_bytes / self.bytes).min(1.0)
    }
}
