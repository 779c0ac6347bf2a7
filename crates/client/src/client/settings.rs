//! What a client was built with.

use std::sync::Arc;

use lanternway_download::Policy;
use lanternway_format::Network;
use lanternway_net::{Endpoint, Transport};

use super::errand::{Errands, Routing};
use crate::{
    Mirror, Progress, Roots, derived::Derivations, holding::Holding, pins::Pins, save_queue::Spawn,
    store::Store, time::Clock,
};

pub(crate) struct Settings {
    pub network: Arc<Network>,
    pub transport: Arc<dyn Transport>,
    pub errands: Arc<Errands>,
    pub routing: Routing,
    pub policy: Policy,
    pub clock: Clock,
    pub checks_clock: bool,
    pub is_relay: bool,
    pub holding: Holding,
    pub derived: Derivations,
    pub pins: Pins,
    pub store: Option<Store>,
    /// The servers to ask, if not the usual ones. The network file's mirrors are then left out too.
    pub only: Option<Vec<Endpoint>>,
    /// Those that the program named at first.
    pub mirrors: Vec<Mirror>,
    /// Those among them that [`Client::set_mirrors`](crate::Client::set_mirrors) leaves in place.
    pub lasting_mirrors: Vec<Mirror>,
    pub roots: Roots,
    pub first: Option<Endpoint>,
    pub on_progress: Box<dyn Fn(Progress) + Send + Sync>,
    pub spawn: Spawn,
    #[cfg(feature = "testing")]
    pub blocks_on_saves: bool,
}
