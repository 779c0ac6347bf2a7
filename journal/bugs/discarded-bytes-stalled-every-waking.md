# Discarded bytes stalled every waking

`wakings::a_long_delta_goes_on_in_the_next_period` failed once in CI: 16 wakings of 20 s on streams brought no list.
The first guess was a busy machine, but the test runs in virtual time. The real client draws its guards from the system's randomness, and 3 of 129 draws failed in the same way.

In each, the client kept 157,747 bytes, and every later waking cost the servers 302,736 bytes without reaching the next quarter. One trace showed why:

1. On a stream, a question's answer is followed by the delta from its first byte. A resumed download has those bytes, so it closes the connection.
2. The server's first window is on its way by then, and fills the line for a second or two. The machine never hears of those bytes.
3. So the source that has the blocks looks late on an idle line. The machine moves its blocks and asks another source, whose answer brings another window.

A draw that does this once does it in every waking, since the guards are kept.

## The fix

Once a download holds the first block of a long update, or resumes one, its questions ask for the outline alone. On a stream that is the empty range, which every release serves. By datagram it is one part, as for a resumed download before.
If the update that was held turns out to be a liar's, the true one costs a handshake and a round trip more.

Telling the machine of the discarded bytes was the other way. The client can't count what the kernel drops after a close, and the line would still have carried them.

After the fix all of 150 draws finished, with at most 1.16 times the bytes of one download.
`the_answer_to_a_resumed_download_brings_none_of_the_delta` has one source, and so doesn't depend on the draw.
