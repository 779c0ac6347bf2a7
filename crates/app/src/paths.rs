//! Choosing relays, and checking their keys.

use std::net::SocketAddr;

use lanternway_client::format::binary;
use lanternway_client::{self as client, ChoiceError, LeanEntry, Target};

use crate::names::{find, id_of, translate};
use crate::requests::{checked_port, parse_each};
use crate::{App, Choice, Failure, Hop, Keys, Path, Position, Result, Route};

impl App {
    /// A path from the first of the client's guards that fits `route`.
    pub fn path(&self, route: &Route) -> Result<Path> {
        let is_address = |name: &String| name.parse::<SocketAddr>().is_ok();
        let (addresses, ids): (Vec<_>, Vec<_>) =
            route.avoiding.iter().cloned().partition(is_address);
        let (addresses, mut unreachable) = (parse_each(&addresses)?, parse_each(&ids)?);
        let set_of = |names: &[String]| names.join(",").parse().map_err(Failure::input);
        let (of_all, of_exit) = (set_of(&route.requiring)?, set_of(&route.exit_requiring)?);
        let port = checked_port(route.port)?;
        let directory = self.directory()?;
        translate(&directory, &mut unreachable)?;
        let wishes = self.wishes(&directory, route.wishes.as_ref())?;
        let wishes = wishes.excluding_at(client::Position::Guard, addresses);
        let mut wanted = client::Route::to(port)
            .wishing(&wishes)
            .avoiding(&unreachable)
            .requiring(&of_all)
            .exit_requiring(&of_exit);
        if route.stable {
            wanted = wanted.stable();
        }
        if let Some(family) = route.exit_family {
            wanted = wanted.exiting_by(family.into());
        }
        if let Some(guard) = &route.from_guard {
            wanted = wanted.starting_at(find(&directory, guard)?.ok_or(ChoiceError::NoGuard)?);
        }
        let path = (directory.path_for(wanted)).map_err(|cause| self.explain(cause))?;
        let [guard, middle, exit] = directory.targets(path);
        Ok(Path {
            guard: describe(path.guard, &guard),
            middle: describe(path.middle, &middle),
            exit: describe(path.exit, &exit),
        })
    }

    /// One relay, in proportion to the weight that it gives to the position.
    pub fn choose(&self, choice: &Choice) -> Result<Hop> {
        let hop = match choice.position {
            Position::Guard => client::Hop::Guard,
            Position::Middle => client::Hop::Middle,
            Position::Exit => client::Hop::Exit {
                port: checked_port(choice.port)?,
            },
        };
        let directory = self.directory()?;
        // Only the list knows a relay's family, so nothing can be kept apart from one that has left it.
        let listed = |name: &String| {
            find(&directory, name)?
                .ok_or_else(|| Failure::NoRelay(format!("{name} is not a usable relay")))
        };
        let others: Result<Vec<_>> = choice.apart_from.iter().map(listed).collect();
        let wishes = self.wishes(&directory, choice.wishes.as_ref())?;
        let relay = directory.choose_wishing(hop, &others?, &wishes)?;
        Ok(describe(relay, &directory.target(hop, relay)))
    }

    /// The keys of the hop with this `target`, given the proof that it sent. If it needs none, `proof` is ignored.
    pub fn keys(&self, target: &str, proof: &[u8]) -> Result<Keys> {
        let target = (hex::decode(target).ok()).and_then(|bytes| binary::decode(&bytes).ok());
        let target = target.ok_or_else(|| Failure::input("the target is not one that a path gave"));
        let keys = self.client.keys_of(&target?, proof)?;
        Ok(Keys {
            id: keys.id.to_string(),
            onion_key: keys.onion_key.to_string(),
            second_key: keys.second_key().map(|it| it.to_string()),
        })
    }

    /// Whether any guards have been drawn, or read from the state folder.
    pub fn has_guards(&self) -> bool {
        self.client.has_path_guards()
    }

    /// No guard is drawn while the folder stalls or can't be read, and the relays are not to blame for that.
    pub(crate) fn explain(&self, cause: ChoiceError) -> Failure {
        match (cause, self.client.unsaved()) {
            (ChoiceError::NoGuard, Some(fault)) if !self.has_guards() => {
                Failure::Storage(format!("the guards can't be read or stored: {fault}"))
            }
            (cause, _) => cause.into(),
        }
    }
}

fn describe(relay: &LeanEntry, target: &Target) -> Hop {
    Hop {
        id: id_of(relay).to_string(),
        onion_key: (!target.needs_proof()).then(|| relay.onion_key.to_string()),
        addresses: target.addresses().iter().map(ToString::to_string).collect(),
        capabilities: relay.capabilities().map(Into::into).collect(),
        period: target.period().0,
        needs_proof: target.needs_proof(),
        target: hex::encode(binary::encode(target)),
    }
}
