//! One connection of a link: its requests for ranges, and what their replies come to.

use std::collections::VecDeque;
use std::ops::Range;
use std::pin::Pin;
use std::time::Duration;

use bytes::Bytes;
use http::StatusCode;
use http::header::RANGE;
use http::response::Parts;
use lanternway_format::{Form, Period};
use lanternway_net::http::{self as client, Pipeline};
use lanternway_net::seal::{AnswerKind, ReplyReader, SealError};
use lanternway_net::time::Instant;
use lanternway_net::wire;

use super::wanted::Wanted;
use super::{FIRST_WINDOW_BYTES, Pulse, Route, Step};
use crate::driver::{narrow, portal};
use crate::machine::{Answer, Subject, Verdict};
use crate::{Offence, driver::carrier};

/// A connection that is being made.
pub(super) type Opening<'a> = Pin<Box<dyn Future<Output = Result<Flow, Offence>> + Send + 'a>>;

pub(in crate::driver) struct Flow {
    pipeline: Pipeline,
    asked: VecDeque<Asked>,
    /// Whether the server may have closed it in good faith, as it has stood idle or had a reply.
    pub(super) is_used: bool,
    /// Its round trip is the longer of the handshake and the wait for the first head.
    pub(super) pulse: Pulse,
    ignores_ranges: bool,
    /// Whether a reply's body was left unread, so that no other can follow.
    pub(super) is_spent: bool,
}

struct Asked {
    /// The bytes that have yet to come.
    left: Range<u64>,
    /// Where the request ends. A server that ignores ranges sends more.
    end: u64,
    /// For a delta.
    reader: Option<ReplyReader>,
    stage: Stage,
    /// Whether it was made as to a file server, so that no other path is left to try.
    is_last_path: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Head,
    /// The sealed answer is next.
    Answer,
    Promised,
    Flowing,
}

