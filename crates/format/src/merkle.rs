//! The Merkle trees of RFC 6962, whole and as a frontier. `journal/design/the-log-of-ancestors.md` says why no crate does this.

use crate::{Digest, Hash256};

/// The hash of the leaf that these pieces make.
pub(crate) fn leaf<const N: usize>(pieces: [&[u8]; N]) -> Hash256 {
    Hash256::of_pieces([&[0][..]].into_iter().chain(pieces))
}

fn node(left: Hash256, right: Hash256) -> Hash256 {
    Hash256::of_pieces([&[1][..], &left.0, &right.0])
}

fn root_of_nothing() -> Hash256 {
    Hash256(Digest::of(&[]).0)
}

/// Each level of a tree, from the leaves up. A node without a sibling moves up unchanged.
#[derive(Clone, Debug)]
pub(crate) struct Tree(Vec<Vec<Hash256>>);

impl Tree {
    pub(crate) fn new(leaves: Vec<Hash256>) -> Self {
        let above = |level: &Vec<Hash256>| {
            let (pairs, odd) = level.as_chunks();
            let nodes = pairs.iter().map(|[left, right]| node(*left, *right));
            (level.len() > 1).then(|| nodes.chain(odd.iter().copied()).collect())
        };
        Self(std::iter::successors(Some(leaves), above).collect())
    }

    pub(crate) fn root(&self) -> Hash256 {
        let top = self.0.last().and_then(|level| level.first());
        top.copied().unwrap_or_else(root_of_nothing)
    }

    /// The siblings on the way from a leaf to the root.
    pub(crate) fn path(&self, index: usize) -> Vec<Hash256> {
        let levels = self.0.iter().enumerate();
        (levels.filter_map(|(height, level)| level.get(index >> height ^ 1).copied())).collect()
    }
}

/// The root that a path leads to from this leaf of so many, if it has the length for that.
pub(crate) fn climb(
    mut hash: Hash256,
    mut index: usize,
    mut count: usize,
    mut path: &[Hash256],
) -> Option<Hash256> {
    if index >= count {
        return None;
    }
    while count > 1 {
        if index % 2 == 1 {
            hash = node(*path.split_off_first()?, hash);
        } else if index + 1 < count {
            hash = node(hash, *path.split_off_first()?);
        }
        (index, count) = (index / 2, count.div_ceil(2));
    }
    path.is_empty().then_some(hash)
}

/// All that it takes to add to a tree: the root of a full subtree for each bit of its size, the largest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Frontier {
    size: u64,
    nodes: Vec<Hash256>,
}

impl Frontier {
    /// `None` unless a tree of that size has so many nodes, and room for a leaf.
    pub(crate) fn new(size: u64, nodes: Vec<Hash256>) -> Option<Self> {
        let fits = size < u64::MAX && nodes.len() == size.count_ones() as usize;
        fits.then_some(Self { size, nodes })
    }

    pub(crate) fn push(&mut self, leaf: Hash256) {
        let kept = self.nodes.len() - self.size.trailing_ones() as usize;
        let joined = (self.nodes.drain(kept..)).rfold(leaf, |right, left| node(left, right));
        self.nodes.push(joined);
        self.size += 1;
    }

    pub(crate) fn root(&self) -> Hash256 {
        let nodes = self.nodes.iter().rev().copied();
        (nodes.reduce(|right, left| node(left, right))).unwrap_or_else(root_of_nothing)
    }

    pub(crate) fn size(&self) -> u64 {
        self.size
    }

    pub(crate) fn nodes(&self) -> &[Hash256] {
        &self.nodes
    }
}
