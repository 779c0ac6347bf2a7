# Discarded bytes stalled every waking

`wakings::a_long_delta_goes_on_in_the_next_period` failed once in CI: 16 wakings of 20 s on streams brought no list.
The first guess was a busy machine, but the test runs in virtual time. The real client draws its guards from the system's randomness, and 3 of 129 draws failed in the same way.

In each, the client kept 157,747 bytes, and every later waking cost the servers 302,736 bytes without reaching the next quarter. One trace showed why:

1. On a stream, a question's answer is followed by the delta from its first byte. A resumed download has those bytes, so it closes the connection.
2. The server's first window is on its way by then, and fills the line for a second or two. The machine never hears of those bytes.
3. So the source that has the blocks looks late on an idle line. The machine moves its blocks and asks another source, whose answer brings another window.

A draw that does this once does it in every waking, since the guards are kept.
