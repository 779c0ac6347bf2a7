//! Tor's microdescriptors, for real exit policies and families.

use std::{collections::HashMap, path::Path};

use anyhow::{Context, ensure};
use base64_simd::STANDARD_NO_PAD as BASE64;
use lanternway_format::{Digest, ExitPolicy};
use petgraph::unionfind::UnionFind;

use crate::consensus::Router;

/// Microdescriptors by digest. The default has none.
#[derive(Clone, Debug, Default)]
pub struct Microdescriptors(HashMap<String, Microdescriptor>);

#[derive(Clone, Debug)]
struct Microdescriptor {
    policy: ExitPolicy,
    /// Fingerprints.
    family: Vec<String>,
}

impl Microdescriptors {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        crate::load(path, Self::parse)
    }

    pub(crate) fn load_if_named(path: Option<&Path>) -> anyhow::Result<Self> {
        path.map_or_else(|| Ok(Self::default()), Self::load)
    }

    /// Reads microdescriptors that follow each other, as a Tor cache serves them.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let mut texts: Vec<String> = Vec::new();
        for line in text
            .split_inclusive('\n')
            .filter(|line| !line.starts_with('@'))
        {
            if line.trim_end() == "onion-key" {
                texts.push(String::new());
            }
            texts
                .last_mut()
                .context("it doesn't start with `onion-key`")?
                .push_str(line);
        }
        ensure!(!texts.is_empty(), "it has no microdescriptors");
        let read = |(number, text): (usize, &String)| {
            let microdescriptor = Microdescriptor::parse(text)
                .with_context(|| format!("microdescriptor {number}"))?;
            Ok((
                BASE64.encode_to_string(Digest::of(text.as_bytes()).0),
                microdescriptor,
            ))
        };
        (1..)
            .zip(&texts)
            .map(read)
            .collect::<anyhow::Result<_>>()
            .map(Self)
    }

    pub(crate) fn policy(&self, router: &Router) -> Option<&ExitPolicy> {
        self.0
            .get(&router.microdescriptor)
            .map(|microdescriptor| &microdescriptor.policy)
    }

    /// For each router in a family, its first member. Tor relates two relays that name each other, and a Lanternway
    /// relay has one family, so a family here is all that such pairs connect.
    pub(crate) fn families<'a>(&self, routers: &'a [Router]) -> Vec<Option<&'a Router>> {
        let named = |router: &Router| {
            self.0
                .get(&router.microdescriptor)
                .map_or(&[][..], |found| &found.family)
        };
        let indexes: HashMap<_, _> = routers
            .iter()
            .enumerate()
            .map(|(index, router)| (&router.fingerprint, index))
            .collect();
        let (mut sets, mut related) = (UnionFind::new(routers.len()), vec![false; routers.len()]);
        for (index, router) in routers.iter().enumerate() {
            for &other in named(router)
                .iter()
                .filter_map(|fingerprint| indexes.get(fingerprint))
            {
                if other != index && named(&routers[other]).contains(&router.fingerprint) {
                    sets.union(index, other);
                    related[index] = true;
                }
            }
        }
        let mut firsts = HashMap::new();
        let first = |index: usize| {
            related[index].then(|| *firsts.entry(sets.find(index)).or_insert(&routers[index]))
        };
        (0..routers.len()).map(first).collect()
    }
}

impl Microdescriptor {
    fn parse(text: &str) -> anyhow::Result<Self> {
        let line = |keyword| text.lines().find_map(|line| line.strip_prefix(keyword));
        let policy = line("p ").map_or(Ok(ExitPolicy::reject_all()), |policy| {
            policy.replacen(' ', ":", 1).parse()
        })?;
        let fingerprint =
            |member: &str| Some(member.strip_prefix('$')?.get(..40)?.to_ascii_uppercase());
        let family = line("family ")
            .unwrap_or_default()
            .split(' ')
            .filter_map(fingerprint)
            .collect();
        Ok(Self { policy, family })
    }
}
