//! A mirror's files. A fuzzing build skips a recipe's digest.

#![no_main]

use futures_util::FutureExt as _;
use lanternway_codec::mirror::{Base, Folder, Head, Index, Publisher, Update, Want, update};
use lanternway_format::{Form, Period, Timestamp, binary};
use lanternway_fuzz::{DOCUMENTS, OPEN};

/// The replies in order. `None` is a missing file.
struct Replies {
    coming: std::vec::IntoIter<Option<Vec<u8>>>,
    body: Option<Vec<u8>>,
    requests: usize,
    time: Option<Timestamp>,
    is_copy: bool,
}

impl Folder for Replies {
    type Error = ();

    async fn open(&mut self, _path: &str, _: usize, _: Option<usize>) -> Result<Head, ()> {
        self.requests += 1;
        self.body = self.coming.next().ok_or(())?;
        let status = if self.body.is_some() { 200 } else { 404 };
        Ok(Head {
            status,
            time: self.time,
            is_copy: self.is_copy,
            is_page: false,
        })
    }

    async fn read(&mut self, into: &mut Vec<u8>) -> Result<bool, ()> {
        Ok(self.body.take().map(|body| into.extend(body)).is_some())
    }
}

fn run(input: &[u8]) {
    let Ok((period, is_copy, replies)) =
        binary::decode::<(Option<u8>, bool, Vec<Option<Vec<u8>>>)>(input)
    else {
        return;
    };
    for base in [None, Some(&DOCUMENTS[0].lean())] {
        let mut folder = Replies {
            coming: replies.clone().into_iter(),
            body: None,
            requests: 0,
            time: period.map(|it| OPEN.network.schedule().valid_after(Period(it.into()))),
            is_copy,
        };
        let want = Want {
            trust: &OPEN.trust(),
            base: base.map(|list| Base {
                list,
                floor: Period(0),
            }),
            form: Form::Map,
            wanted: Period(3),
            present: Period(3),
            given: None,
            nonce: 0,
        };
        let result = update(&mut folder, want)
            .now_or_never()
            .expect("nothing waits");
        // As `docs/formats/mirror.md` promises.
        assert!(folder.requests <= 72);
        if let Ok(Update::List { document, .. }) = result
            && document.map().is_none()
        {
            lanternway_fuzz::check_lean(&document);
        }
    }
}

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    let load = |period| DOCUMENTS.iter().find(|it| it.period() == period).cloned();
    let files = Publisher::default().files(&DOCUMENTS[2], &DOCUMENTS[0], load);
    let index = Index {
        network: OPEN.network.id(),
        periods: vec![Period(3)],
    };
    let (index, snapshot) = (index.to_text().into_bytes(), files[0].bytes.clone());
    let seed = move |recipe| {
        binary::encode(&(
            Some(3_u8),
            false,
            vec![None, Some(&index), Some(&recipe), Some(&snapshot)],
        ))
    };
    files.into_iter().map(move |file| seed(file.bytes))
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("mirror", seeds()), |input: &[u8]| run(input));
