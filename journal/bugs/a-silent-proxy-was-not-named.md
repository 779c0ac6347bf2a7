# A silent proxy was not named

**Found by** a model that tested release 0.6.

Through a SOCKS proxy that accepted connections and said nothing, `fetch` took 108 to 135 s to fail, and blamed the network file. Each server was given the time that a circuit may need. A proxy greets and logs in by itself, so that now has 5 s, and its failure names the proxy. On loopback, with eleven servers, the fetch then failed in 23 s. The test is `a_proxy_that_never_greets_is_down`.

A proxy that logs in and then stalls still takes 108 s, since Tor does just that while it builds circuits. The message now names the proxy as a possible cause.

**Cost.** A proxy that needs over 5 s to be reached and to log in can't be used.
