//! Slows a server down while its link drops what it sends, as it does if its capacity is overstated.
//!
//! Clients that pull tell what they have lost. If most lost much at the same moment, what did
//! arrive then is the link's true rate. But they are strangers, and may lie or have bad lines of
//! their own. So a range's word idles no more of the link than its flood could fill, and a cut that
//! doesn't end the losses is taken back. See journal/a-cache-that-heeds-its-losses.md.

use std::collections::{BTreeSet, VecDeque};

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

pub(super) struct Gauge {
    stated_bytes_per_s: f64,
    /// The latest last.
    spans: VecDeque<Span>,
    cut: Option<Cut>,
}

#[derive(Default)]
struct Span {
    began_s: f64,
    sent_bytes: f64,
    /// The part of those that was pulled, and the part of that which was lost.
    pulled_bytes: f64,
    lost_bytes: f64,
    pullers: BTreeSet<Range>,
    losers: BTreeSet<Range>,
}

struct Cut {
    began_s: f64,
    witnesses: BTreeSet<Range>,
    /// What they have been sent since, which leaves less of their shares for the cut.
    taken_bytes: f64,
    /// The least that arrived in any span. `None` once losses have outlasted the cut.
    arrived_bytes_per_s: Option<f64>,
}

impl Gauge {
    pub(super) fn new(stated_bytes_per_s: f64) -> Self {
        Self {
            stated_bytes_per_s,
            spans: VecDeque::new(),
            cut: None,
        }
    }

    /// How fast to send.
    pub(super) fn bytes_per_s(&mut self, now_s: f64) -> f64 {
        (self.cut).take_if(|cut| now_s > cut.began_s + HELD_S * cut.witnesses.len() as f64);
        let lowered = self.cut.as_ref().and_then(|cut| {
            let share = cut.witnesses.first()?.share();
            let used =
                cut.taken_bytes / self.stated_bytes_per_s / (now_s - cut.began_s).max(REPORTED_S);
            let left = (1.0 - share * cut.witnesses.len() as f64 + used).clamp(share, 1.0);
            Some(cut.arrived_bytes_per_s?.max(left * self.stated_bytes_per_s))
        });
        lowered.unwrap_or(self.stated_bytes_per_s)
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
        let span = self.present(now_s);
        span.pulled_bytes += bytes;
        span.pullers.insert(range);
    }

    /// Notes that `range` has lost bytes that it pulled at `sent_s`.
    pub(super) fn note_lost(&mut self, now_s: f64, range: Range, sent_s: f64, bytes: f64) {
        let Some(span) = self.spans.iter_mut().rfind(|span| span.began_s <= sent_s) else {
            return;
        };
        span.lost_bytes += bytes;
        span.losers.insert(range);
        let loss = span.lost_bytes / span.pulled_bytes;
        let is_over = now_s >= span.began_s + SPAN_S;
        let is_heavy = span.lost_bytes > span.pulled_bytes * HEAVY_LOSS + CHANCE_BYTES;
        if !is_over || !is_heavy || 2 * span.losers.len() <= span.pullers.len() {
            return;
        }
        let cut = self.cut.get_or_insert_with(|| Cut {
            began_s: now_s,
            witnesses: BTreeSet::new(),
            taken_bytes: 0.0,
            arrived_bytes_per_s: Some(self.stated_bytes_per_s),
        });
        let room = MAX_WITNESSES - cut.witnesses.len();
        cut.witnesses.extend(span.losers.iter().take(room));
        let arrived = span.sent_bytes * (1.0 - loss) / SPAN_S;
        cut.arrived_bytes_per_s = (cut.arrived_bytes_per_s)
            .filter(|_| span.began_s < cut.began_s + REPORTED_S)
            .map(|least| least.min(arrived));
    }

    fn present(&mut self, now_s: f64) -> &mut Span {
        if (self.spans.back()).is_none_or(|span| now_s >= span.began_s + SPAN_S) {
            self.spans.retain(|span| now_s < span.began_s + REPORTED_S);
            self.spans.push_back(Span {
                began_s: now_s,
                ..Span::default()
            });
        }
        self.spans.back_mut().expect("one has just been added")
    }
}
