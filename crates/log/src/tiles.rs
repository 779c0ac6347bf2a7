//! The tiles and entry bundles of <https://c2sp.org/tlog-tiles>.

use lanternway_format::{DocumentId, Log};
use tlog_tiles::Tile;

use crate::{FalseLeaves, Leaves, leaves::read_leaf};

/// How many levels of the tree a tile stands for.
const HEIGHT: u8 = 8;

/// Some successive leaves, as one reply carries them.
#[derive(Clone, Copy, Debug)]
pub struct Bundle(Tile);

impl Bundle {
    /// The leaves of a full one.
    pub const LEAVES: u64 = 1 << HEIGHT;

    /// Each leaf has two bytes of length, at most 20 digits, a space, a digest and a line feed.
    pub const MAX_BYTES: usize = Self::LEAVES as usize * (2 + 20 + 1 + 64 + 1);

    /// Those that carry a log's first `size` leaves, in order.
    pub fn all(size: u64) -> impl Iterator<Item = Self> {
        (0..size.div_ceil(Self::LEAVES)).map(move |index| {
            let width = (size - index * Self::LEAVES).min(Self::LEAVES);
            Self(Tile::new(HEIGHT, 0, index, width as u32, true))
        })
    }

    /// Its path, after the log's prefix.
    pub fn path(self) -> String {
        path_of(self.0)
    }

    /// Reads a reply to that path.
    pub fn read(self, mut bytes: &[u8]) -> Result<Vec<DocumentId>, FalseLeaves> {
        let mut next = || {
            let length = u16::from_be_bytes(bytes.split_off(..2)?.try_into().ok()?);
            read_leaf(str::from_utf8(bytes.split_off(..usize::from(length))?).ok()?)
        };
        (self.0.level_index() * Self::LEAVES..)
            .take(self.0.width() as usize)
            .map(|index| next().ok_or(FalseLeaves::Malformed(index)))
            .collect()
    }
}

impl Leaves {
    /// The content of a path such as `tile/0/001` or `tile/entries/002.p/7`, if the log has come so far. Every
    /// partial tile stays, so whoever holds an old checkpoint finds its tiles.
    pub fn tile(&self, path: &str) -> Option<Vec<u8>> {
        let tile = find(path, self.size())?;
        if !tile.is_data() {
            return tile.read_data(&self.hashes).ok();
        }
        let from = (tile.level_index() * Bundle::LEAVES) as usize;
        let leaves = self.ids()[from..][..tile.width() as usize].iter();
        let sized = |leaf: String| [&(leaf.len() as u16).to_be_bytes(), leaf.as_bytes()].concat();
        Some(leaves.copied().map(Log::leaf).flat_map(sized).collect())
    }
}

/// `Tile::from_path` would panic on a width of 0 or a level of 64, which anyone may ask for.
fn find(path: &str, size: u64) -> Option<Tile> {
    let (level, rest) = path.strip_prefix("tile/")?.split_once('/')?;
    let is_bundle = level == "entries";
    let level: u8 = if is_bundle { 0 } else { level.parse().ok()? };
    let (index, width) = match rest.split_once(".p/") {
        Some((index, width)) => (index, width.parse().ok()?),
        None => (rest, Bundle::LEAVES),
    };
    let index: u64 = index.replace(['x', '/'], "").parse().ok()?;
    let on_level = size.checked_shr(u32::from(HEIGHT) * u32::from(level))?;
    let available = on_level.checked_sub(index.checked_mul(Bundle::LEAVES)?)?;
    ((1..=available.min(Bundle::LEAVES)).contains(&width))
        .then(|| Tile::new(HEIGHT, level, index, width as u32, is_bundle))
        .filter(|tile| path_of(*tile) == path)
}

/// The library spells a path as Go's checksum database does. C2SP leaves out the height, and has `entries` for `data`.
fn path_of(tile: Tile) -> String {
    (tile.path().replacen("tile/8/", "tile/", 1)).replacen("data", "entries", 1)
}
