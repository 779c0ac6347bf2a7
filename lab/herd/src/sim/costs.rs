//! What each kind of work costs a real cache, which is what a simulated one is charged.
//!
//! They are for a busy 2.6 GHz AMD EPYC, and were told apart with `perf`. After a change to what
//! one of them costs, run `bench/one_cache.py cpu`, and make them add up to its figures again:
//!
//! | Its figure | Is made of |
//! |---|---|
//! | A delta by datagram | An agreement, a datagram in, a burst and 2.4 kB |
//! | A delta by stream | An agreement, a connection and 2.5 kB |
//! | A snapshot by stream | 3 connections and 460 kB |
//! | A snapshot by datagram | About 25 datagrams in, 55 bursts and 470 kB |

use std::time::Duration;

/// Opening a question, and sealing its reply.
pub const AGREEMENT: Duration = Duration::from_micros(55);
/// Reading a datagram, and deciding what to do with it.
pub const DATAGRAM_IN: Duration = Duration::from_micros(7);
/// Handing the kernel one datagram, or several that follow each other to one client.
pub const BURST_OUT: Duration = Duration::from_micros(16);
/// Each 1,000 bytes that leave in datagrams.
pub const KB_BY_DATAGRAM: Duration = Duration::from_nanos(2700);
/// Accepting a connection, answering its request and closing it.
pub const CONNECTION: Duration = Duration::from_micros(80);
/// Each 1,000 bytes that leave on a connection.
pub const KB_BY_STREAM: Duration = Duration::from_nanos(1500);

/// The receive buffers of a cache's 16 sockets. The kernel gives each twice what it asks for.
pub const RECEIVE_BUFFER_BYTES: usize = 16 * 2 * 212_992;
/// About what the kernel counts against those for a datagram, beyond its length.
pub const DATAGRAM_OVERHEAD_BYTES: usize = 1100;
