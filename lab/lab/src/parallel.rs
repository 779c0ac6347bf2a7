//! Runs independent jobs on a few threads.

use std::num::NonZeroUsize;
use std::sync::Mutex;

/// What `work` makes of each item, in the items' order.
pub fn map<T: Send, U: Send>(
    items: Vec<T>,
    threads: NonZeroUsize,
    work: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    let count = threads.get().min(items.len());
    let left = Mutex::new(items.into_iter().enumerate());
    let worker = || {
        let next = || left.lock().expect("no holder panics").next();
        Vec::from_iter(std::iter::from_fn(next).map(|(place, item)| (place, work(item))))
    };
    let mut done: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..count).map(|_| scope.spawn(worker)).collect();
        let done = workers
            .into_iter()
            .flat_map(|worker| worker.join().expect("no job panics"));
        done.collect()
    });
    done.sort_by_key(|(place, _)| *place);
    done.into_iter().map(|(_, result)| result).collect()
}
