//! What the kernel tells of this boot, and of when a file was made and changed.

use std::{
    fs::{self, Metadata},
    os::unix::fs::MetadataExt as _,
    time::{Duration, UNIX_EPOCH},
};

const BOOT_ID_FILE: &str = "/proc/sys/kernel/random/boot_id";

/// What tells this boot of the machine from every other; empty if the system doesn't say.
pub fn boot_id() -> String {
    #[cfg(test)]
    if let Some(time) = pretended::BOOT.get() {
        return format!("{time:?}");
    }
    fs::read_to_string(BOOT_ID_FILE).unwrap_or_default()
}

/// A time, since 1970, by which the boot with that id had begun.
pub fn booted() -> Option<Duration> {
    #[cfg(test)]
    if let Some(time) = pretended::BOOT.get() {
        return Some(time);
    }
    // A container may get an id of its own at each start, in a file that is mounted over the kernel's.
    if rustix::fs::statfs(BOOT_ID_FILE).ok()?.f_type != rustix::fs::PROC_SUPER_MAGIC {
        return Some(changed(&fs::metadata(BOOT_ID_FILE).ok()?));
    }
    let lines = fs::read_to_string("/proc/stat").ok()?;
    let whole_s = lines.lines().find_map(|it| it.strip_prefix("btime "))?;
    Some(Duration::from_secs(whole_s.parse::<u64>().ok()? + 1))
}

/// When the file was made, since 1970, if its file system tells. No copy can choose that.
pub fn birth(file: &Metadata) -> Option<Duration> {
    #[cfg(test)]
    if pretended::HIDES_BIRTHS.get() {
        return None;
    }
    file.created().ok()?.duration_since(UNIX_EPOCH).ok()
}

/// When it was last written, unless a tool has set that time since.
pub fn modified(file: &Metadata) -> Duration {
    since_1970(file.mtime(), file.mtime_nsec())
}

/// When its content, name, owner, mode or times last changed. No copy can choose that either.
pub fn changed(file: &Metadata) -> Duration {
    since_1970(file.ctime(), file.ctime_nsec())
}

fn since_1970(seconds: i64, nanoseconds: i64) -> Duration {
    Duration::new(seconds.max(0) as u64, nanoseconds as u32)
}

/// The machine on which a test's thread takes itself to be.
#[cfg(test)]
pub mod pretended {
    use std::{cell::Cell, time::Duration};

    thread_local! {
        pub static BOOT: Cell<Option<Duration>> = const { Cell::new(None) };
        pub static HIDES_BIRTHS: Cell<bool> = const { Cell::new(false) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_boot_began_between_the_kernels_start_and_now() {
        let since_start = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
        let now = UNIX_EPOCH.elapsed().unwrap();
        let start = now - Duration::try_from(since_start).unwrap();
        let second = Duration::from_secs(1);
        assert!((start - second..now + second).contains(&booted().unwrap()));
    }
}
