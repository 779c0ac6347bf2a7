//! Taking a list that was carried in by hand.

use lanternway_format::{
    AgeError, DocumentId, LeanDocument, ParseError, Period, Trust, UnverifiedLean, VerifyError,
};

use crate::{Client, FileError};

/// What came of [`Client::import`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Imported {
    /// The period of the list that was given.
    pub period: Period,
    /// Whether it was taken. If not, the client had it or a later one, and nothing has changed.
    pub is_new: bool,
}

/// Why a list wasn't imported. What the client held stays as it was.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ImportError {
    /// The text is not a list.
    #[error(transparent)]
    Parse(#[from] ParseError),
    /// It isn't this network's, or isn't properly signed.
    #[error(transparent)]
    Verify(#[from] VerifyError),
    /// It is a map, and this client or this network needs whole lists.
    #[error("it is only a map, and the whole list is needed")]
    OnlyMap,
    /// It is so far ahead that it would shut out the lists in use.
    #[error("{0}; if it is in use elsewhere, set this machine's clock")]
    Early(AgeError),
    /// It is so old that whoever found its signers' keys could have made up its hand-over.
    #[error("it has expired, and so have the keys that vouch for its hand-over; get a newer list")]
    Doubted,
    /// The client holds another list of that period, which it [keeps as evidence](Client::splits), or that one's child.
    #[error(
        "two lists were signed for period {0}, and this client follows the other; keep this file as evidence"
    )]
    Split(Period),
    /// The list is held, but only in memory.
    #[error("it couldn't be stored: {0}")]
    Unsaved(#[from] FileError),
}

impl Client {
    /// Verifies and holds a list's text, as `fetch --out` writes it. It connects to nothing.
    ///
    /// An expired list is taken too, though never used for paths: it names caches, and is a base for deltas.
    pub async fn import(&self, text: &[u8]) -> Result<Imported, ImportError> {
        let document = UnverifiedLean::parse_held(&as_signed(text))?;
        let id = DocumentId {
            period: document.unverified_body().period,
            digest: document.digest(),
        };
        let is_parent = self.held().lists.missing_parent() == Some(id);
        // The next list vouches for its parent, whatever it has since said of that one's signers.
        let trust = match is_parent {
            true => Trust::new(self.network().clone()),
            false => self.trust(),
        };
        let document = trust.verify(document)?;
        let (period, now) = (document.period(), self.now());
        if document.map().is_some() && !document.body().proves_keys() {
            return Err(ImportError::OnlyMap);
        }
        let newest = self.held().lists.newest_period();
        if Some(period)
            <= newest
                .filter(|_| !is_parent)
                .max(self.0.settings.holding.passed())
        {
            let is_twin = !trust.doubts(&document, now) && self.held().compare(id);
            // The list may be held from a call that failed to store it.
            self.store_import().await?;
            if is_twin {
                return Err(ImportError::Split(period));
            }
            return Ok(Imported {
                period,
                is_new: false,
            });
        }
        let present = self.schedule().period_at(now);
        if self.judge().is_far_ahead(period, present) {
            self.schedule()
                .check_usable(period, now)
                .map_err(ImportError::Early)?;
        }
        if !is_parent && trust.doubts(&document, now) {
            return Err(ImportError::Doubted);
        }
        let document = self.0.settings.holding.keep(document);
        self.adopt(document.ok_or(ImportError::OnlyMap)?);
        self.held().name_newest();
        self.store_import().await?;
        self.0.new_sources.notify_one();
        Ok(Imported {
            period,
            is_new: true,
        })
    }

    /// Holds a whole list of a period that only the newest list calls void, if a quorum of authorities use one of it.
    ///
    /// The voiding was then undone. Such a quorum could as well sign the newest list's child, which is taken anyway.
    /// It asks them directly, so it is only for a relay's agent, which has nothing to hide from them.
    #[doc(hidden)]
    pub async fn take_if_voiding_is_undone(&self, list: &LeanDocument) {
        let is_confirmed = self.driven(self.is_used_by_a_quorum(list.period())).await;
        let (mut trust, lists) = (
            Trust::of_server(self.network().clone()),
            self.held().lists.clone(),
        );
        (lists.current.iter().chain(&lists.next)).for_each(|held| trust.learn(held));
        if is_confirmed
            && lists.newest_period() < Some(list.period())
            && let Ok(list) = trust.verify((**list).clone())
        {
            self.hold(list);
            self.held().name_newest();
            // The next save reports any failure.
            let _ = self.store_import().await;
            self.0.new_sources.notify_one();
        }
    }

    async fn store_import(&self) -> Result<(), FileError> {
        let saved = self.driven(self.save()).await;
        self.tell_of_splits();
        saved
    }
}

/// Undoes what an editor or a mail program does to the ends of a text and of its lines.
fn as_signed(text: &[u8]) -> Vec<u8> {
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    let lines = text.trim_ascii().split(|byte| *byte == b'\n');
    let ended = lines.flat_map(|line| [line.trim_ascii_end(), b"\n"]);
    Vec::from_iter(ended).concat()
}
