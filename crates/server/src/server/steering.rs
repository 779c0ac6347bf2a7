//! Has the kernel keep the datagrams of clients that were let in apart from those of newcomers.
//!
//! A server that can't read everything then loses only requests that it has spent nothing on. Each lost
//! join would waste an offer, and each lost pull would stall a transfer.

use std::io;

use lanternway_net::datagram::CONTINUING_KINDS;
use libc::{
    BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_H, BPF_IMM, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JMP,
    BPF_LD, BPF_LDX, BPF_MOD, BPF_RET, BPF_X, SKF_NET_OFF, sock_filter, sock_fprog,
};
use nix::sys::socket::{setsockopt, sockopt::AttachReusePortCbpf};
use socket2::Socket;

/// Of the `count` sockets that share this one's port, joins and pulls get the first half and all else the
/// second. Within a half, the sender's port chooses.
pub(super) fn attach(socket: &Socket, count: usize) -> io::Result<()> {
    let (half, [join, pull]) = (count as u32 / 2, CONTINUING_KINDS.map(u32::from));
    let mut steps = [
        // X is the first socket of the half.
        step(BPF_LDX | BPF_IMM, 0),
        step(BPF_LD | BPF_B | BPF_ABS, 0),
        skip_if(BPF_JEQ, join, 2),
        skip_if(BPF_JEQ, pull, 1),
        step(BPF_LDX | BPF_IMM, half),
        // The port follows a header of 20 bytes, or of 40 in version 6.
        load_from_ip(BPF_B, 0),
        skip_if(BPF_JGE, 0x60, 2),
        load_from_ip(BPF_H, 20),
        step(BPF_JMP | BPF_JA, 1),
        load_from_ip(BPF_H, 40),
        step(BPF_ALU | BPF_MOD, half),
        step(BPF_ALU | BPF_ADD | BPF_X, 0),
        step(BPF_RET | BPF_A, 0),
    ];
    steer(socket, &mut steps)
}

/// Has the result of these steps choose among the sockets that share this one's port.
pub(super) fn steer(socket: &Socket, steps: &mut [sock_filter]) -> io::Result<()> {
    let program = sock_fprog {
        len: steps.len() as u16,
        filter: steps.as_mut_ptr(),
    };
    Ok(setsockopt(socket, AttachReusePortCbpf, &program)?)
}

pub(super) fn step(code: u32, k: u32) -> sock_filter {
    sock_filter {
        code: code as u16,
        jt: 0,
        jf: 0,
        k,
    }
}

pub(super) fn skip_if(test: u32, k: u32, steps: u8) -> sock_filter {
    sock_filter {
        jt: steps,
        ..step(BPF_JMP | test, k)
    }
}

pub(super) fn load_from_ip(size: u32, offset: i32) -> sock_filter {
    step(BPF_LD | size | BPF_ABS, (SKF_NET_OFF + offset) as u32)
}
