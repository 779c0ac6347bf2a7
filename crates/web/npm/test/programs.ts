/** The client as a guest in a program of Node's, whose proxy, flags and life it must respect. */

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { it } from "node:test";
import { LANTERNWAY, listen, type Network, newFolder, runScript, start, startProxy, startSite } from "./rig.js";

export function inPrograms({ text: network, file, cache }: Network): void {
  const opening = (only: string, dormant: boolean = true): string =>
    `const client = await open(${JSON.stringify({ network, stateDir: null, only, dormant })});`;
  const refresh = "console.log((await client.refresh()).via);";
  const setAgent = (agent: string): string => `undici.setGlobalDispatcher(new undici.${agent});`;
  const byEnvironment = (proxy: string): string =>
    setAgent(`EnvHttpProxyAgent({ httpProxy: "${proxy}", noProxy: "" })`);

  function preload(code: string): string {
    const file = join(newFolder(), "preload.cjs");
    writeFileSync(file, `const undici = require("undici"); ${code}`);
    return `--require=${file}`;
  }

  const ways: Record<string, (proxy: string) => { flags?: string[]; before?: string; after?: string }> = {
    "by a preload": (proxy) => ({ flags: [preload(setAgent(`ProxyAgent("${proxy}")`)), "--max-old-space-size=500"] }),
    "in code": (proxy) => ({ before: setAgent(`ProxyAgent("${proxy}")`) }),
    "after `open`": (proxy) => ({ after: setAgent(`ProxyAgent("${proxy}")`) }),
    "in the place of a preloaded agent of its kind": (proxy) => ({
      flags: [preload(byEnvironment(""))],
      before: byEnvironment(proxy),
    }),
    "by replacing `fetch`": (proxy) => ({
      before: `const dispatcher = new undici.ProxyAgent("${proxy}");
        globalThis.fetch = (url, options) => undici.fetch(url, { ...options, dispatcher });`,
    }),
  };
  for (const [how, way] of Object.entries(ways)) {
    it(`makes each request through a proxy that is set ${how}`, async () => {
      const [site, proxy] = [await startSite(".", { cache }), await startProxy()];
      const { flags, before = "", after = "" } = way(proxy.url);
      const script = `import undici from "undici"; ${before} ${opening(site.url)} ${after} ${refresh}`;
      assert.equal(await runScript(script, { flags }), "snapshot\n");
      assert.ok(site.ports.length > 0 && site.ports.every((it) => proxy.ports.includes(it)), "one went direct");
    });
  }

  it("asks a cache at its second address if the first can't be reached", async () => {
    const config = join(newFolder(), "cache.toml");
    const lines = [`network = "${file}"`, 'keys = "keys"', 'data_dir = "data"', 'listen = "[::]:9030"'];
    writeFileSync(config, [...lines, 'address = ["127.0.0.1:9030", "[::1]:9030"]'].join("\n"));
    start(LANTERNWAY, "cache", "--config", config);
    const script = `${opening("http://127.0.0.1:9030", false)}
      let period = 0;
      do period = (await client.listAfter(period)).period;
      while (!/::1]:9030.*Running/.test(await client.document()));
      const own = fetch;
      globalThis.fetch = (url, options) => (url.includes("[::1]") ? own(url, options) : Promise.reject("no route"));
      await client.listAfter(period + 2);`;
    assert.equal(await runScript(script), "");
  });

  it("works once undici has been imported", async () => {
    assert.equal(await runScript(`import "undici"; ${opening(cache)} ${refresh}`), "snapshot\n");
  });

  it("runs none of the program's preloads again", async () => {
    const flag = preload(`process.chdir(".");
      require("node:net").createServer().listen("\\0lanternway-" + process.pid).unref();`);
    for (const given of [{ flags: [flag] }, { env: { NODE_OPTIONS: flag } }])
      assert.equal(await runScript(opening(cache) + refresh, given), "snapshot\n");
  });

  it("lets the program end while a server holds a request that no call awaits", async () => {
    let tell: (() => void) | undefined;
    const asked = new Promise<void>((resolve) => {
      tell = resolve;
    });
    const silent = await listen((request, reply) =>
      request.url === "/own" ? asked.then(() => reply.end()) : tell?.(),
    );
    const script = `const own = fetch;
      globalThis.fetch = (...args) => own(...args).finally(() => console.log("it waited"));
      ${opening(silent, false)} await own("${silent}/own");`;
    assert.equal(await runScript(script), "");
  });

  it("gets its list though the program's thread was busy for longer than a server may take", async () => {
    const script = `${opening(cache)} const refresh = client.refresh();
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 12_000);
      console.log((await refresh).via);`;
    assert.equal(await runScript(script), "snapshot\n");
  });

  // A known issue: no abort reaches a connection that is still being made.
  it("is expected to fail to let the program end while its proxy is silent", async () => {
    const script = `import undici from "undici";
      import { once } from "node:events";
      import { createServer } from "node:net";
      const proxy = createServer((it) => it.unref()).listen(0, "127.0.0.1");
      await once(proxy, "listening");
      ${setAgent('ProxyAgent("http://127.0.0.1:" + proxy.address().port)')}
      const asked = once(proxy, "connection");
      ${opening(cache, false)} await asked; proxy.unref(); await client.close();
      setTimeout(() => process.exit(console.log("still alive")), 3000).unref();`;
    assert.equal(await runScript(script), "still alive\n");
  });

  it("takes no server for silent while the program's thread is busy", async () => {
    const script = `const client = await open(${JSON.stringify({ network, stateDir: null, dormant: true })});
      const [own, asked] = [fetch, new Set()];
      globalThis.fetch = (url, options) => asked.add(new URL(url).host) && own(url, options);
      const refresh = client.refresh();
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 8000);
      await refresh;
      console.log(asked.size);`;
    const asked = Number(await runScript(script));
    assert.ok(asked < 9, `${asked} servers were asked`);
  });
}
