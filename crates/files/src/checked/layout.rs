//! Where a checked file has its checksums.

use lanternway_format::Digest;

/// A first line, the content and a SHA-256. Files are stored in each of these layouts, so none may change.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    /// Tells the kind of file.
    pub first_line: &'static [u8],
    is_first_line_summed: bool,
    is_doubled: bool,
}

impl Layout {
    /// For all that can be fetched or made again.
    pub const RECORD: Self = Self {
        first_line: b"lanternway checked 1\n",
        is_first_line_summed: false,
        is_doubled: false,
    };

    /// Two copies of a record, for what no peer can give back.
    pub const PLEDGE: Self = Self {
        is_doubled: true,
        ..Self::RECORD
    };

    /// The start of a stored document's file, which is read without the rest.
    pub const DOCUMENT_HEADER: Self = Self {
        first_line: b"lanternway archive\n",
        is_first_line_summed: true,
        is_doubled: false,
    };

    /// What it adds to each copy of the content.
    pub const fn overhead_bytes(self) -> usize {
        self.first_line.len() + size_of::<Digest>()
    }

    /// The bytes to store.
    pub fn wrap(self, content: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(content.len() + self.overhead_bytes());
        bytes.extend_from_slice(self.first_line);
        bytes.extend_from_slice(content);
        bytes.extend(self.checksum(&bytes).0);
        if self.is_doubled {
            bytes.extend_from_within(..);
        }
        bytes
    }

    /// What [`wrap`](Self::wrap) was given, or `None` if no copy is whole.
    pub fn content(self, bytes: &[u8]) -> Option<&[u8]> {
        if !self.is_doubled {
            return self.content_of_copy(bytes);
        }
        // Damage may have changed the file's length, so the two needn't meet in the middle. They meet where
        // the second one's first line begins, or what is left of it.
        let may_begin_copy = |at: &usize| {
            let rest = &bytes[*at..];
            rest.starts_with(self.first_line) || self.first_line.starts_with(rest)
        };
        let meetings = [bytes.len() / 2]
            .into_iter()
            .chain((0..=bytes.len()).filter(may_begin_copy));
        let mut copies = meetings.flat_map(|at| [&bytes[..at], &bytes[at..]]);
        copies.find_map(|copy| self.content_of_copy(copy))
    }

    fn content_of_copy(self, copy: &[u8]) -> Option<&[u8]> {
        let (front, checksum) = copy.split_last_chunk()?;
        let content = front.strip_prefix(self.first_line)?;
        (self.checksum(front) == Digest(*checksum)).then_some(content)
    }

    /// `front` is the first line and the content.
    fn checksum(self, front: &[u8]) -> Digest {
        match self.is_first_line_summed {
            true => Digest::of(front),
            false => Digest::of(&front[self.first_line.len()..]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_layout_has_the_bytes_that_releases_stored() {
        let record = [&b"lanternway checked 1\nabc"[..], &Digest::of(b"abc").0].concat();
        let front = b"lanternway archive\nabc";
        let header = [&front[..], &Digest::of(front).0].concat();
        for (layout, stored) in [
            (Layout::PLEDGE, record.repeat(2)),
            (Layout::RECORD, record),
            (Layout::DOCUMENT_HEADER, header),
        ] {
            assert_eq!(layout.wrap(b"abc"), stored);
            assert_eq!(layout.content(&stored), Some(&b"abc"[..]));
        }
    }

    #[test]
    fn only_a_pledge_outlasts_a_changed_byte_or_a_lost_end() {
        for layout in [Layout::RECORD, Layout::PLEDGE, Layout::DOCUMENT_HEADER] {
            let (whole, left) = (
                layout.wrap(b"abc"),
                layout.is_doubled.then_some(&b"abc"[..]),
            );
            for at in 0..whole.len() {
                let mut damaged = whole.clone();
                damaged[at] ^= 1;
                assert_eq!(layout.content(&damaged), left);
                let has_first_copy = |_: &_| at >= whole.len() / 2;
                assert_eq!(layout.content(&whole[..at]), left.filter(has_first_copy));
            }
        }
    }
}