impl Flow {
    pub(super) fn open(route: Route<'_>) -> Opening<'_> {
        Box::pin(async move {
            let began = Instant::now();
            let stream = carrier::connect(&route).await?;
            let pipeline = Pipeline::new(stream, &route.server.endpoint);
            Ok(Self::new(pipeline, began.elapsed()))
        })
    }

    /// Goes on with a reply whose answer `reader` has read, in this many bytes.
    pub fn after_question(
        pipeline: Pipeline,
        reader: ReplyReader,
        wire_bytes: usize,
        round_trip: Duration,
    ) -> Self {
        let mut flow = Self::new(pipeline, round_trip);
        let answer = reader.answer().expect("it has been read");
        if let AnswerKind::Blocks(blocks) = &answer.kind {
            (flow.pulse).handle_promise(Duration::from_millis(blocks.wait_ms.into()));
        }
        let end = answer.body_bytes() as u64;
        flow.pulse.brought_bytes = wire_bytes as u64;
        flow.pulse.owed_from = Some(Instant::now());
        flow.asked.push_back(Asked {
            left: 0..end,
            end,
            reader: Some(reader),
            stage: if end == 0 {
                Stage::Flowing
            } else {
                Stage::Promised
            },
            is_last_path: true,
        });
        flow
    }

    fn new(pipeline: Pipeline, round_trip: Duration) -> Self {
        Self {
            pipeline,
            asked: VecDeque::new(),
            is_used: false,
            pulse: Pulse::new(round_trip),
            ignores_ranges: false,
            is_spent: false,
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.asked.is_empty()
    }

    pub(super) fn is_in_mid_reply(&self) -> bool {
        (self.asked.front()).is_some_and(|it| it.stage != Stage::Head)
    }

    /// A request goes behind another only once that one's body flows. A server doesn't notice a hang-up while it has
    /// a request unread, and would keep the place in its line. Meanwhile adjacent wants grow into one request.
    pub(super) fn takes_request(&self) -> bool {
        let is_kept = self.pipeline.is_kept() && !self.ignores_ranges;
        match self.asked.front() {
            Some(first) => is_kept && first.stage == Stage::Flowing,
            None => is_kept || self.pulse.brought_bytes == 0,
        }
    }

    pub(super) fn asked(&self) -> impl Iterator<Item = &Range<u64>> {
        self.asked.iter().map(|it| &it.left)
    }

    /// Whether reading on costs less than a new connection.
    pub(super) fn is_worth_keeping(&self, wanted: &Wanted) -> bool {
        // It would send all that again. The machine closes the link once it has no use for it.
        if self.ignores_ranges {
            return !self.is_idle();
        }
        let mut needless_bytes = 0;
        for left in self.asked() {
            if let Some(first) = wanted.first_in(left) {
                return needless_bytes + first - left.start <= FIRST_WINDOW_BYTES;
            }
            needless_bytes += left.end - left.start;
        }
        match self.asked.front() {
            Some(first) => first.stage == Stage::Flowing && needless_bytes <= FIRST_WINDOW_BYTES,
            None => self.takes_request(),
        }
    }

    pub(super) fn ask(
        &mut self,
        route: &Route<'_>,
        subject: Subject,
        range: Range<u64>,
    ) -> Result<(), Offence> {
        let (request, reader) = match subject {
            Subject::Snapshot { period, form } => {
                let mut get = client::get(&match route.is_file_server {
                    true => wire::snapshot_query(period),
                    false => wire::in_form(&wire::snapshot_path(period), form),
                });
                let value = format!("bytes={}-{}", range.start, range.end - 1);
                (get.headers_mut()).insert(RANGE, value.try_into().expect("plain ASCII"));
                (get, None)
            }
            Subject::Delta { held, period } => {
                let key = route.server.key.ok_or(SealError::WeakKey)?;
                let ask = (route.outbox.mailbox).ask_for_range(held, period, 0, range.clone());
                let question = route.transport.agree(&key)?.seal(&ask);
                let post = carrier::post(&question, true);
                (post, Some(question.reader()))
            }
        };
        self.pipeline.send(&request);
        self.pulse.owed_from.get_or_insert_with(Instant::now);
        self.asked.push_back(Asked {
            end: range.end,
            left: range,
            reader,
            stage: Stage::Head,
            is_last_path: route.is_file_server,
        });
        Ok(())
    }

    /// Waits for ever while it is idle. Cancelling this loses nothing.
    pub(super) async fn next(
        &mut self,
        route: &Route<'_>,
        subject: Subject,
    ) -> Result<Step, Offence> {
        loop {
            let step = match self.asked.front().map(|it| it.stage) {
                None => std::future::pending().await,
                Some(Stage::Head) => {
                    let head = self.pipeline.head().await?;
                    if let (0, Some(sent)) = (self.pulse.brought_bytes, self.pulse.owed_from) {
                        self.pulse.round_trip = self.pulse.round_trip.max(sent.elapsed());
                    }
                    self.handle_head(&head, subject)?
                }
                Some(_) => self.read_body(route, subject).await?,
            };
            if let Some(Step::UnknownPath | Step::Refusal(_)) = step {
                self.is_spent = true;
                self.asked.clear();
            }
            self.pulse.owed_from = (!self.is_idle()).then(Instant::now);
            if let Some(step) = step {
                if let Step::Promise(wait) = step {
                    self.pulse.handle_promise(wait);
                }
                return Ok(step);
            }
        }
    }

    fn handle_head(&mut self, head: &Parts, subject: Subject) -> Result<Option<Step>, Offence> {
        portal::check_head(head.status, &head.headers)?;
        let asked = self.asked.front_mut().expect("a reply was owed");
        let (period, form) = match (head.status, subject) {
            (StatusCode::SERVICE_UNAVAILABLE, _) => {
                return Ok(Some(Step::Refusal(Answer::Busy(Vec::new()))));
            }
            (_, Subject::Snapshot { period, form }) => (Period(period), form),
            (StatusCode::OK, _) => {
                asked.stage = Stage::Answer;
                return Ok(None);
            }
            (StatusCode::BAD_REQUEST, _) => return Err(SealError::Unreadable.into()),
            (status, _) => return Err(Offence::Status(status.as_u16())),
        };
        let told = wire::number(&head.headers, &wire::PERIOD).filter(|it| *it > 0);
        let (told, status) = (told.map(Period), head.status);
        match status {
            StatusCode::NO_CONTENT => return Ok(Some(Step::lack(told))),
            _ if status.is_success() && told.is_some_and(|it| it != period) => {
                return Ok(Some(Step::lack(told)));
            }
            StatusCode::PARTIAL_CONTENT => {
                let sent = wire::content_range(&head.headers).map(|(sent, _)| sent);
                if sent.as_ref() != Some(&asked.left) {
                    return Err(Offence::WrongRange);
                }
            }
            StatusCode::OK => (asked.left, self.ignores_ranges) = (0..u64::MAX, true),
            // It may keep no maps, and some stores of files answer 403 for a path that they lack.
            _ if status.is_client_error() && form == Form::Map => {
                return Ok(Some(Step::lack(None)));
            }
            StatusCode::NOT_FOUND if !asked.is_last_path => return Ok(Some(Step::UnknownPath)),
            _ => return Err(Offence::Status(status.as_u16())),
        }
        asked.stage = Stage::Promised;
        let wait_ms = wire::number(&head.headers, &wire::WAIT).unwrap_or(0);
        Ok(Some(Step::Promise(Duration::from_millis(wait_ms))))
    }

    async fn read_body(
        &mut self,
        route: &Route<'_>,
        subject: Subject,
    ) -> Result<Option<Step>, Offence> {
        let asked = self.asked.front_mut().expect("a reply is under way");
        // These came with the sealed answer, whose promise was told first.
        let mut bytes = (asked.reader.as_mut()).map_or_else(Bytes::new, ReplyReader::take_body);
        let mut wire_bytes = 0;
        if bytes.is_empty() {
            let Some(chunk) = self.pipeline.chunk().await? else {
                if asked.left.start < asked.end {
                    return Err(Offence::WrongRange);
                }
                self.asked.pop_front();
                self.is_used = true;
                return Ok(Some(Step::End));
            };
            if self.pulse.brought_bytes == 0 && (self.ignores_ranges || asked.reader.is_some()) {
                portal::check_start(&chunk)?;
            }
            wire_bytes = chunk.len();
            self.pulse.brought_bytes += wire_bytes as u64;
            (route.outbox.mailbox.line()).handle_arrival(self.pulse.brought_bytes);
            bytes = chunk;
            if let Some(reader) = &mut asked.reader {
                reader.push(&bytes)?;
                if asked.stage == Stage::Answer {
                    route.outbox.count_bytes(wire_bytes);
                    return asked.handle_answer(subject);
                }
                bytes = reader.take_body();
            }
        }
        let offset = asked.left.start;
        (asked.left.start, asked.stage) = (offset + bytes.len() as u64, Stage::Flowing);
        if asked.left.start > asked.left.end {
            return Err(Offence::WrongRange);
        }
        Ok(Some(Step::Bytes {
            offset,
            bytes,
            wire_bytes,
        }))
    }
}

impl Asked {
    fn handle_answer(&mut self, subject: Subject) -> Result<Option<Step>, Offence> {
        let Some(answer) = self.reader.as_ref().and_then(ReplyReader::answer) else {
            return Ok(None);
        };
        let range = match &answer.kind {
            AnswerKind::Blocks(blocks) => Some(blocks.range.clone()),
            _ => None,
        };
        let verdict = Answer::from(answer.kind.clone()).to_range_of(Some(subject.period()));
        Ok(Some(match verdict {
            Verdict::Busy => Step::Refusal(Answer::Busy(Vec::new())),
            Verdict::Lack(newest) => Step::lack(newest),
            Verdict::Bytes(_) if range != Some(narrow(self.left.clone())) => {
                return Err(Offence::WrongRange);
            }
            Verdict::Bytes(wait) => {
                self.stage = Stage::Promised;
                Step::Promise(wait)
            }
        }))
    }
}

impl Step {
    fn lack(newest: Option<Period>) -> Self {
        Self::Refusal(Answer::Unchanged(newest))
    }
}
