# When a journal is believed

The protocol resumes a round only from a journal that is whole and current. A stale one is worse than none: the authority
would believe that it had said nothing since, and with two liars that is enough for a second document. So the driver must
discard a journal in every case where it might be stale.

| How a stale journal comes about | What catches it |
|---|---|
| A reboot, with `runtime_dir` on a disk | The boot id in its label |
| A backup or snapshot restored within one boot | It is believed only on tmpfs or ramfs |
| The authority ran meanwhile with another `runtime_dir`, or on another host with the same disk | A run number, written to the journal and then the disk at each start. A journal behind the disk is discarded |
| Another user plants one in `/dev/shm` | The folder must belong to this user and be closed to others |
| Two processes at once | Locks on all three folders |

These checks are in 40d9ec7. The first draft, never committed, had only the boot id. The third row came from asking what happens when an operator tries a new
configuration and goes back to the old one. Requiring equal run numbers would have been simpler, but it discards a good
journal whenever the disk is old or empty, which is just when the journal is most useful.

Still uncaught: someone copies a journal out of memory and puts it back within the same run of the authority, or together
with a disk of the same age. That is restoring a machine's memory, which counts as lying.

## A lock that was too quick to refuse

The locks first refused at once. A script that killed an authority and restarted it straight away found it dead in about
4 of 40 tries: the main thread was already a zombie, while another thread still held the files. A start now waits up to
3 s (ad8d5c5).

## One thread for the disk

Every store must be durable before any later message leaves. The protocol's thread hands its actions, in order, to a
thread that syncs once for all that gathered during the last sync. On a failed write that thread tries again and lets
nothing out, so a full disk looks like a partition. With the disks of four authorities filled for 20 s, at 4 s periods, no
document appeared, and the open period's was published 0.24 s after space was freed.

A published document is made durable before any later write to the disk, although the protocol doesn't ask for that. A
later write may forget uploads because that document lists them, and a power cut everywhere between the two would
otherwise lose both.
