//! All of a body but its entries, as changes to the base's.
//!
//! The few values that change in each period have models. The other lines travel as text, so a line that this release
//! doesn't know travels as any other does.

use lanternway_format::{
    Body, Committee, Digest, DocumentId, Endorsement, Form, Format, Height, LeanBody, Period,
    PositionWeights, Seat, Timestamp, UnverifiedLean, limits::MAX_OTHER_LINES,
};

use crate::{
    DecodeError,
    adaptive::{Bit, Number},
    coder::Coder,
};

/// Codes the header of `new`, which is for `period`, and its annex's digest. Returns a body with no entries.
pub(crate) fn code<C: Coder>(
    coder: &mut C,
    form: Form,
    (old, old_digest): (&LeanBody, Option<Digest>),
    period: Period,
    (new, annex): (&LeanBody, Digest),
) -> Result<(LeanBody, Digest), DecodeError> {
    let mut header = Header::new(coder);
    let [old_text, new_text] = [old, new].map(lasting_text);
    let [old_lines, new_lines] = [&old_text, &new_text].map(|text| {
        text.text()
            .split_inclusive(|byte| *byte == b'\n')
            .collect::<Vec<_>>()
    });
    let text = header.lines(&old_lines, &new_lines)?.concat();
    let lasting = UnverifiedLean::parse(&text).map_err(|_| DecodeError::Invalid("header"))?;
    if lasting.unverified_body().format != Format::V2
        || !lasting.unverified_body().entries.is_empty()
    {
        return Err(DecodeError::Invalid("header"));
    }

    let (valid_after, valid_until, height) = header.times(old, period, new);
    let base = old_digest.map(|digest| DocumentId {
        period: old.period,
        digest,
    });
    let parent = if header.choice(base.is_some() && new.parent == base) {
        Some(base.ok_or(DecodeError::Invalid("parent"))?)
    } else {
        header.parent(period, new.parent)
    };
    // A map has neither the votes' digest nor the annex's.
    let digest = |coder: &mut C, digest: Digest| match form {
        Form::List => Digest(coder.raw(&digest.0)),
        Form::Map => Digest::default(),
    };
    let body = Body {
        period,
        valid_after,
        valid_until,
        height,
        parent,
        voters: header.voters(&old.voters, &new.voters)?,
        votes: digest(header.coder, new.votes),
        position_weights: header.position_weights(old.position_weights, new.position_weights),
        ..lasting.unverified_body().with_entries(Vec::new())
    };
    Ok((body, digest(header.coder, annex)))
}

/// The header as format 2 spells it, with zeros for the values that have models.
fn lasting_text(body: &LeanBody) -> UnverifiedLean {
    let zeroed = Body {
        format: Format::V2,
        period: Period(0),
        valid_after: Timestamp(0),
        valid_until: Timestamp(0),
        height: Height::ZERO,
        parent: body.parent.map(|_| DocumentId {
            period: Period(0),
            digest: Digest::default(),
        }),
        voters: Vec::new(),
        votes: Digest::default(),
        position_weights: PositionWeights::default(),
        ..body.with_entries(Vec::new())
    };
    UnverifiedLean::new(zeroed, Digest::default(), Vec::new())
}

/// Refuses a header that its own text would not give back, such as one with a time between two seconds. Signatures
/// cover the text, so they would pass for fields that the authorities never signed.
pub(crate) fn check_spelling(
    header: &LeanBody,
    signatures: &[Endorsement],
) -> Result<(), DecodeError> {
    let written = UnverifiedLean::new(header.clone(), Digest::default(), signatures.to_vec());
    match UnverifiedLean::parse(written.text()) {
        Ok(read) if **read.unverified_body() == *header => Ok(()),
        _ => Err(DecodeError::Invalid("header")),
    }
}

/// The header's models: one for all its numbers, and one for all its choices.
pub(crate) struct Header<'a, C> {
    pub(crate) coder: &'a mut C,
    choice: Bit,
    number: Number,
}

impl<'a, C: Coder> Header<'a, C> {
    pub(crate) fn new(coder: &'a mut C) -> Self {
        Self {
            coder,
            choice: Bit::NEW,
            number: Number::NEW,
        }
    }

