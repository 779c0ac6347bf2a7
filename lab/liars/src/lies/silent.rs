//! Listens, keeps its links open, and says nothing.

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct Silent;

impl Behaviour for Silent {
    fn send(&mut self, _: &mut Cabal, _: Letter) -> Option<Letter> {
        None
    }
}
