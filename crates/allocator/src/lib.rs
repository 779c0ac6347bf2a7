//! The allocator of every program that uses this crate, so that the lab's nodes need as much memory
//! as the product's.

#![warn(missing_docs)]

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_long;

use libmimalloc_sys::{mi_collect, mi_option_get, mi_option_set, mi_option_t};
use mimalloc::MiMalloc;

/// glibc's allocator keeps what each thread's busiest moment needed: a third more for an authority.
#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// mimalloc's `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: mi_option_t = 15;
/// A page that is freed for this long wasn't one request's, to be used again by the next.
const REUSE_MS: c_long = 100;
/// A short request frees no block of this size, and all work on a list does.
const BULK_BYTES: usize = 128 * 1024;

struct Allocator;

// SAFETY: Every block is mimalloc's, and each call is passed on unchanged.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: As above.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: As above.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: As above.
        let moved = unsafe { MiMalloc.realloc(block, layout, bytes) };
        note_freed(layout.size());
        moved
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: As above.
        unsafe { MiMalloc.dealloc(block, layout) };
        note_freed(layout.size());
    }
}

fn note_freed(bytes: usize) {
    // SAFETY: The option no longer changes once there are threads. Collecting touches only blocks that are free.
    unsafe {
        if bytes >= BULK_BYTES && mi_option_get(PURGE_DELAY) == REUSE_MS {
            mi_collect(true);
        }
    }
}

/// Gives pages back to the system as they are freed. Call it before any thread is started.
///
/// Otherwise a thread gives them back only when it next uses that part of its heap. An authority's
/// threads work in turn, once a period, so each would keep its own peak.
pub fn return_freed_memory_at_once() {
    // SAFETY: This stores one number, which no other thread is there to read.
    unsafe { mi_option_set(PURGE_DELAY, 0) }
}

/// The same for work on lists, while the pages that short requests free are kept for the next ones. Call it before any
/// thread is started.
///
/// Faulting those in again would be a third of what a request costs a cache. So pages are kept for a moment, and a
/// thread that frees a large block gives back all that it has kept. See `journal/speed/requests-faulted-their-pages-in.md`.
pub fn return_freed_memory_after_bulk_work() {
    // SAFETY: This stores one number, which no other thread is there to read.
    unsafe { mi_option_set(PURGE_DELAY, REUSE_MS) }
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