    pub(crate) fn choice(&mut self, value: bool) -> bool {
        self.choice.code(self.coder, value)
    }

    pub(crate) fn near(&mut self, guess: u64, value: u64) -> u64 {
        self.number.code_near(self.coder, guess, value)
    }

    pub(crate) fn bytes(&mut self, bytes: &[u8]) -> Result<Vec<u8>, DecodeError> {
        self.number.code_bytes(self.coder, bytes)
    }

    /// Codes each line as a later one of `old` than the last that was used, or else whole.
    pub(crate) fn lines(
        &mut self,
        mut old: &[&[u8]],
        new: &[&[u8]],
    ) -> Result<Vec<Vec<u8>>, DecodeError> {
        let count = self.near(old.len() as u64, new.len() as u64);
        if count > MAX_OTHER_LINES as u64 {
            return Err(DecodeError::Invalid("number of header lines"));
        }
        let line = |index: usize| {
            let wanted = new
                .get(index)
                .copied()
                .filter(|_| C::ENCODING)
                .unwrap_or_default();
            let found = old.iter().position(|line| *line == wanted);
            if self.choice(found != Some(0)) {
                if !self.choice(found.is_some()) {
                    return self.bytes(wanted);
                }
                let skip = self.number.code(self.coder, found.unwrap_or(0) as u64);
                old = old.get(skip as usize..).unwrap_or_default();
            }
            let line = old
                .split_off_first()
                .ok_or(DecodeError::Invalid("reference to a header line"))?;
            Ok(line.to_vec())
        };
        (0..count as usize).map(line).collect()
    }

    /// Codes `valid-after`, `valid-until` and `height`.
    pub(crate) fn times<E>(
        &mut self,
        old: &Body<E>,
        period: Period,
        new: &Body<E>,
    ) -> (Timestamp, Timestamp, Height) {
        let periods = period.0.wrapping_sub(old.period.0);
        let length = old.valid_until.0.wrapping_sub(old.valid_after.0);
        let expected = old.valid_after.0.wrapping_add(periods.wrapping_mul(length));
        let valid_after = self.near(expected, new.valid_after.0);
        let valid_until = self.near(valid_after.wrapping_add(length), new.valid_until.0);
        let height = Height(self.near(old.height.0.wrapping_add(periods), new.height.0));
        (Timestamp(valid_after), Timestamp(valid_until), height)
    }

    pub(crate) fn parent(
        &mut self,
        period: Period,
        parent: Option<DocumentId>,
    ) -> Option<DocumentId> {
        if !self.choice(parent.is_some()) {
            return None;
        }
        let (parent_period, digest) =
            parent.map_or_else(Default::default, |parent| (parent.period, parent.digest));
        let period = Period(self.near(period.0.wrapping_sub(1), parent_period.0));
        Some(DocumentId {
            period,
            digest: Digest(self.coder.raw(&digest.0)),
        })
    }

    pub(crate) fn position_weights(
        &mut self,
        old: PositionWeights,
        new: PositionWeights,
    ) -> PositionWeights {
        let mut share = |old: u16, new: u16| self.near(old.into(), new.into()) as u16;
        PositionWeights {
            guard_as_guard: share(old.guard_as_guard, new.guard_as_guard),
            exit_as_exit: share(old.exit_as_exit, new.exit_as_exit),
            both_as_guard: share(old.both_as_guard, new.both_as_guard),
            both_as_exit: share(old.both_as_exit, new.both_as_exit),
        }
    }

    fn voters(&mut self, old: &[Seat], new: &[Seat]) -> Result<Vec<Seat>, DecodeError> {
        if !self.choice(old != new) {
            return Ok(old.to_vec());
        }
        let count = self.near(old.len() as u64, new.len() as u64);
        if count > Committee::MAX_MEMBERS as u64 {
            return Err(DecodeError::Invalid("number of voters"));
        }
        let mut next = 0;
        let seat = |index: usize| {
            let seat = self.near(next, new.get(index).map_or(0, |seat| seat.0.into())) as u8;
            next = u64::from(seat) + 1;
            Seat(seat)
        };
        Ok((0..count as usize).map(seat).collect())
    }
}
