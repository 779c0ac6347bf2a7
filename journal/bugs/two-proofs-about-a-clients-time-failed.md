# Two proofs about a client's time failed

**Found by** a model that reviewed the proofs behind the known issues.

## What was claimed

1. Where nobody has a sealing key, the path can make a client with a slow clock drop its list, and no rule can prevent that.
2. A client with one server can't give up the time of a list that was signed early, since only a second server could tell that from an echo of its own slow clock.

Both overlooked that authorities sign the time for any nonce. That needs no sealing key, and anyone can carry the answer.

## Fix

A client goes back only on sealed or signed times. Where it knows no sealing keys it asks the authorities for signed ones, and with `--from` it asks through those servers. Caches pass such questions on, by the code that authorities already had.
A signed time is counted on from the question, so that a server which holds an answer back can make the time only later, by 10 s at most, or 30 s through a proxy.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| When does a client with one server ask? | Whenever its clock is behind its list, as others ask witnesses; or only if that server's own time denies the list | The second. The first would show the server and the path every slow clock |
| Should signed times replace sealed ones everywhere? | Yes, for one rule less; or only where there are no keys | The second. A sealed question costs an authority one datagram, and looks like any other on the path |
| How much may a cache pass on? | 20 a second to each member, as an authority does; or one | One. With 400 caches the first is 8,000 connections a second at each authority, from addresses that it favours. One a second still serves 3,600 clients of a cache in each hourly period |

The figures in that table are reasoned, not measured.

## What remains

- A client whose only sources are mirrors, or caches of release 0.5, still keeps a false time.
- A flood from many address ranges can use up a cache's allowance, and one server can always refuse to pass the question on. The client then keeps what it holds, and asks again a period later.
- Where there are no sealing keys, fallbacks alone no longer take a list of the far future away. Five authorities must be reached.
- A server can now make a client of `--from` ask, and so learn once a period whether its clock is behind its list.

## Tests

`a_client_with_one_server_gives_up_the_time_of_a_list_that_was_signed_early` and `the_path_can_not_make_a_client_drop_its_list_where_nobody_has_a_key` were expected to fail, and now pass. Beside them in `false_time` are tests of a server that withholds answers, or replays them.
