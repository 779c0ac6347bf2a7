//! Slows the syncs of the program that links it.
//!
//! Its `fsync` and `fdatasync` take the place of the C library's. So every sync is slow, those of the database
//! included, and the product needs no switch.

use std::{
    ffi::{c_int, c_long},
    fs,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
    time::Duration,
};

static DISK: Mutex<Option<Disk>> = Mutex::new(None);

struct Disk {
    sync_time: Duration,
    spared: PathBuf,
}

/// From now on each sync takes this much longer, except under the `spared` folder, which stands for memory.
pub fn slow_down(sync_time: Duration, spared: &Path) {
    let spared = spared.into();
    *disk() = (!sync_time.is_zero()).then_some(Disk { sync_time, spared });
}

// SAFETY: it has the signature and the effect of the C library's function.
#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    sync(libc::SYS_fsync, file)
}

// SAFETY: as for `fsync`.
#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    sync(libc::SYS_fdatasync, file)
}

fn sync(call: c_long, file: c_int) -> c_int {
    let wait = disk().as_ref().map(|disk| disk.wait_for(file));
    std::thread::sleep(wait.unwrap_or_default());
    // SAFETY: both calls take only a number, and touch no memory.
    unsafe { libc::syscall(call, file) as c_int }
}

impl Disk {
    fn wait_for(&self, file: c_int) -> Duration {
        match fs::read_link(format!("/proc/self/fd/{file}")) {
            Ok(path) if path.starts_with(&self.spared) => Duration::ZERO,
            _ => self.sync_time,
        }
    }
}

fn disk() -> MutexGuard<'static, Option<Disk>> {
    DISK.lock().expect("no holder panics")
}
