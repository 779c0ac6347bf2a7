//! What a cap shows on the page, at `/health` and in the metrics.

use bytesize::ByteSize;
use lanternway_format::Span;
use lanternway_server::{Families, Finding};

use super::ledger::DAYS;
use super::{Cap, Mode};

impl Cap {
    pub(crate) fn findings(&self) -> Vec<Finding> {
        [vec![self.finding()], self.store.findings()].concat()
    }

    pub(super) fn finding(&self) -> Finding {
        if let Some(cause) = &*self.obstacle.borrow() {
            return Finding::bad(format!("it can't open again, and keeps trying: {cause}"));
        }
        let ledger = self.ledger.borrow();
        let [used, cap, left, share] = [
            ledger.month_bytes(),
            ledger.terms.cap_bytes,
            ledger.balance_bytes.max(0),
            ledger.terms.share_bytes(),
        ]
        .map(|bytes| ByteSize(bytes as u64).display().si());
        let [shift, rest] = [ledger.terms.shift(), ledger.rest_left()].map(Span::from);
        let account = format!(
            "it has used {used} of {cap} in its last {DAYS} days, and gets {share} every {shift}"
        );
        match ledger.mode() {
            Mode::Serving => Finding::good(format!("{left} is left before it rests; {account}")),
            Mode::Resting => Finding::good(format!(
                "it rests outside the list for at least {rest} more; {account}"
            )),
            Mode::Closed => Finding::bad(format!(
                "requests kept coming while it rested, so it has closed, and won't be listed for at least {rest}; {account}"
            )),
        }
    }

    pub(crate) fn metrics(&self) -> String {
        let (own_mode, ledger) = (self.mode(), self.ledger.borrow());
        let is = |mode| i64::from(own_mode == mode);
        let families = Families::default();
        for (name, help, value) in [
            (
                "traffic_cap_bytes",
                "The monthly cap.",
                ledger.terms.cap_bytes,
            ),
            (
                "traffic_month_bytes",
                "Traffic of the last 31 days.",
                ledger.month_bytes(),
            ),
            (
                "traffic_balance_bytes",
                "What is left before it rests.",
                ledger.balance_bytes,
            ),
            (
                "traffic_resting",
                "Whether it stays out of the list.",
                is(Mode::Resting),
            ),
            (
                "traffic_closed",
                "Whether it serves nobody.",
                is(Mode::Closed),
            ),
        ] {
            families.gauge(name, help, Some(value as f64));
        }
        families.text()
    }
}
