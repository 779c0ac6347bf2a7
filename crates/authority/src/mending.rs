//! A start whose records are whole, and whose archive lacks the document that they rest on.
//!
//! Without that document the authority is lost, and can't take that back. It would then need six peers that aren't lost,
//! though any one server may have the document. A link doesn't show whether its peer is lost, or is about to be. So the
//! protocol starts without the document only once six peers are linked and the fetch has come to a standstill.

use std::{iter, mem, time::Duration};

use lanternway_format::Period;
use lanternway_protocol::{Action, Authority, Node as _};
use lanternway_server::{Archive, refetch};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{link::Links, state::State};

const PART: &str = "newest document";

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The time that servers have to send the next document on the way back to ours, once enough peers are linked.
const STANDSTILL: Duration = Duration::from_secs(30);

/// Returns once the archive has this period's document, it is out of reach and enough peers are linked to do without,
/// or the operator says to go on. Nothing that the `trial` start has stored or said takes effect.
pub async fn await_document(
    mut trial: Authority,
    period: Period,
    state: &State,
    archive: &Archive,
    links: &Links,
) {
    let mut needed = 0;
    for action in iter::from_fn(move || trial.poll_action()) {
        if let Action::Peers { trust, epoch } = action {
            let committee = trust.committee();
            needed = committee.quorum().min(committee.holders().count() - 1);
            links.set_members(trust, epoch);
        }
    }
    let cause = format!(
        "that of period {period} is damaged or gone, so the authority waits until a server sends it, {needed} peers are linked and none has sent it for {} s, or it is told to go on",
        STANDSTILL.as_secs()
    );
    state.record().note(PART, Err::<(), _>(cause));
    // A walk that starts anew is no progress, so no server can prolong the wait for ever.
    let (nearest, mut progress) = watch::channel(Period(u64::MAX));
    let reach = |period: Period| {
        nearest.send_if_modified(|it| mem::replace(it, period.min(*it)) > period);
    };
    let standstill = async {
        while links.linked().len() < needed {
            sleep(POLL_INTERVAL).await;
        }
        while let Ok(Ok(())) = timeout(STANDSTILL, progress.changed()).await {}
    };
    tokio::select! {
        () = refetch(state.network.clone(), archive.clone(), period, reach) => {}
        () = standstill => tracing::warn!("no server has sent the document of period {period} again"),
        () = state.told_to_go_on.cancelled() => {}
    }
    state.record().note(PART, Ok::<_, String>(()));
    (state.list).send_replace(archive.newest().map(|it| it.body().clone()));
}
