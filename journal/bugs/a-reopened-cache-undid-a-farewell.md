# A cache that its cap had closed undid a farewell when it reopened

**Found by** a model that read the code while it fixed [a renamed section](a-renamed-section-undid-a-farewell.md).

**Cause.** A cache makes a new agent at each opening of its port, and each ranked as a start by the operator. So it signed above a `--leave` that had been run while its process lived.

**Fix.** The process has one `Command`, which each of its agents continues. `a_farewell_from_while_it_was_closed_holds_when_it_reopens` fails without that. It pretends the closed hour, and wasn't shown on separate processes.

**Cost.** A cache that was closed for longer than the annex remembers who left, which is at least 168 periods, can't tell whether it was withdrawn. It then stays out, and fails `/health`, until it is restarted, as a relay's agent does after such an outage. The other choice was to count a long closing as a start, which loses the farewell.
