# An overload and a late list on separate machines

## The questions, written before machines were borrowed

1. Does goodput stay flat in an overload of the whole network, once the kernel's work is real and all 2,000,000 clients share nine authorities? One machine holds a fortieth of that load, with authorities that only it uses.
2. Does a late list reach 99% of clients within 3 s, at 8,000 and at 50,000 relays? The simulation has said so before, while [real hosts took 7.6 s](where-the-time-goes.md).
3. Before either: does the old code collapse on such hosts at all, and how many clients can a host carry without running late? A flat line says nothing if the rig can't show a collapse, and the last run at full size was void. A twentieth of the network, with the same load on each host, is the least that answers this.

## The twentieth

Both runs had the code from before this work, on 23 hosts, and took 17 core-hours. Each host of caches had four, and each host of clients had 14,300 on eight cores.

- **The overload was void, and no collapse.** With four generators on a host they fell 10 s behind. And nine authorities of 20 Mbit/s carry nearly three times what twenty such caches do, so they served the crowd. At full size they have an eighth of the caches' links.
- **That crowd delayed uploads.** It filled the authorities' links, and receipts took 8.6 s at p99, where one is usual. Lists were on time.
- **Seven generators on a host were punctual** in a calm herd and a late list, at 0.011 s. Waits were 0.74 s warm and 2.9 s cold, and the late list took 4.5 s, with a tail wholly of clients without datagrams. One authority's records weren't collected, so the checker couldn't pass that run.

So the whole run has seven generators on a host, and only one machine shows the old code's collapse.
