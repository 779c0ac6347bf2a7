//! Runs a [`Download`] over a [`Transport`], on tokio's clock and in the caller's task.

mod datagram;
mod plain;
mod portal;
mod stream;

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use lanternway_format::Period;
use lanternway_net::Transport;
use lanternway_net::seal::{self, AnswerKind};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::machine::{Action, Answer, Download, Event, Head, LinkId, Request};
use super::{Guards, Job, Offence, Policy, Receiver, Report};

/// Downloads until `receiver` holds the wanted period, or no source is left.
///
/// Every packet leaves through `transport`. Datagrams are sent only if it says that it carries them.
pub async fn run(
    job: Job<'_>,
    guards: &mut Guards,
    transport: &dyn Transport,
    receiver: &mut (impl Receiver + Send),
) -> Report {
    run_observed(job, guards, transport, receiver, |_| {}).await
}

/// As [`run`], but shows the download to `observe` after each step, for its
/// [`progress`](Download::progress).
pub async fn run_observed(
    job: Job<'_>,
    guards: &mut Guards,
    transport: &dyn Transport,
    receiver: &mut (impl Receiver + Send),
    mut observe: impl FnMut(&Download<'_>),
) -> Report {
    let policy = &Policy {
        datagrams: job.policy.datagrams && transport.carries_datagrams(),
        ..job.policy.clone()
    };
    let (start, mailbox) = (Instant::now(), Mailbox::default());
    let mut download = Download::new(Job { policy, ..job }, guards);
    let mut links = Vec::new();
    let mut timer = pin!(tokio::time::sleep_until(start));
    while let Some(timeout) = download.poll_timeout() {
        while let Some(action) = download.poll_action() {
            perform(action, &mut links, transport, policy, &mailbox);
        }
        timer.as_mut().reset(start + timeout);
        let news = poll_fn(|context| {
            links.retain_mut(|link: &mut Link<'_>| link.poll(context).is_pending());
            let news = mailbox.take();
            match news.is_empty() {
                true => timer.as_mut().poll(context).map(|()| news),
                false => Poll::Ready(news),
            }
        });
        for (id, news) in news.await {
            match news {
                News::Event(event) => download.handle_event(start.elapsed(), id, event, receiver),
                News::Time(time) => {
                    download.handle_server_time(id, time, std::time::Instant::now())
                }
            }
        }
        download.handle_timeout(start.elapsed());
        observe(&download);
    }
    drop(links);
    download.finish()
}

/// A connection or an exchange. Dropping it closes its socket.
struct Link<'a> {
    id: LinkId,
    work: Pin<Box<dyn Future<Output = ()> + Send + 'a>>,
    request: Option<oneshot::Sender<Request>>,
    bell: Arc<Bell>,
}

impl Link<'_> {
    fn poll(&mut self, context: &Context<'_>) -> Poll<()> {
        self.bell.listen(context.waker());
        if !self.bell.has_rung.swap(false, Ordering::AcqRel) {
            return Poll::Pending;
        }
        self.work
            .as_mut()
            .poll(&mut Context::from_waker(&self.bell.clone().into()))
    }
}

/// Wakes the download's task and notes which link did, so that a packet doesn't poll all the others.
struct Bell {
    has_rung: AtomicBool,
    task: Mutex<Waker>,
}

impl Bell {
    fn listen(&self, task: &Waker) {
        self.task
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .clone_from(task);
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, Ordering::Release);
        self.task
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .wake_by_ref();
    }
}

fn perform<'a>(
    action: Action,
    links: &mut Vec<Link<'a>>,
    transport: &'a dyn Transport,
    policy: &'a Policy,
    mailbox: &'a Mailbox,
) {
    match action {
        Action::Datagram {
            id,
            server,
            held,
            expected_bytes,
        } => {
            let outbox = Outbox { id, mailbox };
            links.push(outbox.link(None, async move {
                datagram::exchange(transport, &server, held, expected_bytes, outbox).await
            }));
        }
        Action::Probe { id, server } => {
            let outbox = Outbox { id, mailbox };
            links.push(outbox.link(None, async move {
                datagram::probe(transport, &server, outbox).await
            }));
        }
        Action::Connect { id, server } => {
            let (outbox, (sender, request)) = (Outbox { id, mailbox }, oneshot::channel());
            links.push(outbox.link(Some(sender), async move {
                stream::exchange(transport, &server, policy, request, outbox).await
            }));
        }
        Action::Ask { id, request } => {
            let link = links.iter_mut().find(|link| link.id == id);
            // If the connection has failed, that is in the mailbox already.
            let _ = link
                .and_then(|link| link.request.take())
                .map(|sender| sender.send(request));
        }
        Action::Close(id) => links.retain(|link| link.id != id),
    }
}

enum News {
    Event(Event),
    Time(SystemTime),
}

/// What the links have to tell the download.
#[derive(Default)]
struct Mailbox(Mutex<Vec<(LinkId, News)>>);

impl Mailbox {
    fn take(&self) -> Vec<(LinkId, News)> {
        std::mem::take(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

/// One link's way to the mailbox.
#[derive(Clone, Copy)]
struct Outbox<'a> {
    id: LinkId,
    mailbox: &'a Mailbox,
}

impl<'a> Outbox<'a> {
    fn link(
        self,
        request: Option<oneshot::Sender<Request>>,
        work: impl Future<Output = Result<(), Offence>> + Send + 'a,
    ) -> Link<'a> {
        let work = Box::pin(async move {
            if let Err(offence) = work.await {
                self.tell(Event::Failed(offence));
            }
        });
        let bell = Arc::new(Bell {
            has_rung: true.into(),
            task: Mutex::new(Waker::noop().clone()),
        });
        Link {
            id: self.id,
            work,
            request,
            bell,
        }
    }

    fn tell(self, event: Event) {
        self.post(News::Event(event));
    }

    fn tell_sealed(self, answer: seal::Answer) {
        if let Some(time) = UNIX_EPOCH.checked_add(Duration::from_secs(answer.now_s)) {
            self.post(News::Time(time));
        }
        let head = |period, length: u32, wait_ms: u32| Head {
            period: Some(Period(period)),
            length: Some(length.into()),
            wait: Duration::from_millis(wait_ms.into()),
        };
        self.tell(Event::Answer(match answer.kind {
            AnswerKind::Unchanged { newest } => {
                Answer::Unchanged((newest > 0).then_some(Period(newest)))
            }
            AnswerKind::Body {
                period,
                length,
                wait_ms,
            } => Answer::Body(head(period, length, wait_ms)),
            AnswerKind::TooLarge {
                period,
                length,
                wait_ms,
            } => Answer::TooLarge(head(period, length, wait_ms)),
            AnswerKind::Outline(outline) => Answer::Outline(outline),
            AnswerKind::Busy { hints } => Answer::Busy(hints),
        }));
    }

    fn post(self, news: News) {
        let mut mailbox = self
            .mailbox
            .0
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        mailbox.push((self.id, news));
    }
}
