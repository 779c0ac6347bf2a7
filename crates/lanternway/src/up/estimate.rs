//! How long the first uploads will take. Genesis is part of a network's identity, so it has to be
//! chosen before the first of them.

use std::hint::black_box;
use std::thread;
use std::time::{Duration, Instant};

use lanternway_format::SecretKey;

use super::USEFUL_CORES;

/// How long a busy machine may take from starting the authorities to any receipt at all.
const FIRST_RECEIPT: Duration = Duration::from_secs(2);
/// The processor time allowed for one relay's first upload. The most still gives 8,000 relays on
/// two cores a list within a minute.
const LEAST_PER_UPLOAD: Duration = Duration::from_millis(6);
const MOST_PER_UPLOAD: Duration = Duration::from_millis(11);
/// An upload costs the whole network about as much as making this many keys, with room to spare.
const KEYS_PER_UPLOAD: u32 = 400;
const TIMED_UPLOADS: u32 = 15;

/// The time to allow on this machine, as fast and as busy as it is now.
pub fn first_uploads(relays: usize) -> Duration {
    let cores = thread::available_parallelism()
        .map_or(1, usize::from)
        .min(USEFUL_CORES);
    let per_upload = time_upload(cores).clamp(LEAST_PER_UPLOAD, MOST_PER_UPLOAD);
    FIRST_RECEIPT + per_upload * (relays / cores) as u32
}

/// Uploads are mostly curve arithmetic, so that is timed, on as many cores as they will use.
fn time_upload(cores: usize) -> Duration {
    let start = Instant::now();
    thread::scope(|scope| {
        for _ in 0..cores {
            scope.spawn(|| {
                for _ in 0..TIMED_UPLOADS * KEYS_PER_UPLOAD {
                    black_box(SecretKey::from_seed(black_box([0; 32])));
                }
            });
        }
    });
    let per_upload = start.elapsed() / TIMED_UPLOADS;
    tracing::debug!(?per_upload, cores, "timed this machine");
    per_upload
}
