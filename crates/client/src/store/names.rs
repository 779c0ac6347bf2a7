//! The names of the lists' files. They alone say which lists the folder holds, and which files each needs.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use lanternway_format::{Form, Period};

const MAP_SUFFIX: &str = ".map";

/// `document-N` or `base-N`, then perhaps `.map`, then perhaps `.from-M`. Of one list's files, the best comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Name {
    pub period: Period,
    pub form: Form,
    /// The earlier list that it has the changes from, unless it is whole.
    pub from: Option<Period>,
    /// Whether its list has been given up, and it is kept only for later ones.
    pub is_base: bool,
}

impl Name {
    pub fn whole(period: Period, form: Form) -> Self {
        Self {
            period,
            form,
            from: None,
            is_base: false,
        }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let number = |text: &str| text.parse().ok().map(Period);
        let (kind, rest) = text.split_once('-')?;
        let (period, from) = rest.split_once(".from-").unwrap_or((rest, ""));
        let name = Self {
            period: number(period.trim_end_matches(MAP_SUFFIX))?,
            form: if period.ends_with(MAP_SUFFIX) {
                Form::Map
            } else {
                Form::List
            },
            from: number(from),
            is_base: kind == "base",
        };
        (name.from < Some(name.period) && name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.is_base { "base" } else { "document" };
        let form = if self.form == Form::Map {
            MAP_SUFFIX
        } else {
            ""
        };
        write!(f, "{kind}-{}{form}", self.period)?;
        self.from.map_or(Ok(()), |from| write!(f, ".from-{from}"))
    }
}

/// The files of one form that the folder had at one moment.
#[derive(PartialEq, Eq)]
pub(super) struct Listing(pub BTreeSet<Name>);

impl Listing {
    /// The periods whose lists haven't been given up, and have all their files, in order.
    pub fn held(&self) -> BTreeSet<Period> {
        let complete = self.complete();
        let held = self.0.iter().filter(|it| !it.is_base).map(|it| it.period);
        held.filter(|it| complete.contains_key(it)).collect()
    }

    /// The files that make up a list: a whole one, and then changes. It is empty if one is missing.
    pub fn chain(&self, period: Period) -> Vec<Name> {
        let complete = self.complete();
        let earlier = |name: &&Name| complete.get(&name.from?);
        let mut chain = Vec::from_iter(std::iter::successors(complete.get(&period), earlier));
        chain.reverse();
        chain.into_iter().copied().collect()
    }

    /// The bases that no held file leads to.
    pub fn unneeded(&self) -> Vec<Name> {
        let (mut needed, mut unneeded) = (BTreeSet::new(), Vec::new());
        for name in self.0.iter().rev() {
            let is_whole = |is_base| {
                let whole = Name::whole(name.period, name.form);
                self.0.contains(&Name { is_base, ..whole })
            };
            if name.is_base && !needed.contains(&name.period) {
                unneeded.push(*name);
            } else if !is_whole(false) && !is_whole(true) {
                needed.extend(name.from);
            }
        }
        unneeded
    }

    /// The best file of each period that leads back to a whole one.
    fn complete(&self) -> BTreeMap<Period, Name> {
        let mut complete = BTreeMap::new();
        for name in &self.0 {
            if name.from.is_none_or(|from| complete.contains_key(&from)) {
                complete.entry(name.period).or_insert(*name);
            }
        }
        complete
    }
}
