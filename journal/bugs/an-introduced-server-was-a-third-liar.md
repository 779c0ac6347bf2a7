# An introduced server was a third liar

## The problem

From the path, [the member of a withdrawn hand-over](a-withdrawn-member-could-introduce-its-key.md) can answer a new client in an authority's place. Its time already counted as plain text.
But in a download it kept the role of the address that it answered at. Every count of witnesses allows for two liars, and this member never had a seat, so it was a third.

We read each use of a source's role, and wrote a test for each count. All four failed on the client's rig, in virtual time.

| What the member says | Beside | What the client did |
|---|---|---|
| There is no list | Two liars | It gave up on an honest authority that needed 5 s, and had no list |
| There is no list | Two liars, and one that is cut off | It never asked the authority that had the list |
| The list of period 40 is the newest, in period 100 | One lying fallback | It took that period as confirmed, and named it in its next question, which marks it |
| The list has 12 MB | One lying fallback | It lifted its size limit, though another fallback had answered |

## Wrong guess

The older entry says that the member "can lie as one fallback can", as if that were harmless. A fallback is a witness too, and one more lying witness is just what the counts don't allow for.
That entry also took the second question for the fault. It holds nothing that a request to a mirror doesn't: no period, no lag and no range. The rig now checks the whole question.

## Options

| Option | Result |
|---|---|
| Refuse introductions | The clients of a true newcomer are [locked out](a-lost-sealing-key-locked-new-clients-out.md) |
| Have a quorum sign which hand-overs took place | It needs a new step between peers. Newcomers of release 0.4 have no such proof, so a client could not insist on one. Not built |
| Test for an introduction at each count | The next count that is added would forget it |
| Give the source a role of its own | Taken |

## Fix

A good introduction turns the source's role into `Introduced`. That is no witness, and it is not among the sources that the client chose, so every count leaves it out as it does a hinted cache.
The authority at that address counts as a witness that failed, and another is asked. Once a verified list names the key, the client seals to it from the start, and no introduction is made.

Three things stay, since a mirror has them too. Its time is reported as plain text. Its hints are followed by a client with no list. And if no other server answers, it is believed about a list of up to 32 MiB.
It is also still spared as a source of blocks, since it probably is an authority.

## Cost

In an outage, a client without a usable list asks one more authority for each newcomer that introduces itself. This is reasoned, and not measured.

## Tests

The four tests named `an_introduced_server...` in `crates/client/tests/client/introductions.rs`, and `a_new_client_asks_a_withdrawn_member_only_what_it_would_ask_a_mirror`.
