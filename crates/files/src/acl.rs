//! Linux's access control lists, in the form of `linux/posix_acl_xattr.h`.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd as _;
use std::os::unix::fs::MetadataExt as _;
use std::path::Path;

const ATTRIBUTE: &CStr = c"system.posix_acl_access";
const MAX_ATTRIBUTE_BYTES: usize = 1 << 16;
const VERSION: [u8; 4] = 2u32.to_le_bytes();

// The kinds of entry, in the order in which a list must have them.
const OWNER: u16 = 0x01;
const USER: u16 = 0x02;
const OWN_GROUP: u16 = 0x04;
const GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHERS: u16 = 0x20;

const READ: u16 = 4;
const WRITE: u16 = 2;

/// Rights by kind and id. Only the ids of `USER` and `GROUP` mean anything.
type Acl = BTreeMap<(u16, u32), u16>;

/// Lets exactly those read `file` who may write `folder`. A mode can name only one user and one group.
pub(crate) fn let_writers_read(file: &File, folder: &Path) -> io::Result<()> {
    let folder = File::open(folder)?;
    let (of_file, of_folder) = (file.metadata()?, folder.metadata()?);
    let mut acl = Acl::from([
        ((OWNER, 0), READ | WRITE),
        ((OWN_GROUP, 0), 0),
        ((OTHERS, 0), 0),
    ]);
    for (who, rights) in read(&folder)? {
        let who = match who.0 {
            OWNER => (USER, of_folder.uid()),
            OWN_GROUP => (GROUP, of_folder.gid()),
            USER | GROUP => who,
            _ => continue,
        };
        let rights = if rights & WRITE == 0 { 0 } else { READ };
        if who == (GROUP, of_file.gid()) {
            *acl.entry((OWN_GROUP, 0)).or_default() |= rights;
        } else if who != (USER, of_file.uid()) {
            *acl.entry(who).or_default() |= rights;
            acl.insert((MASK, 0), READ);
        }
    }
    write(file, &acl)
}

#[expect(unsafe_code)]
fn read(file: &File) -> io::Result<Acl> {
    let mut bytes = vec![0u8; MAX_ATTRIBUTE_BYTES];
    let (into, room) = (bytes.as_mut_ptr().cast(), bytes.len());
    // SAFETY: the name ends in a zero byte, and at most `room` bytes are written.
    let length = unsafe { libc::fgetxattr(file.as_raw_fd(), ATTRIBUTE.as_ptr(), into, room) };
    let Ok(length) = usize::try_from(length) else {
        let error = io::Error::last_os_error();
        if error.raw_os_error() != Some(libc::ENODATA) {
            return Err(error);
        }
        // A list that the mode can express isn't stored.
        let mode = file.metadata()?.mode() as u16;
        return Ok([((OWNER, 0), mode >> 6 & 7), ((OWN_GROUP, 0), mode >> 3 & 7)].into());
    };
    let entries = bytes.get(VERSION.len()..length).unwrap_or_default();
    let entries = (entries.as_chunks().0.iter()).map(|it| u64::from_le_bytes(*it));
    Ok((entries.map(|it| ((it as u16, (it >> 32) as u32), (it >> 16) as u16))).collect())
}

#[expect(unsafe_code)]
fn write(file: &File, acl: &Acl) -> io::Result<()> {
    let mut bytes = VERSION.to_vec();
    for ((kind, id), rights) in acl {
        bytes.extend(kind.to_le_bytes());
        bytes.extend(rights.to_le_bytes());
        bytes.extend(id.to_le_bytes());
    }
    let (from, length) = (bytes.as_ptr().cast(), bytes.len());
    // SAFETY: the name ends in a zero byte, and only `length` bytes are read.
    match unsafe { libc::fsetxattr(file.as_raw_fd(), ATTRIBUTE.as_ptr(), from, length, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
