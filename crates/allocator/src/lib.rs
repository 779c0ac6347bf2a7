//! The allocator of every program that uses this crate, so that the lab's nodes need as much memory
//! as the product's.

#![warn(missing_docs)]

use libmimalloc_sys::{mi_option_set, mi_option_t};

/// glibc's allocator keeps what each thread's busiest moment needed: a third more for an authority.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// mimalloc's `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: mi_option_t = 15;

/// Gives pages back to the system as they are freed. Call it before any thread is started.
///
/// Otherwise a thread gives them back only when it next uses that part of its heap. An authority's
/// threads work in turn, once a period, so each would keep its own peak.
pub fn return_freed_memory_at_once() {
    // SAFETY: This stores one number, which no other thread is there to read.
    unsafe { mi_option_set(PURGE_DELAY, 0) }
}

/// Keeps the heap in pages of 2 MiB where the kernel offers them, and gives none back. Call it before any thread is started.
///
/// It is for a simulation, which visits gigabytes at random. No server should do so, since it would hold far more memory.
#[cfg(target_os = "linux")]
pub fn use_huge_pages() {
    use std::ffi::{c_int, c_void};

    /// Only addresses are taken. A larger heap goes on in ordinary pages.
    const HEAP_BYTES: usize = 128 << 30;
    unsafe extern "C" {
        fn mi_reserve_os_memory(bytes: usize, commit: bool, allow_large: bool) -> c_int;
        fn mi_arena_area(number: c_int, bytes: *mut usize) -> *mut c_void;
    }
    // SAFETY: No other thread is there to read the option. mimalloc gives each arena's own range, or null after the
    // last, and the advice changes no byte of it. Whatever fails leaves the pages as they were.
    unsafe {
        mi_option_set(PURGE_DELAY, -1);
        libc::prctl(libc::PR_SET_THP_DISABLE, 0_usize, 0_usize, 0_usize, 0_usize);
        mi_reserve_os_memory(HEAP_BYTES, true, false);
        for number in 1.. {
            let mut bytes = 0;
            match mi_arena_area(number, &mut bytes) {
                start if start.is_null() => break,
                start => libc::madvise(start, bytes, libc::MADV_HUGEPAGE),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, hint::black_box};

    fn resident_kib() -> usize {
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let line = status.split_once("RssAnon:").unwrap().1;
        line.split_whitespace().next().unwrap().parse().unwrap()
    }

    #[test]
    fn freed_memory_is_no_longer_resident() {
        super::return_freed_memory_at_once();
        let blocks: Vec<_> = (0..64).map(|_| black_box(vec![1_u8; 1 << 20])).collect();
        let before = resident_kib();
        drop(blocks);
        assert!(before - resident_kib() > 60 << 10);
    }
}
