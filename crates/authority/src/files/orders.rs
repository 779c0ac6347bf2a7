//! Takes the operator's orders from the key folder.

use std::{path::PathBuf, sync::Arc};

use lanternway_files::{config::FileError, merge_order, order::Order};
use lanternway_format::MergeOrder;
use lanternway_merge::plan_after;
use lanternway_protocol::Input;
use tracing::{info, warn};

use crate::{inbox::Source, state::State};

pub struct Orders {
    state: Arc<State>,
    keys: PathBuf,
    order_given: Option<MergeOrder>,
}

impl Orders {
    pub fn new(state: Arc<State>, keys: PathBuf) -> Self {
        Self {
            state,
            keys,
            order_given: None,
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
        match (plan.allows(&approved, committee)).and(plan.check_return(order.version)) {
            Err(lanternway_format::OrderError::CarriedOut) => return Ok(()),
            // Without a document we can't tell yet, and each vote checks the order anew.
            Err(cause) if list.is_some() => return Err(FileError::new(&path, cause.to_string())),
            _ => {}
        }
        if list.is_some_and(|list| list.period >= order.until) {
            return Err(FileError::new(
                &path,
                "it lapsed and was not carried out; delete it",
            ));
        }
        if self.order_given.as_ref() != Some(&order) {
            info!(version = order.version, "took up a merge order");
            self.order_given = Some(order.clone());
            self.state
                .inbox
                .push(Source::Local, vec![Input::MergeOrder(Some(order))], None);
        }
        Ok(())
    }
}
