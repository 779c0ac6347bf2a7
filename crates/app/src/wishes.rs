//! What a user asks of a path's relays, and the files that say where those are.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternway_client::{self as client, Directory, Exclusion, Geography, Position};

use crate::app::lock;
use crate::names::{id_of, ranked};
use crate::requests::parse_each;
use crate::{App, Failure, Result, Wishes};

impl App {
    /// Takes the MMDB files by which wishes find relays' countries and autonomous systems, in place of any earlier.
    ///
    /// They are kept in memory. An empty one stands for none, and one file may serve for both.
    pub fn set_geography(&self, countries: Vec<u8>, systems: Vec<u8>) -> Result<()> {
        let refusal =
            |what| move |cause| Failure::Input(format!("the file of {what} is refused: {cause}"));
        let (is_one_file, countries) = (countries == systems, File(countries.into()));
        let systems = if is_one_file {
            countries.clone()
        } else {
            File(systems.into())
        };
        let mut geography = Geography::default();
        if !countries.0.is_empty() {
            geography = (geography.with_countries(countries)).map_err(refusal("countries"))?;
        }
        if !systems.0.is_empty() {
            geography = (geography.with_systems(systems)).map_err(refusal("autonomous systems"))?;
        }
        *lock(&self.geography) = geography;
        Ok(())
    }

    pub(crate) fn wishes(
        &self,
        directory: &Directory,
        asked: Option<&Wishes>,
    ) -> Result<client::Wishes> {
        let Some(asked) = asked else {
            return Ok(client::Wishes::default());
        };
        let named = |names: &[String]| {
            let relays: Vec<Exclusion> = parse_each(names)?;
            let has_ids = relays.iter().any(|it| matches!(it, Exclusion::Relay(_)));
            // Several entries can have one address, and so one id.
            let ranked = ranked(directory)?.take_while(|_| has_ids);
            let addresses = BTreeMap::from_iter(ranked.map(|it| (id_of(it), it.address())));
            let by_address = |name| match name {
                Exclusion::Relay(id) => addresses.get(&id)?.map(Exclusion::Address),
                _ => None,
            };
            let relays = relays.into_iter().map(|it| by_address(it).unwrap_or(it));
            Ok::<_, Failure>(Vec::from_iter(relays))
        };
        let mut wishes = client::Wishes::new(lock(&self.geography).clone())
            .excluding(named(&asked.excluding)?)
            .excluding_at(Position::Guard, named(&asked.guard_excluding)?)
            .excluding_at(Position::Middle, named(&asked.middle_excluding)?)
            .excluding_at(Position::Exit, named(&asked.exit_excluding)?);
        if let Some(country) = &asked.exit_country {
            wishes = wishes.exit_in(country.parse().map_err(Failure::input)?);
        }
        Ok(if asked.distinct_as {
            wishes.distinct_as()
        } else {
            wishes
        })
    }
}

/// An `Arc<[u8]>` would copy it.
#[derive(Clone)]
struct File(Arc<Vec<u8>>);

impl AsRef<[u8]> for File {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}
