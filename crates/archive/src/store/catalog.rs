//! What follows from the files that an archive has: which lists it can rebuild, how, and which form the chain.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use lanternway_format::{Digest, DocumentId, Network, Period};

use super::record::{Link, Record, Shelf};

/// The first list in each run of so many periods also gets a delta from the first of the run before. So no list is
/// more than 21 deltas from a snapshot, and a damaged file cuts off 7 at most. See `journal/design/an-archive-of-deltas.md`.
const STRIDES: [u64; 2] = [64, 8];

/// An archive's contents at one moment.
#[derive(Default)]
pub struct Catalog {
    pub(super) records: BTreeSet<Record>,
    /// Each list that can be rebuilt and isn't void, with its parent.
    held: BTreeMap<DocumentId, Option<DocumentId>>,
    chain: Vec<DocumentId>,
}

/// Periods in which the chain has lists that aren't held.
#[derive(Clone, Copy, Debug)]
pub struct Hole {
    /// The period after the last list before it.
    pub first: Period,
    /// That of the missing parent.
    pub last: Period,
    /// The list whose parent is missing.
    pub child: DocumentId,
}

impl Catalog {
    pub(super) fn new(records: BTreeSet<Record>, network: &Network) -> Self {
        let mut by_base: HashMap<_, Vec<_>> = HashMap::new();
        for record in &records {
            if let Record::List(link) = record {
                by_base.entry(link.base).or_default().push(link);
            }
        }
        let (mut held, mut bases) = (BTreeMap::new(), vec![None]);
        while let Some(base) = bases.pop() {
            for link in by_base.remove(&base).unwrap_or_default() {
                held.insert(link.list, link.parent);
                bases.push(Some(link.list));
            }
        }
        held.retain(|list, _| !network.is_void(list.period));

        let (mut chain, mut next) = (Vec::new(), held.last_key_value());
        while let Some((list, parent)) = next {
            chain.push(*list);
            // Past a parent that is missing, the latest list before it is the best guess.
            let parent = parent.filter(|parent| parent.period < list.period);
            next = parent.and_then(|parent| {
                let earlier = || held.range(..first_of(parent.period)).next_back();
                held.get_key_value(&parent).or_else(earlier)
            });
        }
        chain.reverse();
        Self {
            records,
            held,
            chain,
        }
    }

    /// Every list held, the oldest first.
    pub fn lists(&self) -> impl DoubleEndedIterator<Item = DocumentId> + ExactSizeIterator {
        self.held.keys().copied()
    }

    /// The newest list and those of its ancestors that are held, the oldest first. Just before a hole, it is a guess.
    pub fn chain(&self) -> &[DocumentId] {
        &self.chain
    }

    /// The list of the latest period.
    pub fn newest(&self) -> Option<DocumentId> {
        self.chain.last().copied()
    }

    /// Whether this list can be rebuilt.
    pub fn holds(&self, list: DocumentId) -> bool {
        self.held.contains_key(&list)
    }

    /// Whether it is the newest list or an ancestor. `None` between a hole and the last final list before it, since
    /// the missing ones may have passed over any of those.
    pub fn is_on_chain(&self, list: DocumentId) -> Option<bool> {
        let onward = &self.chain[self.chain.partition_point(|it| it.period < list.period)..];
        for pair in onward.windows(2) {
            let parent = self.parent(pair[1]).filter(|it| *it == pair[0])?;
            if parent.period.next() == pair[1].period {
                break;
            }
        }
        Some(onward.first() == Some(&list))
    }

    /// The lists that the [chain](Self::chain) leaves out, such as twins.
    pub fn beside_chain(&self) -> impl Iterator<Item = DocumentId> {
        self.lists()
            .filter(|it| self.chain.binary_search(it).is_err())
    }

    /// Whether the votes behind this list are held.
    pub fn has_votes(&self, list: DocumentId) -> bool {
        self.records.contains(&Record::Votes(list))
    }

    /// The parent that a held list names.
    pub fn parent(&self, list: DocumentId) -> Option<DocumentId> {
        *self.held.get(&list)?
    }

    /// Whether a held list names a parent that isn't held.
    pub fn lacks_parent(&self, list: DocumentId) -> bool {
        self.parent(list).is_some_and(|parent| !self.holds(parent))
    }

    /// Where the chain lacks lists, the oldest first.
    pub fn holes(&self) -> impl Iterator<Item = Hole> {
        let previous = [Period(0)]
            .into_iter()
            .chain(self.chain.iter().map(|it| it.period));
        (self.chain.iter().zip(previous)).filter_map(|(&child, previous)| {
            let parent = self.parent(child).filter(|it| !self.holds(*it))?;
            Some(Hole {
                first: previous.next(),
                last: parent.period,
                child,
            })
        })
    }

    /// The lists that the chain has passed over, one for each period in which it has none. Clients used them then.
    pub fn passed_over(&self) -> impl Iterator<Item = DocumentId> {
        (self.beside_chain()).filter(|it| self.of_period(it.period)[0] == *it)
    }

