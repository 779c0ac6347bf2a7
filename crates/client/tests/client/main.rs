//! The client against mock caches: in virtual time where timing is the claim, else on sockets.

mod choice;
mod clocks;
mod downloads;
mod following;
mod mock;
mod refreshing;
mod transports;
mod world;
