//! Reading the list in use.

use std::collections::{BTreeMap, HashMap};

use lanternway_client::format::{LeanDocument, Word};
use lanternway_client::{ChoiceError, Directory, LeanEntry, Period};
use serde::{Serialize, Serializer, ser};

use crate::names::{find, id_of};
use crate::{App, Details, Failure, Relay, Result, SharedRandom};

impl App {
    /// The network's parameters, by name. None is zero.
    pub fn params(&self) -> Result<HashMap<String, u32>> {
        Ok(by_name(&self.directory()?.document()?.body().params))
    }

    /// Those that may be zero or negative. They have nothing to do with any of the same name above.
    pub fn int_params(&self) -> Result<HashMap<String, i32>> {
        let directory = self.directory()?;
        Ok(by_name(&directory.document()?.body().int_params))
    }

    /// The three guards that the client prefers among those that it can use, the best first.
    pub fn guards(&self) -> Result<Vec<Relay>> {
        let directory = self.directory()?;
        let guards = Vec::from_iter(directory.guards()?.map(describe));
        match guards
            .is_empty()
            .then(|| self.explain(ChoiceError::NoGuard))
        {
            Some(fault @ Failure::Storage(_)) => Err(fault),
            _ => Ok(guards),
        }
    }

    /// The relays that paths may use.
    pub fn relays(&self) -> Result<Vec<Relay>> {
        Ok(self.directory()?.relays()?.map(describe).collect())
    }

    /// The same for a serializer, which gets one record at a time. All at once would take several times the list's memory.
    pub fn relays_in_turn(&self) -> Result<impl Serialize + use<>> {
        Ok(InTurn(self.directory()?))
    }

    /// The one among them that has this id or first address.
    pub fn relay(&self, name: &str) -> Result<Option<Relay>> {
        Ok(find(&self.directory()?, name)?.map(describe))
    }

    /// The list's shared random value.
    pub fn random(&self) -> Result<SharedRandom> {
        let directory = self.directory()?;
        Ok(SharedRandom {
            period: directory.period().0,
            value: directory.random_even_if_undrawn()?.value.to_string(),
            drawn: directory.is_random_drawn(),
        })
    }

    /// Up to `count` relays that are responsible for `key` by that value, the first choice first.
    /// It fails if the value wasn't drawn, unless the options accept that.
    pub fn responsible_for(&self, key: &[u8], count: u32) -> Result<Vec<Relay>> {
        let directory = self.directory()?;
        let relays = match self.accepts_undrawn_random {
            true => directory.responsible_even_if_undrawn(key, count as usize)?,
            false => directory.responsible_for(key, count as usize)?,
        };
        Ok(relays.into_iter().map(describe).collect())
    }

    /// Fetches the annex, which has each relay's nickname. A client that holds only the map can't.
    pub async fn details(&self) -> Result<Vec<Details>> {
        let directory = self.directory()?;
        let whole = self.client.with_annex(&directory, None).await;
        let whole = whole.map_err(|cause| Failure::NoAnnex(cause.to_string()))?;
        let details = whole.body().relays().map(|relay| Details {
            id: relay.id().to_string(),
            nickname: relay.profile.nickname.to_string(),
            identity_key: relay.profile.identity.to_string(),
            contact: relay.profile.contact.as_ref().map(|it| it.as_str().into()),
            bandwidth: relay.bandwidth,
        });
        Ok(details.collect())
    }

    /// The list's signed text. In a client that holds only the map it is the map's, which has the same header.
    pub fn document(&self) -> Result<String> {
        Ok(text_of(self.directory()?.document()?))
    }

    /// The signed text of the list of this period among the status's splits.
    pub fn split_document(&self, period: u64) -> Option<String> {
        let mut lists = self.client.splits().into_iter().map(|it| it.document);
        Some(text_of(&lists.find(|it| it.period() == Period(period))?))
    }
}

struct InTurn(Directory);

impl Serialize for InTurn {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.relays().map_err(ser::Error::custom)?.map(describe))
    }
}

fn describe(relay: &LeanEntry) -> Relay {
    Relay {
        id: id_of(relay).to_string(),
        onion_key: (!relay.lacks_keys()).then(|| relay.onion_key.to_string()),
        addresses: relay.addresses().map(|it| it.to_string()).collect(),
        flags: relay.flags.names().map(Into::into).collect(),
        second_key: relay.second_key().map(|it| it.to_string()),
        capabilities: relay.capabilities().map(Into::into).collect(),
        weight: relay.weight,
        version: relay.version.as_str().into(),
        policy: relay.policy.as_str().into(),
        family: relay.family.map(|it| it.to_string()),
    }
}

fn text_of(document: &LeanDocument) -> String {
    String::from_utf8_lossy(&document.to_text()).into()
}

fn by_name<T: Copy>(params: &BTreeMap<Word, T>) -> HashMap<String, T> {
    HashMap::from_iter(params.iter().map(|(name, it)| (name.to_string(), *it)))
}
