//! Servers on loopback that give fixed replies.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::{Arc, Mutex};

use lanternway_format::Document;
use lanternway_net::wire;

/// An address at which nothing listens.
pub const GONE: &str = "http://127.0.0.1:1";

/// A body whose head is sent, and which then never comes.
pub const NO_REPLY: &[u8] = b"never";

pub struct StandIn {
    pub url: String,
    replies: Arc<Mutex<HashMap<String, Vec<u8>>>>,
}

impl StandIn {
    /// It claims the period `newest`, and answers `otherwise` to each path that it hasn't been given.
    pub fn start(newest: u64, otherwise: u16) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stand_in = Self {
            url: format!("http://{}", listener.local_addr().unwrap()),
            replies: Arc::default(),
        };
        let replies = stand_in.replies.clone();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
                // An asker may hang up first, as when another source was quicker.
                let Some(path) = head.first().and_then(|it| it.split([' ', '?']).nth(1)) else {
                    continue;
                };
                let body = replies.lock().unwrap().get(path).cloned();
                let (code, body) = body.map_or((otherwise, Vec::new()), |body| (200, body));
                let head = format!(
                    "HTTP/1.1 {code} X\r\n{}: {newest}\r\ncontent-length: {}\r\n\r\n",
                    wire::PERIOD,
                    body.len()
                );
                if body == NO_REPLY {
                    let _ = stream.write_all(head.as_bytes());
                    let _until_it_hangs_up = stream.peek(&mut [0]);
                    continue;
                }
                let _ = stream.write_all(&[head.as_bytes(), &body].concat());
            }
        });
        stand_in
    }

    pub fn serve(&self, path: &str, body: impl Into<Vec<u8>>) {
        (self.replies.lock().unwrap()).insert(path.into(), body.into());
    }

    pub fn serve_newest(&self, document: &Document) {
        self.serve(
            &wire::next_path(0),
            lanternway_codec::encode(None, document),
        );
    }
}
