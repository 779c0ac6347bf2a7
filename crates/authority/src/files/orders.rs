//! Takes the operator's orders from the key folder.

use std::{path::PathBuf, sync::Arc};

use lanternway_files::{config::FileError, merge_order, order::Order};
use lanternway_format::{Digest, MergeOrder, OrderError};
use lanternway_merge::{Merges, plan_after};
use lanternway_protocol::Input;
use tracing::{info, warn};

use crate::{inbox::Source, state::State};

pub struct Orders {
    state: Arc<State>,
    keys: PathBuf,
    order_given: Option<MergeOrder>,
    /// The last order that it has seen in force. The network may move on from that.
    order_fulfilled: Option<Digest>,
}

impl Orders {
    pub fn new(state: Arc<State>, keys: PathBuf) -> Self {
        Self {
            state,
            keys,
            order_given: None,
            order_fulfilled: None,
        }
    }

    pub fn poll(&mut self) {
        if Order::Found.take(&self.keys) {
            info!("its operator has told it that its seat has run on no other host");
            (self.state.inbox).push(Source::Local, vec![Input::Found], None);
        }
        if Order::GoOn.take(&self.keys) {
            warn!("its operator has told it to go on without any peers that it waits for");
            (self.state.inbox).push(Source::Local, vec![Input::GoOnWithoutPeers], None);
        }
        let order = self.poll_merge_order();
        self.state.record().note("merge order", order);
    }

    fn poll_merge_order(&mut self) -> Result<(), FileError> {
        let (path, network) = (merge_order::installed_path(&self.keys), &self.state.network);
        if !path.exists() {
            if self.order_given.take().is_some() {
                info!("its merge order was deleted");
                (self.state.inbox).push(Source::Local, vec![Input::MergeOrder(None)], None);
            }
            return Ok(());
        }
        let order = merge_order::read(&path, network)?;
        let list = self.state.list.borrow().clone();
        let trust = self.state.record().trust.clone();
        let committee = (list.as_ref()).and_then(|list| trust.committee_at(list.epoch()));
        let committee = committee.unwrap_or(trust.committee());
        let approved = order.as_approved_by(committee, network.id());
        let plan = plan_after(list.as_deref());
        let has_lapsed = list.as_ref().is_some_and(|list| list.period >= order.until);
        match (plan.allows(&approved, committee)).and(plan.check_return(order.version)) {
            Err(OrderError::CarriedOut) => {
                if plan.next == order.version {
                    self.order_fulfilled = Some(order.digest());
                }
                // One that is over by its own date is most likely left from before an upgrade.
                if has_lapsed || self.order_fulfilled == Some(order.digest()) {
                    return Ok(());
                }
                let cause = format!(
                    "it orders merge version {}, but the network has {}, and has carried out an order that is no older. Draft it again, or delete it",
                    order.version, plan.next
                );
                return Err(FileError::new(&path, cause));
            }
            // Without a document we can't tell yet, and each vote checks the order anew.
            Err(cause) if list.is_some() => return Err(FileError::new(&path, cause.to_string())),
            _ => {}
        }
        if has_lapsed {
            return Err(FileError::new(
                &path,
                "it lapsed and was not carried out; delete it",
            ));
        }
        if self.order_given.as_ref() != Some(&order) {
            info!(version = order.version, "took up a merge order");
            self.order_given = Some(order.clone());
            self.state.inbox.push(
                Source::Local,
                vec![Input::MergeOrder(Some(order.clone()))],
                None,
            );
        }
        if !Merges::default().can_run(order.version) {
            let cause = format!("this release can't run merge version {}", order.version);
            return Err(FileError::new(&path, cause));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::{MergePlan, Period, Seat, testing::TestNetwork};
    use lanternway_net::Clock;

    use super::*;
    use crate::Config;

    #[test]
    fn an_order_that_is_not_carried_raises_an_alert() {
        let net = TestNetwork::new(Clock::system().now(), Duration::from_secs(60));
        let (keys, port) = (tempfile::tempdir().unwrap(), "127.0.0.1:9".parse().unwrap());
        let config = Config::new("n".into(), keys.path().into(), "d".into(), port, port);
        let state = State::new(
            net.network.clone(),
            net.signers[0].clone(),
            config,
            Clock::system(),
        );
        let mut orders = Orders::new(state.clone(), keys.path().into());
        // The network has carried out an order from period 5.
        let mut alert = |version, from, next| {
            let mut body = net.body(Period(9), None, Vec::new());
            let plan = MergePlan {
                next,
                highest: 8,
                ordered_from: Period(5),
                before: None,
            };
            (body.merge_version, body.merge_plan) = (next, Some(plan));
            state.list.send_replace(Some(body.into()));
            let mut order = MergeOrder {
                version,
                from: Period(from),
                until: Period(99),
                approvals: Vec::new(),
            };
            for (seat, identity) in (0..).zip(&net.identities) {
                order.approve(net.network.id(), Seat(seat), identity);
            }
            merge_order::write(
                &merge_order::installed_path(keys.path()),
                &net.network,
                &order,
            )
            .unwrap();
            orders.poll_merge_order().err().map(|it| it.cause)
        };
        assert!(alert(8, 5, 7).unwrap().contains("the network has 7"));
        assert!(alert(99, 6, 7).unwrap().contains("can't run"));
        assert_eq!(
            [alert(8, 6, 7), alert(7, 5, 7), alert(7, 5, 8)],
            [None, None, None]
        );
    }
}
