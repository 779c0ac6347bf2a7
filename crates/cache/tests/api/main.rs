//! The archive, the server and the daemon, through their public interfaces and real sockets.

mod archive;
mod daemon;
mod downloads;
mod fan_out;
mod limits;
mod nginx;
mod support;
