# The list names fallbacks and mirrors

## The problem

Only a new network file brought new fallbacks, and only a release of the app brought that. With the one fallback stopped, a new client went to an authority. With the file's servers and its guards blocked, an old client had nowhere to go.

## Choices

These were reasoned, and only the chosen ones were built.

| Question | Choice | Against the others |
|---|---|---|
| Where do they go? | A header line for each | A separately signed file needs its own signing round, request and store. The annex isn't fetched by clients. The header is in every map, travels in deltas as text, and release 0.5 carries an unknown line there |
| Do they replace the file's? | They add to them | The list in a state folder can be older than the app's file, and then its fallbacks are the dead ones. The price is that the list can't retire a fallback of the file |
| What is voted on? | Each URL with its keys, by five of nine | A vote on the whole set would stall whenever two changes overlap. Voting on the URL and the keys apart would let liars complete a URL without its key |
| How is one removed? | Five leave it out | An explicit "unset", as for parameters, would stay in operators' files for ever |
| Who checks the URL? | The configuration and the client, and not the vote or the merge | The URL parser is a library's, and two releases of it could then disagree on a vote or on a list |
| Is an expired list good for them? | Yes | That is when they are needed. A cache can therefore choose among the sets that five operators once listed, until a usable list comes |

Votes gain a last part, which is refused until the parent is of merge version 7, since an authority of release 0.5 can't read it. The first list of version 7 thus has none, and the second can.

A vote with 64 of the longest entries is 21 kB longer. That is computed, and is beside the 116 kB that the bound on a round allows a vote.
