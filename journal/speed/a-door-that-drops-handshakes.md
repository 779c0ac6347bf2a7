# A door that drops handshakes

When clients came at 3.3 times what the links carry (`three-times-the-links`), over half had no list after a minute. Figures are **simulated**, with clients of release 0.6, on seed 1 and shrunk six times. The floor is 24.9 s.

| Change | Never served, of 15,000 | p99, s |
|---|---|---|
| Neither | 2,342 | |
| A line of a minute, in place of half | 403 | |
| Surplus handshakes dropped by lot | 204 | |
| **Both** | **0** | **36** |