    /// The final lists that the chain leaves out. Each shows that the network has had two chains.
    pub fn forsaken(&self) -> BTreeSet<DocumentId> {
        let final_parent = |list: DocumentId| {
            self.parent(list)
                .filter(|it| it.period.next() == list.period)
        };
        let is_left_out = |list: &DocumentId| {
            // Behind a missing parent, nothing is known of the chain.
            let next = self.chain[self.chain.partition_point(|it| it.period <= list.period)];
            (self.parent(next)).is_none_or(|it| it != *list && it.period <= list.period)
        };
        self.lists()
            .filter_map(final_parent)
            .filter(is_left_out)
            .collect()
    }

    /// The lists of a period, with the chain's first. More than one is a split.
    pub fn of_period(&self, period: Period) -> Vec<DocumentId> {
        let mut lists = Vec::from_iter(self.since(period).take_while(|it| it.period == period));
        lists.sort_by_key(|list| self.chain.binary_search(list).is_err());
        lists
    }

    /// The latest period before this one that has a list.
    pub fn earlier(&self, period: Period) -> Option<Period> {
        Some(self.held.range(..first_of(period)).next_back()?.0.period)
    }

    /// The periods that have more than one list.
    pub fn splits(&self) -> BTreeSet<Period> {
        let pairs = self.lists().zip(self.lists().skip(1));
        let twins = pairs.filter(|(one, other)| one.period == other.period);
        twins.map(|(one, _)| one.period).collect()
    }

    /// The fewest links that rebuild `list` from a snapshot or from a list at hand, in the order of their use.
    pub(super) fn route(
        &self,
        list: DocumentId,
        is_at_hand: impl Fn(DocumentId) -> bool,
    ) -> Option<Vec<Link>> {
        let (mut onward, mut queue) = (HashMap::from([(list, None)]), VecDeque::from([list]));
        while let Some(target) = queue.pop_front() {
            for link in self.links(target) {
                let Some(base) = link.base.filter(|base| !is_at_hand(*base)) else {
                    let route = std::iter::successors(Some(link), |link| onward[&link.list]);
                    return Some(route.collect());
                };
                onward.entry(base).or_insert_with(|| {
                    queue.push_back(base);
                    Some(link)
                });
            }
        }
        None
    }

    /// The list of its shelf from which a new one is first stored.
    ///
    /// That is the nearest. But history comes backwards, and would then be one long row of deltas until the oldest list
    /// has its snapshot. So a list that enters a run from above takes the same [strides](STRIDES) downwards.
    pub(super) fn first_base(&self, list: DocumentId) -> Option<DocumentId> {
        let shelved = (self.lists()).filter(|it| Shelf::of(it.period) == Shelf::of(list.period));
        let nearest = shelved.min_by_key(|it| it.period.0.abs_diff(list.period.0))?;
        let run = |of: DocumentId, stride: u64| of.period.0 / stride;
        match (STRIDES.into_iter()).find(|it| run(list, *it) < run(nearest, *it)) {
            Some(stride) => (self.since(nearest.period))
                .take_while(|it| run(*it, stride) == run(nearest, stride))
                .last(),
            None => Some(nearest),
        }
    }

    /// The links that the held lists should have and don't. The newest come first, as history does, so each is one
    /// delta from the last.
    ///
    /// While a hole `is_filling`, each list in turn is the first after it. The snapshots and long deltas that go with
    /// that place wait, or every list would get them.
    pub(super) fn lacking_links(&self, is_filling: bool) -> impl Iterator<Item = Link> {
        let previous = self.lists().rev().skip(1).map(Some).chain([None]);
        let each = self.held.iter().enumerate().rev().zip(previous);
        let wanted = each.flat_map(move |((place, (&list, &parent)), previous)| {
            // The second list gets a snapshot too, or a whole shelf would rest on one file.
            let far = (previous.filter(|_| place > 1)).and_then(|it| self.far_base(list, it));
            let bases = BTreeSet::from([far, previous]).into_iter();
            let waits = move |base: &Option<DocumentId>| {
                let mut near = [Some(list), previous, *base].into_iter().flatten();
                is_filling && *base != parent && near.any(|it| self.lacks_parent(it))
            };
            (bases.filter(move |base| !waits(base))).map(move |base| Link { list, parent, base })
        });
        wanted.filter(|link| !self.records.contains(&Record::List(*link)))
    }

    fn far_base(&self, list: DocumentId, previous: DocumentId) -> Option<DocumentId> {
        if Shelf::of(list.period) != Shelf::of(previous.period) {
            return None;
        }
        let start = |of: DocumentId, stride: u64| Period(of.period.0 / stride * stride);
        let is_crossed = |stride: &u64| start(list, *stride) != start(previous, *stride);
        match STRIDES.into_iter().find(is_crossed) {
            Some(stride) => self.since(start(previous, stride)).next(),
            None => Some(previous),
        }
    }

    fn since(&self, period: Period) -> impl Iterator<Item = DocumentId> {
        self.held.range(first_of(period)..).map(|(list, _)| *list)
    }

    fn links(&self, list: DocumentId) -> impl Iterator<Item = Link> {
        let (parent, base) = (None, None);
        let onward = (self.records).range(Record::List(Link { list, parent, base })..);
        onward.map_while(move |record| match record {
            Record::List(link) if link.list == list => Some(*link),
            _ => None,
        })
    }
}

/// Sorts before every list of the period.
fn first_of(period: Period) -> DocumentId {
    let digest = Digest::default();
    DocumentId { period, digest }
}
