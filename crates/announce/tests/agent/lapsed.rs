//! A list whose keys expired long ago, with a hand-over of seat 0 that may have been withdrawn.
//!
//! Each test has one way by which it can come. While it is in use, the same list is believed.

use super::*;

const OLD: Period = Period(5);

/// The ages of the network, in periods, and who then has seat 0 to the agent's mind.
const CASES: [(u32, &str); 2] = [(4, "authority9"), (100, "authority0")];

/// Whom the agent asks for seat 0 once all authorities are busy. They answer its first upload with a receipt of
/// this epoch and period, and name a list as their newest. `held` says whether its owner has that list.
async fn holder_of_seat_0(age: u32, receipt: (Epoch, Period), named: Period, held: bool) -> String {
    let net = mock::network(system_time() - mock::PERIOD * age);
    let list = net.lapsing_with_handover(OLD);
    let (signing, text) = (net.clone(), Bytes::from(list.text().to_vec()));
    let named = Some(list.id()).filter(|it| it.period == named);
    let description = Description::from(testing::descriptor(0, system_time()));
    let agent = mock::agent_of(&net, description.clone(), move |seat, path, body| {
        Some(match SignedDescriptor::parse(body) {
            Ok(upload) if mock::nth(&upload) == 1 => {
                let (epoch, from) = receipt;
                let receipt = mock::first_receipt(&signing, epoch, upload.digest(), from, 6);
                Response::new(receipt.to_bytes().into())
            }
            Ok(_) => Response::builder()
                .status(503)
                .body(Full::default())
                .unwrap(),
            Err(_) if path == wire::document_path(OLD.0) => Response::new(text.clone().into()),
            Err(_) => mock::testimony(&signing, seat, path, named)?,
        })
    });
    let mut is_first = true;
    let report = |event: Event<'_>| match event {
        _ if std::mem::take(&mut is_first) => {
            description.edit(|it| it.bandwidth += 1);
            ControlFlow::Continue(())
        }
        Event::Failed { error, .. } => {
            let names = error.failures.iter().map(|(name, _)| name.to_string());
            ControlFlow::Break(names.filter(|it| it.ends_with(['0', '9'])).collect())
        }
        other => panic!("{other:?}"),
    };
    agent.run(|| held.then(|| list.clone()), report).await
}

#[tokio::test(start_paused = true)]
async fn the_owners_lapsed_list_seats_nobody() {
    for (age, holder) in CASES {
        let receipt = (Epoch(0), Period(101));
        assert_eq!(holder_of_seat_0(age, receipt, OLD, true).await, holder);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lapsed_list_that_a_new_committees_receipts_point_to_seats_nobody() {
    for (age, holder) in CASES {
        let receipt = (Epoch(1), OLD.next());
        assert_eq!(
            holder_of_seat_0(age, receipt, Period(0), false).await,
            holder
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_lapsed_list_that_is_fetched_to_check_a_receipt_seats_nobody() {
    for (age, holder) in CASES {
        let receipt = (Epoch(0), Period(101));
        assert_eq!(holder_of_seat_0(age, receipt, OLD, false).await, holder);
    }
}
