# Two proxies were still bypassed in silence on Node 26

**Found by** testers, models, on [the fix for undici 6](node-26-bypassed-undici-6s-proxy.md).

## A proxy inside a plain agent

**How it showed.** With `NODE_USE_ENV_PROXY`, the client ignored an `Agent` of undici 6 that held a SOCKS proxy, and could connect directly.

**Cause.** It went by the class's name, which an agent with only timeouts has too. To refuse all of them would stop each program that merely imports undici 6.

**Fix.** The agent's options are read. One that surely holds no proxy gives way to the environment. For any other, `open` and each request fail. The options are private, so an agent whose options can't be found is refused. undici 6's `EnvHttpProxyAgent` was ignored too, and is now used.

## A proxy that Node had removed

**How it showed.** The program set a proxy, had Node load its own undici, and only then imported the package. Each request went direct.

**Cause.** We believed that no trace was left. The dispatcher is gone, but an object lists its symbols in the order of their making, and Node by itself makes the newer place first.

**Fix.** If the older place came first and holds Node's wrapper, `open` fails until a dispatcher is set again.

**Cost.** The trace doesn't say whether there was a proxy. So on Node 26 a program without one is refused too, if it loads undici 6, then Node's `fetch`, and then this package. The error says to import the package first. Static imports of undici 6 and `node:http` don't cause that.

**Tests.** "refuses to choose between the environment's proxy and undici 6's …" for five agents, "uses undici 6's own agent for the environment beside that of Node 26" and "refuses to open if Node 26 has removed it by then, until it is set again". All failed first. Two more check that ordinary programs aren't refused.

## The same mistake the other way round

A tester, a model, found that any agent of undici 6 displaced a SOCKS proxy inside an `Agent` of undici 8, which was taken for Node's default by its name. Only the client then connected directly. The newer agent's options are now read too. "lets no agent of undici 6 displace a proxy inside an agent of Node 26" failed first.

## What remains

A tester, a model, showed that the needless refusal is commoner than we guessed: one import of discord.js before the package is enough, and so is undici 6 followed by cheerio. We know of no trace that tells a removed default agent from a removed proxy.
The refusal stays, since the old bug was worse. That showed a user's address in silence, whereas this fails at the first start and says what to move. The test is "is expected to fail to open if Node 26 has removed only undici 6's default agent".
