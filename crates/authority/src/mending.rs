//! A start whose records are whole, and whose archive lacks the document that they rest on.
//!
//! Without that document the authority is lost, and can't take that back. With fewer than six peers it would then wait,
//! though any one of them may have the document. So the protocol starts only once being lost would cost no such wait.

use std::{iter, time::Duration};

use lanternway_format::Period;
use lanternway_protocol::{Action, Authority, Node as _};
use lanternway_server::{Archive, refetch};
use tokio::time::sleep;

use crate::{link::Links, state::State};

const PART: &str = "newest document";

/// Also about the time that linked peers have to send the document.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns once the archive has this period's document, enough peers are linked to do without, or the operator says to
/// go on. Nothing that the `trial` start has stored or said takes effect.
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
            needed = committee.quorum().min(committee.members().len() - 1);
            links.set_members(trust, epoch);
        }
    }
    let cause = format!(
        "that of period {period} is damaged or gone, so the authority waits until a server sends it, {needed} peers are linked, or it is told to go on"
    );
    state.record().note(PART, Err::<(), _>(cause));
    let linking = async {
        while links.linked().len() < needed {
            sleep(POLL_INTERVAL).await;
        }
        sleep(POLL_INTERVAL).await;
    };
    tokio::select! {
        () = refetch(state.network.clone(), archive.clone(), period) => {}
        () = linking => {}
        () = state.told_to_go_on.cancelled() => {}
    }
    state.record().note(PART, Ok::<_, String>(()));
    (state.list).send_replace(archive.newest().map(|it| it.body().clone()));
}
