# An overload and a late list on separate machines

## The questions, written before machines were borrowed

1. Does goodput stay flat in an overload of the whole network, once the kernel's work is real and all 2,000,000 clients share nine authorities? One machine holds a fortieth of that load, with authorities that only it uses.
2. Does a late list reach 99% of clients within 3 s, at 8,000 and at 50,000 relays? The simulation has said so before, while [real hosts took 7.6 s](where-the-time-goes.md).
3. Before either: does the old code collapse on such hosts at all, and how many clients can a host carry without running late? A flat line says nothing if the rig can't show a collapse, and the last run at full size was void. A twentieth of the network, with the same load on each host, is the least that answers this.
