//! What an operator is told while an authority is lost, or has given way to another host.

use lanternway_format::{PublicKey, Trust};
use lanternway_protocol::Loss;

/// Why an authority has more to do than after a plain restart.
#[derive(Clone, Debug)]
pub enum Recovery {
    /// It lacks some of its seat's promises.
    Lost {
        /// How it knows.
        loss: Loss,
        /// How many more of `peers` it must hear from.
        needed: usize,
        /// Those that are silent, or lost themselves.
        peers: Vec<PublicKey>,
        /// Whether all have answered, and only the fallbacks' word is lacking.
        or_fallbacks: bool,
    },
    /// A host that started later has its seat.
    Displaced,
}

impl Recovery {
    /// The cause, and what ends it.
    pub fn describe(&self, trust: &Trust) -> String {
        match self {
            Self::Lost { loss, .. } => self.wait(trust) + way_to_found(*loss),
            Self::Displaced => self.wait(trust),
        }
    }

    fn wait(&self, trust: &Trust) -> String {
        match self {
            Self::Lost { loss, or_fallbacks: true, .. } => format!(
                "catching up, since {loss}; too many peers have lost their own data, so it waits for every fallback to say what it has, and its log names them; see \"A lost disk\" in the manual"
            ),
            Self::Lost { loss: loss @ Loss::Document, .. } => format!(
                "catching up, since {loss}; see \"Lost and damaged files\" in the manual"
            ),
            Self::Lost { loss, needed: 0, .. } => format!("catching up, since {loss}"),
            Self::Lost { loss, needed, peers, .. } => {
                let names: Vec<_> = peers.iter().map(|peer| name(trust, peer)).collect();
                format!(
                    "catching up, since {loss}; it waits for {needed} of {}, which are silent or have lost their own data; see \"A lost disk\" in the manual",
                    names.join(", ")
                )
            }
            Self::Displaced => "another host has taken its seat, so it has stopped acting; stop it, or stop the other and restart this one".into(),
        }
    }
}

/// What to add for one that may be a late founder.
pub(crate) fn way_to_found(loss: Loss) -> &'static str {
    match loss {
        Loss::Late => {
            ". If the network has yet to begin, and this is the seat's first host, run `lanternway found`; see \"Late founders\" in the manual"
        }
        _ => "",
    }
}

fn name(trust: &Trust, identity: &PublicKey) -> String {
    let newcomers = trust.handovers().iter().rev().map(|it| &it.member);
    let mut members = newcomers.chain(trust.network().founders().members());
    let member = members.find(|member| member.identity == *identity);
    member.map_or_else(|| identity.to_string(), |it| it.name.to_string())
}
