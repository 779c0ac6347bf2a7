//! Everything in the Lanternway directory that is signed, and the checks on it.
//!
//! A [`Network`] names the authorities. [`Trust`] starts from it, turns an
//! [`UnverifiedDocument`] into a [`Document`], and follows hand-overs and revocations.
//! A client needs no annex, so it holds a [`LeanDocument`].
//! A relay uploads a [`SignedDescriptor`] and gets a [`Receipt`].

#![warn(missing_docs)]

mod address;
pub mod admission;
mod advice;
mod annex;
pub mod binary;
mod certificate;
mod committee;
mod counts;
mod descriptor;
mod document;
mod entries;
mod entry;
mod extension;
mod extras;
mod fallback;
mod field;
mod flags;
mod form;
mod header;
mod introduction;
mod key_proofs;
mod keys;
mod lean;
pub mod limits;
mod log;
mod merge_order;
mod merkle;
mod mirror_url;
mod network;
pub mod parts;
mod pass;
mod past_voidings;
#[cfg(feature = "patterns")]
pub mod patterns;
mod random;
mod rank;
mod receipt;
mod relay_certificate;
pub mod revision;
mod revocation;
mod sanction;
mod sealing;
mod search;
mod servers;
mod signed;
mod span;
mod testimony;
#[cfg(feature = "testing")]
pub mod testing;
mod text;
mod time;
mod told_time;
mod trust;
mod vacancy;
mod voiding;
pub mod work;

pub use advice::{Advice, is_release};
pub use annex::AnnexEntry;
pub use certificate::{Endorsement, KeyCertificate, KeyRecord, Revocation, Signer};
pub use committee::{
    ApprovalError, Committee, CommitteeError, Handover, HandoverError, Member, NextHandover, Seat,
};
pub use counts::{Epoch, Height, MAX_BATCH_LEAD};
pub use descriptor::{Descriptor, DescriptorError, SignedDescriptor};
pub use document::{Body, DocumentId, Format, Position, PositionWeights};
pub use entries::Entries;
pub use entry::{Allowance, Entry, Listed, Profile, Role, Standing};
pub use extension::{Extension, UnknownLine};
pub use extras::{Capabilities, Extras};
pub use fallback::{Fallback, FallbackKeys, FallbackUrl, Fallbacks};
pub use field::{Contact, ExitPolicy, FieldError, Nickname, Word};
pub use flags::Flags;
pub use form::Form;
pub use header::{Log, Random, RequiredVersion};
pub use introduction::Introduction;
pub use key_proofs::{KEY_PROOFS_RELEASE, KeyProofsHindrance};
pub use keys::{
    Digest, Fingerprint, Hash256, PublicKey, Purpose, SecretKey, Signature, Statement,
    verify_each_by_zip_215,
};
pub use lean::{EntryView, LeanBody, LeanEntry, LeanFields};
pub use limits::{MAX_DESCRIPTOR_BYTES, MAX_DOCUMENT_BYTES, MAX_ENTRIES};
pub use log::LogError;
pub use merge_order::{MergeOrder, MergePlan, OrderError};
pub use mirror_url::MirrorUrl;
pub use network::{Network, NetworkError, NetworkFile, VoidPeriods};
pub use pass::Pass;
pub use rank::{Rank, RankedHandover};
pub use receipt::{BatchHeader, MAX_BATCH_DESCRIPTORS, Receipt, ReceiptError, Stamp};
pub use relay_certificate::{RelayCertificate, RelayCertificateError};
pub use revocation::Revoked;
pub use sanction::{Hit, Sanctioned, Selectors};
pub use sealing::Sealing;
pub use signed::{
    AnyDocument, Document, LeanDocument, UnverifiedDocument, UnverifiedLean, Verified,
};
pub use span::Span;
pub use testimony::Testimony;
pub use text::ParseError;
pub use time::{AgeError, Period, STALE_PERIODS, Schedule, Timestamp, rfc3339};
pub use told_time::{AuthoritiesTime, Times, ToldTime};
pub use trust::{EndorsementError, Trust, VerifyError};
pub use vacancy::TooManyVacancies;
pub use voiding::Voidings;
