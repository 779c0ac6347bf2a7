# Three limits of a client's privacy that remain

Found by a model that reviewed the project's records.

## One list has several files

Any six of nine signatures make a list, so a cache can leave out three, and honest servers differ after a fault. A client must accept each such file, or three authorities that are down would stop it. Nor can it reduce them to one: two files may share only three signatures. So this can't be fixed while signatures are separate. The signed part, its digest and every choice of relays are the same, and no request depends on the signatures held.

## A very far client is seen by witnesses

Until the first answer, a long path and dead guards look the same. Any wait before the witnesses are asked is too short for some path. It is now 3.6 s, where it was about 2 s.

## Two guards can leave a mark

Two guards that ignore datagrams set the stored bit that says that datagrams are dropped, and any later server can read it. This is open, and `two_guards_together_leave_no_mark_for_a_third_to_read` shows it. Without the bit, each refresh behind a firewall would take 330 ms longer, and the two could still mark the client by the order of its guards. Within one download, servers that work together can also set a rate that a third sees.
