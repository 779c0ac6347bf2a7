# On Node 26, the client bypassed a proxy that undici 6 had set

**Found by** a tester, a model, as a lead.

**How it showed.** On Node 26.10, every request went direct. If the program hadn't used `fetch` yet, the first use also removed its dispatcher.

**Cause.** undici 8 keeps the global dispatcher under a new symbol, and overwrites the old one as it loads. undici 7.30 sets both.

**What failed.** Given as the option `dispatcher`, the older one refuses the newer kind of handler. The option could also override the proxy of a replaced `fetch`. Refusing to work would hit every program that merely imports undici 6, since a SOCKS dispatcher is a plain `Agent` too.

**Fix.** While `fetch` is being called, the new place holds an adapter to the old dispatcher, unless it has more than a plain agent.

**Cost.** It rests on two of undici's class names. The package's tests now need Node 26 too.

**Test.** "uses and keeps a proxy that undici 6 sets on Node 26", before and after the first `fetch`. Both failed first.

**What a tester, a model, then found.** If the program itself had Node load its undici before the client's first request, the dispatcher was gone by then. The package now has that done as it is imported. The case "just before" failed first.

A dispatcher that Node had removed before that import seemed to leave no trace. [It leaves one](two-proxies-were-bypassed-in-silence.md).
