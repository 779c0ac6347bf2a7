//! Giving pages back when a large block is freed.

mod support;

use std::hint::black_box;

use support::resident_kib;

fn page_faults() -> usize {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    let mut fields = stat.rsplit_once(") ").unwrap().1.split(' ');
    fields.nth(7).unwrap().parse().unwrap()
}

#[test]
fn requests_reuse_their_pages_and_a_dropped_list_is_no_longer_resident() {
    const REQUESTS: usize = 10_000;
    lanternway_allocator::return_freed_memory_after_bulk_work();
    let before = page_faults();
    for _ in 0..REQUESTS {
        drop(black_box([(); 32].map(|()| vec![1_u8; 8192])));
    }
    // If their pages went back at once, each would have about fifty.
    assert!(page_faults() - before < REQUESTS);

    let entries: Vec<_> = (0..65_536).map(|_| black_box(vec![1_u8; 1024])).collect();
    let before = resident_kib();
    drop(entries);
    assert!(before.saturating_sub(resident_kib()) > 60 << 10);
}
