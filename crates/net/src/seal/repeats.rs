//! Questions that are sealed once and asked many times, which spares a load generator most of its work.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use lanternway_format::PublicKey;

use super::{ASK_BYTES, Agreement, KEY_BYTES, QUESTION_BYTES, SealError};

/// Each ask's question, and the secret for its reply.
type Sealed = HashMap<[u8; ASK_BYTES], ([u8; QUESTION_BYTES], [u8; KEY_BYTES])>;

/// What has been sealed to each server.
#[derive(Default)]
pub struct Repeats(Mutex<HashMap<PublicKey, Sealed>>);

impl Repeats {
    /// An agreement that gives the same question for the same ask. All who share it can read and
    /// forge each other's replies, and the path sees that they belong together.
    pub fn dangerously_agree(self: Arc<Self>, server: PublicKey) -> Result<Agreement, SealError> {
        if !self.by_server().contains_key(&server) {
            Agreement::new(&server)?;
        }
        Ok(Agreement(Box::new(move |ask| {
            let seal = || Agreement::new(&server).expect("the key has been tried").0(ask);
            *self
                .by_server()
                .entry(server)
                .or_default()
                .entry(*ask)
                .or_insert_with(seal)
        })))
    }

    fn by_server(&self) -> MutexGuard<'_, HashMap<PublicKey, Sealed>> {
        self.0.lock().expect("no holder panics")
    }
}
