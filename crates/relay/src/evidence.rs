//! The last receipt and its descriptor, which are two files that must change together.
//!
//! The new receipt waits in a third file until its descriptor is in place. So whenever the agent is killed,
//! one of the two receipts is for the descriptor.

use std::fs;
use std::path::Path;

use lanternway_files::config::{self, FileError};
use lanternway_format::{MAX_DESCRIPTOR_BYTES, Receipt, SignedDescriptor};

pub(crate) const DESCRIPTOR: &str = "descriptor";
const RECEIPT: &str = "receipt";
const NEW_RECEIPT: &str = "receipt.new";

/// The last acknowledged descriptor in a relay's folder, and its receipt. Neither is checked.
pub fn read_evidence(dir: &Path) -> Result<(SignedDescriptor, Receipt), FileError> {
    let descriptor = read_descriptor(dir)?;
    let receipt = match new_receipt_for(dir, &descriptor) {
        Some(receipt) => receipt,
        None => read_receipt(&dir.join(RECEIPT))?,
    };
    Ok((descriptor, receipt))
}

/// Replaces what [`read_evidence`] reads.
pub fn write(
    dir: &Path,
    descriptor: &SignedDescriptor,
    receipt: &Receipt,
) -> Result<(), FileError> {
    let (new, path) = (dir.join(NEW_RECEIPT), dir.join(RECEIPT));
    let finish = || fs::rename(&new, &path).map_err(|error| FileError::new(&path, error));
    // An earlier run may have been killed before its last step.
    if read_descriptor(dir).is_ok_and(|last| new_receipt_for(dir, &last).is_some()) {
        finish()?;
    }
    config::write_atomically(&new, &receipt.to_bytes())?;
    config::write_atomically(&dir.join(DESCRIPTOR), descriptor.bytes())?;
    finish()
}

fn new_receipt_for(dir: &Path, descriptor: &SignedDescriptor) -> Option<Receipt> {
    let receipt = read_receipt(&dir.join(NEW_RECEIPT)).ok()?;
    receipt.covers(descriptor.digest()).then_some(receipt)
}

pub(crate) fn read_descriptor(dir: &Path) -> Result<SignedDescriptor, FileError> {
    let path = dir.join(DESCRIPTOR);
    let bytes = config::read_bytes(&path, MAX_DESCRIPTOR_BYTES as u64)?;
    SignedDescriptor::parse(bytes.into()).map_err(|error| FileError::new(&path, error))
}

fn read_receipt(path: &Path) -> Result<Receipt, FileError> {
    let bytes = config::read_bytes(path, Receipt::MAX_BYTES as u64)?;
    Receipt::parse(&bytes).map_err(|error| FileError::new(path, error))
}
