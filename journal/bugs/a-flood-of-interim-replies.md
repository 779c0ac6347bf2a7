# A flood of interim replies held up the other mirrors

Of seventeen kinds of bad mirror, each tried before a good one, one cost more than the manual allows. It sent `100 Continue` without end, and the good mirror was asked after 10 s instead of 2.

Hyper passes over any number of such replies, and no limit on bytes counted them. The likely cause of the delay is that a socket which is always readable uses up its task's turn in Tokio, so that the race's timer never fires.

A request now fails after eight, for every kind of server. Refusing all would break a CDN that sends `103 Early Hints`. Polling the timer first would have left the client downloading the flood.
