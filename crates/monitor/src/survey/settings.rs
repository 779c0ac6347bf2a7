//! The votes on parameters and versions.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use lanternway_format::{Body, RequiredVersion, Word};
use lanternway_merge::Settings;
use serde::{Deserialize, Serialize};

use super::{Named, Row};

/// The votes on one parameter or version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingRow {
    /// Which.
    #[serde(flatten)]
    pub setting: Setting,
    /// What the list says.
    pub listed: Value,
    /// Whoever isn't named here abstained.
    pub votes: Vec<Camp>,
}

/// Something that operators decide, under the keyword that a document gives it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(tag = "keyword", content = "name", rename_all = "kebab-case")]
#[allow(missing_docs, reason = "named after the document's lines")]
pub enum Setting {
    Param(Word),
    IntParam(Word),
    RequiredVersion,
    RecommendedVersion(Word),
    RecommendedRelayVersion(Word),
}

/// What a list or a vote says of a [`Setting`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Value {
    /// There is no such line.
    Unset,
    /// The version is recommended.
    Set,
    /// A parameter's value.
    #[serde(untagged)]
    Number(i64),
    /// The required version.
    #[serde(untagged)]
    Required(RequiredVersion),
}

/// Those that voted alike.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Camp {
    /// For what.
    pub value: Value,
    /// Who.
    pub by: Vec<Word>,
}

pub(super) fn rows(list: &Body, votes: &[Named]) -> Vec<SettingRow> {
    let listed = stated(&Settings {
        params: list.params.clone(),
        int_params: (list.int_params.iter())
            .map(|(name, value)| (name.clone(), Some(*value)))
            .collect(),
        recommended_versions: Some(list.recommended_versions.clone()),
        recommended_relay_versions: Some(list.recommended_relay_versions.clone()),
        required_version: list.required_version.clone(),
        ..Settings::default()
    });
    let voted = Vec::from_iter(votes.iter().map(|(_, vote)| stated(&vote.settings)));
    let all = BTreeSet::from_iter(voted.iter().chain([&listed]).flat_map(BTreeMap::keys));
    let row = |setting: &Setting| {
        let mut camps = Vec::<Camp>::new();
        for (&(name, ref vote), stated) in votes.iter().zip(&voted) {
            let implied = is_against_if_absent(&vote.settings, setting).then_some(Value::Unset);
            let Some(value) = stated.get(setting).cloned().or(implied) else {
                continue;
            };
            match camps.iter_mut().find(|camp| camp.value == value) {
                Some(camp) => camp.by.push(name.clone()),
                None => camps.push(Camp {
                    value,
                    by: vec![name.clone()],
                }),
            }
        }
        SettingRow {
            setting: setting.clone(),
            listed: listed.get(setting).cloned().unwrap_or(Value::Unset),
            votes: camps,
        }
    };
    all.into_iter().map(row).collect()
}

fn stated(settings: &Settings) -> BTreeMap<Setting, Value> {
    let number = |value: Option<i64>| value.map_or(Value::Unset, Value::Number);
    let mut all = BTreeMap::new();
    for (name, &value) in &settings.params {
        all.insert(
            Setting::Param(name.clone()),
            number((value != 0).then_some(value.into())),
        );
    }
    for (name, value) in &settings.int_params {
        all.insert(
            Setting::IntParam(name.clone()),
            number(value.map(i64::from)),
        );
    }
    for version in settings.recommended_versions.iter().flatten() {
        all.insert(Setting::RecommendedVersion(version.clone()), Value::Set);
    }
    for version in settings.recommended_relay_versions.iter().flatten() {
        all.insert(
            Setting::RecommendedRelayVersion(version.clone()),
            Value::Set,
        );
    }
    if let Some(required) = &settings.required_version {
        let value = match required.version.as_str() {
            "0" => Value::Unset,
            _ => Value::Required(required.clone()),
        };
        all.insert(Setting::RequiredVersion, value);
    }
    all
}

/// A vote that recommends any versions names all that it does.
fn is_against_if_absent(settings: &Settings, setting: &Setting) -> bool {
    match setting {
        Setting::RecommendedVersion(_) => settings.recommended_versions.is_some(),
        Setting::RecommendedRelayVersion(_) => settings.recommended_relay_versions.is_some(),
        Setting::Param(_) | Setting::IntParam(_) | Setting::RequiredVersion => false,
    }
}

impl SettingRow {
    /// The votes for anything but what the list says.
    pub fn unmet(&self) -> impl Iterator<Item = &Camp> {
        self.votes.iter().filter(|camp| camp.value != self.listed)
    }
}

impl Row for SettingRow {
    fn dissenters(&self) -> usize {
        self.unmet().map(|camp| camp.by.len()).sum()
    }

    fn sponsors(&self) -> impl Iterator<Item = &Word> {
        let is_agreed = self.dissenters() == 0;
        let camps = self
            .votes
            .iter()
            .filter(move |camp| is_agreed || camp.value != self.listed);
        camps.flat_map(|camp| &camp.by)
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Param(name) => write!(f, "param {name}"),
            Self::IntParam(name) => write!(f, "int-param {name}"),
            Self::RequiredVersion => write!(f, "required-version"),
            Self::RecommendedVersion(name) => write!(f, "recommended-version {name}"),
            Self::RecommendedRelayVersion(name) => write!(f, "recommended-relay-version {name}"),
        }
    }
}

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unset => write!(f, "unset"),
            Self::Set => write!(f, "set"),
            Self::Number(number) => write!(f, "{number}"),
            Self::Required(RequiredVersion { version, from }) => write!(f, "{version} from {from}"),
        }
    }
}
