//! Leaving and retiring.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lanternway_format::admission::Left;

use super::*;

#[tokio::test(start_paused = true)]
async fn a_document_that_retires_the_key_ends_its_uploads_whatever_the_authorities_say() {
    let authorities = Authorities::new(|_, _| Answer::Status(503, "busy"));
    let mut body = authorities.network.body(LISTED_FROM, None, Vec::new());
    body.retired.insert(mock::entry().id(), 0);
    let newest = authorities.network.sign(body);
    let report = |event: Event<'_>| ControlFlow::Break(matches!(event, Event::Retired(_)));
    assert!(
        authorities
            .agent()
            .run(|| Some(newest.clone()), report)
            .await
    );
}

#[tokio::test(start_paused = true)]
async fn leaving_from_another_machine_is_not_undone() {
    let authorities = Authorities::new(|_, _| GOOD);
    let description = Description::from(testing::descriptor(0, system_time()));
    let mut left = Entry {
        flags: Flags::VALID,
        ..mock::entry()
    };
    (left.profile.standing, left.profile.revision) = (Standing::Leaving, mock::revision(2));
    let (network, period) = (&authorities.network, Mutex::new(LISTED_FROM));
    let newest = || {
        let period = *period.lock().unwrap();
        let entries = (period < Period(8)).then(|| left.clone());
        Some(network.sign(network.body(period, None, entries.into_iter().collect())))
    };
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(signed, _) if mock::nth(signed) == 1 => ControlFlow::Continue(()),
        Event::Withdrawn(Period(10)) => ControlFlow::Break(()),
        // Neither a new description nor the entry's end, in period 8, may bring it back.
        Event::Withdrawn(seen) => {
            description.edit(|descriptor| descriptor.bandwidth += 1);
            *period.lock().unwrap() = seen.next();
            ControlFlow::Continue(())
        }
        other => panic!("{other:?}"),
    };
    let agent = authorities.agent_for(description.clone());
    agent.run(newest, report).await;
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_was_postponed_does_not_undo_leaving() {
    let authorities = Authorities::new(|_, revision| match revision {
        1 => GOOD,
        _ => Answer::Wait { seconds: 600 },
    });
    let description = Description::from(testing::descriptor(0, system_time()));
    let mut left = mock::entry();
    (left.profile.standing, left.profile.revision) = (Standing::Leaving, mock::revision(2));
    let (network, newest) = (&authorities.network, Mutex::new(None::<Document>));
    let report = |event: Event<'_>| {
        match event {
            Event::Acknowledged(..) => drop(description.edit(|edited| edited.bandwidth += 1)),
            Event::Failed { .. } => {
                let document = network.sign(network.body(LISTED_FROM, None, vec![left.clone()]));
                let earlier = newest.lock().unwrap().replace(document);
                assert!(earlier.is_none(), "it uploaded again");
            }
            Event::Withdrawn(period) => return ControlFlow::Break(period),
            other => panic!("{other:?}"),
        }
        ControlFlow::Continue(())
    };
    let agent = authorities.agent_for(description.clone());
    let seen = agent.run(|| newest.lock().unwrap().clone(), report).await;
    assert_eq!(seen, LISTED_FROM);
}

#[tokio::test(start_paused = true)]
async fn refusals_never_pass_for_a_retirement() {
    static IS_FORGED: AtomicBool = AtomicBool::new(true);
    let authorities = Authorities::new(|_, _| match IS_FORGED.load(Relaxed) {
        true => Answer::Status(410, "retired"),
        false => GOOD,
    });
    let report = |event: Event<'_>| match event {
        Event::Failed { is_refusal, .. } => {
            assert!(is_refusal && IS_FORGED.swap(false, Relaxed));
            ControlFlow::Continue(())
        }
        Event::Acknowledged(..) => ControlFlow::Break(()),
        other => panic!("{other:?}"),
    };
    authorities.agent().run(|| None, report).await;
}

/// What follows its receipt, if the next list that it sees lacks it. That one comes so many periods and lists later,
/// remembers drops after period `since`, and may remember its key's with this revision.
async fn after_a_gap(periods: u64, lists: u64, since: u64, left: Option<u32>) -> String {
    let authorities = Authorities::new(|_, _| GOOD);
    let period = Period(LISTED_FROM.0 + periods);
    let mut body = authorities.network.body(period, None, Vec::new());
    let entries = Vec::from_iter(left.map(|it| (mock::entry().id(), mock::revision(it))));
    body.add_left(
        Period(since),
        &Vec::from_iter(left.map(|_| Left { period, entries })),
    );
    body.height = body.height.after(lists);
    let (later, newest) = (authorities.network.sign(body), Mutex::new(None));
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(..) => {
            *newest.lock().unwrap() = Some(later.clone());
            ControlFlow::Continue(())
        }
        other => ControlFlow::Break(format!("{other:?}")),
    };
    let agent = authorities.agent();
    agent.run(|| newest.lock().unwrap().clone(), report).await
}

#[tokio::test(start_paused = true)]
async fn a_relay_returns_after_an_outage_only_if_it_cannot_have_left() {
    for (lists, since, left, expected) in [
        (40, 1, Some(1), "Missing"),
        (40, 1, Some(2), "MaybeWithdrawn"),
        (40, 1, None, "Missing"),
        (40, 40, None, "MaybeWithdrawn"),
        (5, 40, None, "Missing"),
    ] {
        let event = after_a_gap(40, lists, since, left).await;
        assert_eq!(event, format!("{expected}(Period(45))"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_farewell_from_before_its_return_holds_up_no_new_onion_key() {
    let authorities = Authorities::new(|_, _| GOOD);
    let description = Description::from(testing::descriptor(0, system_time()));
    // The next document drops this entry, so revisions begin anew.
    let mut left = mock::entry();
    (left.profile.standing, left.profile.revision) = (Standing::Leaving, mock::revision(2));
    let network = &authorities.network;
    let in_use = network.sign(network.body(LISTED_FROM.previous(), None, vec![left]));
    let new_key = testing::key("onion", 99).public();
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(signed, _) if signed.profile().onion_key == new_key => {
            ControlFlow::Break(())
        }
        Event::Acknowledged(..) => {
            description.edit(|descriptor| descriptor.profile.onion_key = new_key);
            ControlFlow::Continue(())
        }
        other => panic!("{other:?}"),
    };
    let agent = authorities.agent_for(description.clone());
    agent.run(|| Some(in_use.clone()), report).await;
}
