//! One probe's connection.
//!
//! An authority makes one for every relay in each sweep, so it sends as few packets as it can. It
//! uses only the HTTP library's parser, since its client's buffers and channels cost a third of a probe.

use std::{io, net::SocketAddr, time::Duration};

use httparse::{EMPTY_HEADER, Header, Response, Status::Complete, parse_chunk_size};
use lanternway_format::{RelayCertificate, Signature};
use lanternway_net::probe;
use rustix::{
    io::Errno,
    net::{self, AddressFamily, SocketFlags, SocketType, sockopt},
};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::TcpStream,
};

/// A relay may answer from a web server of its own, which adds any headers that it likes.
const MAX_REPLY_BYTES: u64 = 16 << 10;
const MAX_HEADERS: usize = 100;

/// Each parse starts from the beginning, so a reply that came a byte at a time would be costly.
const MAX_READS: usize = 64;

/// Why there is no connection.
#[derive(Debug, PartialEq, Eq)]
pub enum NoConnection {
    /// This host sent nothing, for want of a port, a file descriptor or a route.
    NotAsked,
    /// Nothing listens there. It has failed, but its host's reply shows that our own network works.
    Refused,
    /// The error came from the network, where the far side can choose any that it likes.
    Failed,
}

/// What the status of a reply says of the onion key that the probe named.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Owns,
    Disowns,
}

/// What a reply says before its signature.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    pub verdict: Verdict,
    /// That of the key which signed, if that isn't the identity key.
    pub certificate: Option<RelayCertificate>,
}

/// The request will go in the handshake's last packet. The connection ends with one reset when it is
/// dropped, after which neither host has anything to remember.
pub async fn connect(to: SocketAddr) -> Result<TcpStream, NoConnection> {
    finish_connecting(start_connecting(to).map_err(|_| NoConnection::NotAsked)?).await
}

pub(super) async fn finish_connecting(stream: TcpStream) -> Result<TcpStream, NoConnection> {
    match stream.writable().await.and_then(|()| stream.take_error()) {
        Ok(None) => Ok(stream),
        Ok(Some(error)) if error.kind() == io::ErrorKind::ConnectionRefused => {
            Err(NoConnection::Refused)
        }
        _ => Err(NoConnection::Failed),
    }
}

/// Tokio's `connect` gives one error for both steps, and its number doesn't say whose fault it is.
pub(super) fn start_connecting(to: SocketAddr) -> io::Result<TcpStream> {
    let family = match to {
        SocketAddr::V4(_) => AddressFamily::INET,
        SocketAddr::V6(_) => AddressFamily::INET6,
    };
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = net::socket_with(family, SocketType::STREAM, flags, None)?;
    sockopt::set_socket_linger(&socket, Some(Duration::ZERO))?;
    sockopt::set_tcp_quickack(&socket, false)?;
    match net::connect(&socket, &to) {
        Ok(()) | Err(Errno::INPROGRESS) => TcpStream::from_std(socket.into()),
        Err(error) => Err(error.into()),
    }
}

/// What a probe gets back.
pub enum Reply {
    /// The signature is what the body begins with.
    Signed(Head, Signature),
    /// It is a cache that rests. That too shows that our own network works.
    Declined,
}

/// Sends the request, and reads the reply.
pub async fn ask(mut stream: TcpStream, request: &str) -> Option<Reply> {
    stream.write_all(request.as_bytes()).await.ok()?;
    let (mut stream, mut reply) = (stream.take(MAX_REPLY_BYTES), Vec::with_capacity(256));
    for _ in 0..MAX_READS {
        stream.read_buf(&mut reply).await.ok().filter(|n| *n > 0)?;
        if reply.starts_with(b"HTTP/1.1 410 ") {
            return Some(Reply::Declined);
        }
        let (head, body) = parse(&reply)?;
        if let Some(signature) = body.first_chunk() {
            return Some(Reply::Signed(head?, Signature(*signature)));
        }
    }
    None
}

/// The head and as much of the body as has come, or `None` if the reply is broken or no answer.
fn parse(mut rest: &[u8]) -> Option<(Option<Head>, Vec<u8>)> {
    let (mut headers, mut content) = ([EMPTY_HEADER; MAX_HEADERS], Vec::new());
    let is_coding = |header: &Header| header.name.eq_ignore_ascii_case("transfer-encoding");
    let said = loop {
        let mut head = Response::new(&mut headers);
        let Complete(length) = head.parse(rest).ok()? else {
            return Some((None, content));
        };
        rest = &rest[length..];
        let verdict = match head.code? {
            100..200 => continue,
            200 => Verdict::Owns,
            409 => Verdict::Disowns,
            _ => return None,
        };
        let is_certificate = |it: &&Header| probe::CERTIFICATE == it.name;
        let certificate = (head.headers.iter().find(is_certificate))
            .and_then(|it| RelayCertificate::from_hex(it.value));
        let said = Some(Head {
            verdict,
            certificate,
        });
        if head.headers.iter().any(is_coding) {
            break said;
        }
        return Some((said, rest.into()));
    };
    while let Complete((start, length @ 1..)) = parse_chunk_size(rest).ok()? {
        let chunk = &rest[start..];
        let (chunk, after) = chunk.split_at(chunk.len().min(length as usize));
        content.extend(chunk);
        rest = after.get("\r\n".len()..).unwrap_or_default();
    }
    Some((said, content))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn body(reply: &[u8]) -> Option<Vec<u8>> {
        Some(parse(reply)?.1)
    }

    #[test]
    fn every_form_of_reply_is_read_wherever_its_packets_end() {
        for reply in [
            "HTTP/1.1 200 OK\r\ncontent-length: 6\r\n\r\nsigned",
            "HTTP/1.0 200 OK\r\n\r\nsigned",
            "HTTP/1.1 103 Early Hints\r\nlink: x\r\n\r\nHTTP/1.1 200 OK\r\n\r\nsigned",
            "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nsi\r\n4;x\r\ngned\r\n0\r\n\r\n",
        ] {
            let reply = reply.as_bytes();
            assert_eq!(body(reply).unwrap(), b"signed");
            for end in 0..reply.len() {
                assert!(b"signed".starts_with(&body(&reply[..end]).unwrap()));
            }
        }
        assert_eq!(body(b"HTTP/1.1 404 Not Found\r\n\r\nsigned"), None);
        assert_eq!(body(b"SSH-2.0\r\n"), None);
    }
}
