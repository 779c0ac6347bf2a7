//! The real client, which shares nothing with its shard but the document that it starts from.

use std::path::Path;
use std::time::Duration;

use lanternway_client::{Client, Refresh, RefreshError, Source};
use tokio::time::Instant;

use crate::assignment::Assignment;
use crate::library::Library;
use crate::meter::Metered;
use crate::tally::{Effort, Ending};
use crate::{Holding, Via, mirror};

/// Follows the directory until a list of the assignment's period or a later one is in use.
/// A client that is stopped starts again at once, and knows only what its state folder holds.
pub(crate) async fn run(
    assignment: &Assignment,
    library: &Library,
    stopped_every: Option<Duration>,
    effort: &mut Effort,
) -> Ending {
    let Some(time) = stopped_every else {
        return follow(assignment, library, None, effort).await;
    };
    let folder = tempfile::tempdir().expect("the lab has room for a state folder");
    loop {
        let life = follow(assignment, library, Some(folder.path()), effort);
        if let Ok(ending) = tokio::time::timeout(time, life).await {
            return ending;
        }
        effort.add_metered();
        effort.count("stopped", 1);
    }
}

async fn follow(
    assignment: &Assignment,
    library: &Library,
    folder: Option<&Path>,
    effort: &mut Effort,
) -> Ending {
    let (visit, clock) = (assignment.visit, assignment.clock.clone());
    let mut builder = Client::builder(library.network.clone())
        .in_memory()
        .transport(Metered(assignment.path.clone(), effort.meter.clone()))
        .policy(assignment.policy())
        .clock(move || visit.own_time(clock.now()));
    if let Some(folder) = folder {
        builder = builder.state_dir(folder);
    }
    if let Some(held) = &assignment.held {
        builder = builder.holding(held.document.clone());
    }
    if visit.uses_mirror {
        builder = builder.only_from([Source::Mirror(mirror::url())]);
    } else if let Some(first) = &assignment.first {
        builder = builder.first_choice(first.clone());
    }
    let client = builder.build().expect("the state folder is its own");

    let (mut via, mut source, mut useful_bytes) = (Via::Snapshot, None, 0);
    let observe = |result: Result<Refresh, RefreshError>| match result {
        Ok(refresh) => {
            effort.add(&refresh.report);
            useful_bytes = refresh.report.wire_bytes;
            // A snapshot comes in ranges from several caches, so it has no one source.
            if refresh.via == lanternway_client::Via::Delta {
                via = Via::Delta;
                source = refresh.report.source.and_then(|cache| cache.socket_addr());
            }
        }
        Err(RefreshError::NoList(no_list)) => effort.add_failure(&no_list.faults),
    };
    let directory = tokio::select! {
        biased;
        never = client.clone().follow_with(observe) => match never {},
        directory = client.directory_after(Some(assignment.period.previous())) => directory,
    };
    let document = directory.document().expect("it came into use just now");
    Ending {
        source,
        period: document.period(),
        held: Holding::of(document),
        via,
        skipped_work: Duration::ZERO,
        parts: vec![(Instant::now(), useful_bytes)],
    }
}
