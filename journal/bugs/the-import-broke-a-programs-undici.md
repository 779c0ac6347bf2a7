# Importing the package broke a program's own undici

**Found by** a tester, a model. It came with [the fix for undici 6's proxy](node-26-bypassed-undici-6s-proxy.md), and was never released.

**How it showed.** On Node 26, a program that imported the package and then undici 6 got `InvalidArgumentError` for `maxRedirections`, `throwOnError` and `compose`. The last also failed with undici 7.

**Cause.** The import has Node load its undici 8, which puts a wrapper in the older place. An undici that finds one there makes no agent of its own.

**Fix.** The older place gets back what it held, even if that was nothing. Nothing is loaded where Node has undici 7, whose `fetch` needs that place.

**Not tried.** A getter on the newer place could note the dispatcher just before Node removes it, with no early load. But it can't tell Node's default agent from a plain one that the program sets at once, which may hold a proxy.

**Cost.** On Node 26, code that reads undici's older private symbol after a `fetch` finds nothing there. An undici 8 that is imported later shares Node's agent.

**Test.** "leaves undici its own agent on Node 26, though it is imported later", for 6 and 7. Both failed first.

## A second find

With `NODE_USE_ENV_PROXY` and only `HTTPS_PROXY`, the client ignored undici 6's `ProxyAgent` and connected directly, since the newer place held more than a plain agent. A `ProxyAgent` now always wins: it was set later, and it never connects directly. "uses undici 6's proxy on Node 26 though the environment has one for HTTPS" failed first.

A plain `Agent` of undici 6 was still ignored there, until [a later fix](two-proxies-were-bypassed-in-silence.md).
