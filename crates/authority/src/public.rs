//! The public port's routes, other than the downloads that every cache serves too.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use bytes::Bytes;
use http::{HeaderValue, Method, Request, Response, StatusCode, header};
use lanternway_monitor::Monitor;
use lanternway_net::wire;
use lanternway_server::text_reply;

use crate::{testimony::Testimonies, transparency::Logs, uploads::Uploads};

pub struct Routes {
    pub uploads: Arc<Uploads>,
    pub testimonies: Testimonies,
    pub logs: Arc<Logs>,
    pub monitor: Arc<Monitor>,
}

impl Routes {
    pub async fn reply(self: Arc<Self>, request: Request<Bytes>) -> Response<Bytes> {
        let peer: SocketAddr = *(request.extensions().get()).expect("the server adds it");
        match (request.method(), request.uri().path()) {
            (&Method::POST, wire::UPLOAD_PATH) => {
                // The request's parts keep the connection's whole buffer alive, and an upload waits long.
                let descriptor = Bytes::copy_from_slice(request.body());
                drop(request);
                self.upload(peer.ip(), descriptor).await
            }
            (_, wire::UPLOAD_PATH) => {
                let mut reply = text_reply(StatusCode::METHOD_NOT_ALLOWED, "an upload is a POST");
                reply
                    .headers_mut()
                    .insert(header::ALLOW, HeaderValue::from_static("POST"));
                reply
            }
            (&Method::GET | &Method::HEAD, path)
                if let Some(question) = path.strip_prefix(wire::TESTIMONY_PREFIX) =>
            {
                self.testimonies.reply(question, peer.ip()).await
            }
            (&Method::GET | &Method::HEAD, path)
                if let Some(rest) = path.strip_prefix(wire::LOG_PREFIX) =>
            {
                self.logs.reply(rest, peer.ip())
            }
            (&Method::GET | &Method::HEAD, _) => self
                .monitor
                .reply(request.uri(), peer.ip())
                .await
                .unwrap_or_else(not_found),
            _ => not_found(),
        }
    }

    async fn upload(&self, sender: IpAddr, descriptor: Bytes) -> Response<Bytes> {
        let reply = self.uploads.reply(sender, descriptor.clone()).await;
        if reply.status().is_client_error() {
            self.monitor.note_refusal(&descriptor, reply.body());
        } else if reply.status().is_success() {
            self.monitor.note_receipt(&descriptor);
        }
        reply
    }
}

fn not_found() -> Response<Bytes> {
    text_reply(StatusCode::NOT_FOUND, "an authority has no such path")
}
