//! Giving pages back as they are freed.

mod support;

use std::hint::black_box;

use support::resident_kib;

#[test]
fn freed_memory_is_no_longer_resident() {
    lanternway_allocator::return_freed_memory_at_once();
    let blocks: Vec<_> = (0..64).map(|_| black_box(vec![1_u8; 1 << 20])).collect();
    let before = resident_kib();
    drop(blocks);
    assert!(before - resident_kib() > 60 << 10);
}
