//! A request by JavaScript's `fetch`, which is all that a web page has.

use std::io;

use bytes::Bytes;
use http::header::{CONTENT_ENCODING, CONTENT_LENGTH};
use http::{Request, Response, StatusCode};
use js_sys::{Array, Promise, Uint8Array};
use send_wrapper::SendWrapper;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::JsFuture;
use web_sys::{
    AbortController, Headers, ReadableStreamDefaultReader, ReadableStreamReadResult,
    ReferrerPolicy, RequestCache, RequestCredentials, RequestInit, RequestRedirect,
};

use super::{Body, HttpError, Reply};
use crate::{Connecting, Endpoint, Stream, Transport, wire};

#[wasm_bindgen]
extern "C" {
    fn fetch(url: &str, options: &RequestInit) -> Promise;
    /// The page's. Node has none.
    #[wasm_bindgen(thread_local_v2, js_name = origin)]
    static ORIGIN: Option<String>;
}

/// The transport of WebAssembly. The host connects when it is given a request, so the streams are only stand-ins.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fetch;

impl Transport for Fetch {
    fn connect<'a>(&'a self, _server: &'a Endpoint) -> Connecting<'a> {
        Box::pin(async { Ok(Box::new(tokio::io::SimplexStream::new_unsplit(1)) as _) })
    }

    /// A browser opens only six connections to a server for all of a site's tabs. If held requests took those, polls
    /// would wait behind them, and go on to the witnesses.
    fn connect_to_wait<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        match ORIGIN.with(Option::is_some) {
            true => Box::pin(async { Err(io::ErrorKind::Unsupported.into()) }),
            false => self.connect(server),
        }
    }
}

/// Like [`send`](super::send), with the stream that [`Fetch`] gave.
pub async fn send_on(
    _stream: Box<dyn Stream>,
    server: &Endpoint,
    request: Request<Bytes>,
) -> Result<Response<Body>, HttpError> {
    send_to(&format!("http://{server}"), request).await
}

/// Sends `request` to this scheme, host and port, and returns as soon as the reply's head has come.
pub async fn send_to(origin: &str, request: Request<Bytes>) -> Result<Response<Body>, HttpError> {
    start(origin, &request).await
}

/// The request leaves at once, whenever its reply is awaited.
fn start(origin: &str, request: &Request<Bytes>) -> Reply {
    let url = format!("{origin}{}", request.uri());
    let asked = ask(&url, request);
    // There is only one thread.
    Box::pin(SendWrapper::new(async move {
        let reply = async { read_head(asked?).await }.await;
        reply.map_err(|error| HttpError::Connect(unanswered(&url, &error)))
    }))
}

/// The requests of a [`Pipeline`](super::Pipeline). The host shares them out among its own connections.
pub(super) struct Turns(String);

impl Turns {
    pub fn new(_stream: Box<dyn Stream>, server: &Endpoint) -> Self {
        Self(format!("http://{server}"))
    }

    pub fn send(&self, request: &Request<Bytes>) -> Reply {
        start(&self.0, request)
    }

    pub fn end_turn(&self, _body: Body) {}
}

/// A browser keeps the cause from the page, so the likely ones are named.
fn unanswered(url: &str, error: &JsValue) -> io::Error {
    match ORIGIN.with(Clone::clone) {
        None => io::Error::other(cause_of(error)),
        Some(page) if page.starts_with("https:") && url.starts_with("http:") => io::Error::new(
            io::ErrorKind::NotConnected,
            "a page on https can reach only mirrors on https",
        ),
        Some(_) => io::Error::other(
            "it is down or blocked, has a false certificate, or doesn't allow this page (CORS); the browser's console says which",
        ),
    }
}

fn ask(url: &str, request: &Request<Bytes>) -> Result<(JsFuture, HangUp), JsValue> {
    let hang_up = HangUp(AbortController::new()?);
    let options = options_for(request)?;
    options.set_signal(Some(&hang_up.0.signal()));
    Ok((fetch(url, &options).into(), hang_up))
}

