# A dropped wait woke nobody

**How it showed.** A test of the C library got a stale first list, at periods of 2 s. It looked like a race at the top of a period, and the first guess was to call it one.
But 250 cold fetches on loopback took 345 ms and four requests each, where 6a12bbb6 took 14 ms and two. `strace` showed a reply that lay unread in its socket until a timer fired.

**Cause.** A link polled its pull by making the future anew, and dropping it if it was pending. Tokio's `UdpSocket::recv` takes its waker back when it is dropped. So datagrams were read only when something else woke the link, lanes seemed late, and their blocks were fetched again elsewhere.

**Why the lab missed it.** Its simulated sockets keep the last waker, and so do the light clients' sockets in a run on real links. Only real clients use the kernel's.

**Fix.** The waits for the pull and the flows live as long as the link's own. `a_datagram_on_a_real_socket_wakes_its_link` uses a real socket.
