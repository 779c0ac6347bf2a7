//! The records that an app gets. Ids and keys are spelled as in the document, in base64 without padding.

use serde::Serialize;
#[cfg(target_family = "wasm")]
use tsify::Tsify;

/// What a client holds, and how it fares.
#[derive(Clone, Debug, Default, Serialize)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct Status {
    /// The period of the list in use, if there is one.
    pub period: Option<u64>,
    /// That list's digest.
    pub digest: Option<String>,
    /// Whether its period has ended. A stale list is used for three more periods.
    pub stale: Option<bool>,
    /// Whether each hop must prove its key.
    pub proves_keys: bool,
    /// What the authorities say of this release, unless they recommend it.
    pub upgrade_advice: Option<String>,
    /// The bytes so far of the download under way.
    pub received_bytes: u64,
    /// How many it has in all, once a server has said.
    pub total_bytes: Option<u64>,
    /// Whether the client has been told to fetch nothing by itself.
    pub dormant: bool,
    /// Why the last download left no usable list.
    pub error: Option<String>,
    /// Why the state folder couldn't be written.
    pub unsaved: Option<String>,
    /// The last download's evidence against the clock.
    pub clock: Option<WrongClock>,
    /// The lists that the client held while servers held others of the same periods. There should be none.
    pub splits: Vec<Split>,
}

/// What a refresh did.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct Refresh {
    /// The period of the list now in use.
    pub period: u64,
    /// How the newest list came: `delta`, `snapshot` or `unchanged`.
    pub via: String,
    /// The server that gave it.
    pub source: Option<String>,
    /// The bytes of every update read.
    pub wire_bytes: u64,
    /// What servers did wrong on the way.
    pub faults: Vec<String>,
}

/// Evidence that the client's clock is wrong.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct WrongClock {
    /// What to add to it.
    pub offset_ms: i64,
    /// Whether the authorities' clocks were the measure. Only then is it fit to set a clock by.
    pub settled: bool,
}

/// A list that the client held while servers held another of the same period.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct Split {
    /// Its period.
    pub period: u64,
    /// Its digest.
    pub digest: String,
    /// Whether that is more than the word of servers that may lie.
    pub confirmed: bool,
}

/// A relay that paths may use.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct Relay {
    /// Where relays prove their keys, this is a stand-in that holds only for this list.
    pub id: String,
    /// There is none where relays prove their keys.
    pub onion_key: Option<String>,
    /// Where it listens, IPv4 first.
    pub addresses: Vec<String>,
    /// Such as `Exit` and `Stable`.
    pub flags: Vec<String>,
    /// Its share of paths, in kB/s.
    pub weight: u32,
    /// The version of its software.
    pub version: String,
    /// The ports that it connects to as an exit.
    pub policy: String,
    /// What the relays of one operator have in common, within this list.
    pub family: Option<String>,
    /// What it says that it can do.
    pub capabilities: Vec<String>,
    /// Where relays prove their keys, only its proof has this.
    pub second_key: Option<String>,
}

/// Three relays of different families and subnets.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct Path {
    /// The first hop.
    pub guard: Hop,
    /// The second hop.
    pub middle: Hop,
    /// The last hop.
    pub exit: Hop,
}

/// A relay as a router needs it.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct Hop {
    /// If it needs a proof, this is a stand-in that holds only for this period.
    pub id: String,
    /// There is none if it needs a proof.
    pub onion_key: Option<String>,
    /// Where it listens, IPv4 first.
    pub addresses: Vec<String>,
    /// What it says that it can do.
    pub capabilities: Vec<String>,
    /// The period of the list that it was chosen from, and whose proof it must give.
    pub period: u64,
    /// Whether to ask it for a proof of its keys.
    pub needs_proof: bool,
    /// What `keys` takes. Keep it on this machine, since it shows which relay is a guard.
    pub target: String,
}

/// A guard that may connect to a directory server for the client. It must carry nothing else.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct ErrandGuard {
    /// Where it listened, IPv4 first.
    pub addresses: Vec<String>,
    /// The period to name in the handshake, which is the present one.
    pub period: u64,
    /// Where relays prove their keys there is none, and whoever answers is taken for the guard.
    pub onion_key: Option<String>,
}

/// What a hop must authenticate with.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct Keys {
    /// Its true id.
    pub id: String,
    /// Its X25519 key.
    pub onion_key: String,
    /// Its second key, if it announces one.
    pub second_key: Option<String>,
}

/// What the annex says of a relay.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct Details {
    /// Its id.
    pub id: String,
    /// Its name for people.
    pub nickname: String,
    /// The Ed25519 key that signs its descriptors.
    pub identity_key: String,
    /// How to reach its operator.
    pub contact: Option<String>,
    /// What it claims to carry, in kB/s.
    pub bandwidth: u32,
}

/// A list's shared random value.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct SharedRandom {
    /// The period of the list that has it.
    pub period: u64,
    /// 32 bytes, which are the same for every client, and new if they were drawn.
    pub value: String,
    /// Whether the authorities drew it together, in this round. If not, it may have been known or steered.
    pub drawn: bool,
}