async fn read_head((reply, hang_up): (JsFuture, HangUp)) -> Result<Response<Body>, JsValue> {
    let reply: web_sys::Response = reply.await?.unchecked_into();
    let mut head = Response::builder().status(match reply.status() {
        // A page is told nothing of a redirection.
        0 => StatusCode::FOUND.as_u16(),
        status => status,
    });
    for header in reply.headers().entries() {
        let header: Array = header?.unchecked_into();
        let text = |index| header.get(index).as_string().unwrap_or_default();
        head = head.header(text(0), text(1));
    }
    let as_sent = (head.headers_ref()).filter(|it| !it.contains_key(CONTENT_ENCODING));
    let reading = Reading {
        remaining_bytes: as_sent.and_then(|it| wire::number(it, &CONTENT_LENGTH)),
        reader: reply.body().map(|it| it.get_reader().unchecked_into()),
        next: None,
        _hang_up: hang_up,
    };
    let body = Body(Source(SendWrapper::new(reading)));
    Ok(head.body(body).map_err(JsError::from)?)
}

fn options_for(request: &Request<Bytes>) -> Result<RequestInit, JsValue> {
    let (options, headers) = (RequestInit::new(), Headers::new()?);
    for (name, value) in request.headers() {
        headers.append(name.as_str(), value.to_str().map_err(JsError::from)?)?;
    }
    // In place of the user's own.
    headers.set("accept-language", "*")?;
    options.set_headers(&headers);
    options.set_method(request.method().as_str());
    if !request.body().is_empty() {
        options.set_body(&Uint8Array::from(&request.body()[..]));
    }
    // A cookie, or the tag of a stored reply, would let a server know the client again at another address.
    options.set_credentials(RequestCredentials::Omit);
    options.set_cache(RequestCache::NoStore);
    options.set_referrer_policy(ReferrerPolicy::NoReferrer);
    // Otherwise a cache could show the client to any server.
    options.set_redirect(RequestRedirect::Manual);
    Ok(options)
}

pub(super) struct Source(SendWrapper<Reading>);

struct Reading {
    remaining_bytes: Option<u64>,
    reader: Option<ReadableStreamDefaultReader>,
    /// The read under way, which outlasts a caller that is cancelled.
    next: Option<JsFuture>,
    _hang_up: HangUp,
}

impl Source {
    pub fn remaining_bytes(&self) -> Option<u64> {
        self.0.remaining_bytes
    }

    pub async fn chunk(&mut self) -> Result<Option<Bytes>, HttpError> {
        let chunk = SendWrapper::new(self.0.chunk()).await;
        chunk.map_err(|error| HttpError::Broken(cause_of(&error).into()))
    }
}

impl Reading {
    async fn chunk(&mut self) -> Result<Option<Bytes>, JsValue> {
        let Some(reader) = &self.reader else {
            return Ok(None);
        };
        let read = self.next.get_or_insert_with(|| reader.read().into()).await;
        self.next = None;
        let read: ReadableStreamReadResult = read?.unchecked_into();
        if read.get_done() == Some(true) {
            return Ok(None);
        }
        let bytes = read.get_value().unchecked_into::<Uint8Array>().to_vec();
        let less = |remaining: u64| remaining.checked_sub(bytes.len() as u64);
        self.remaining_bytes = self.remaining_bytes.and_then(less);
        Ok(Some(bytes.into()))
    }
}

/// Ends the request when it is dropped.
struct HangUp(AbortController);

impl Drop for HangUp {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Node wraps the cause in a general error.
fn cause_of(error: &JsValue) -> String {
    match error.dyn_ref::<js_sys::Error>() {
        Some(error) if error.cause().is_undefined() => error.message().into(),
        Some(error) => cause_of(&error.cause()),
        None => format!("{error:?}"),
    }
}
