//! `show --named-by`: whom a pattern named in an earlier list, so that operators can name those by id.
//!
//! An authority could look that up itself, but only for as long as it keeps the list. Ids in its configuration last.

use anyhow::Context;
use lanternway_format::patterns::{Pattern, Patterns};
use serde_json::json;

use super::Shown;
use crate::output::Output;

pub(super) fn report(list: &Shown, pattern: Pattern, output: &Output) -> anyhow::Result<()> {
    let lack = "only the annex has relays' family keys and second addresses; put it beside the list, as FILE.annex";
    let body = list.whole.as_ref().context(lack)?.unverified_body();
    let patterns = Patterns::from(vec![pattern]);
    let named = Vec::from_iter(body.entries.iter().filter(|it| patterns.name(&it.profile)));
    anyhow::ensure!(
        !named.is_empty(),
        "{pattern} names nobody in the list of period {}",
        body.period
    );
    let lines = named.iter().map(|entry| {
        let (id, nickname) = (entry.id(), entry.profile.nickname);
        format!(
            "\"{id}\", # {nickname}, by {pattern} in period {}",
            body.period
        )
    });
    let ids = Vec::from_iter(named.iter().map(|it| it.id()));
    let object = json!({ "period": body.period, "ids": ids });
    output.report(&object, Vec::from_iter(lines).join("\n"))
}
