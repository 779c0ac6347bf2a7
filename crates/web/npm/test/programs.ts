/** The client as a guest in a program of Node's, whose proxy, flags and life it must respect. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { existsSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { it } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import {
  LANTERNWAY,
  listen,
  NEW_NODE,
  type Network,
  newFolder,
  runScript,
  start,
  startProxy,
  startSite,
  until,
  withFaultyDisk,
} from "./rig.js";

export function inPrograms({ text: network, file, cache }: Network): void {
  const opening = (only: string, dormant: boolean = true, text: string = network): string =>
    `const client = await open(${JSON.stringify({ network: text, stateDir: null, only, dormant })});`;
  const following = (mirror: string): string =>
    `const client = await open(${JSON.stringify({ network, stateDir: null, onlyFrom: [mirror] })});`;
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

  for (const [name, undici, node] of [
    ["6", "undici"],
    ["7", "undici7"],
    ["7 on Node 26", "undici7", NEW_NODE],
    ["6 on Node 26", "undici", NEW_NODE],
  ]) {
    it(`lets the program end while its proxy is silent, with undici ${name}`, async () => {
      for (const closing of ["", "await client.close();"]) {
        const script = `import undici from "${undici}";
          import { once } from "node:events";
          import { createServer } from "node:net";
          const proxy = createServer((it) => it.unref()).listen(0, "127.0.0.1");
          await once(proxy, "listening");
          ${setAgent('ProxyAgent("http://127.0.0.1:" + proxy.address().port)')}
          const asked = once(proxy, "connection");
          ${opening(cache, false)} await asked; proxy.unref(); ${closing}
          setTimeout(() => process.exit(console.log("still alive")), 30_000).unref();`;
        assert.equal(await runScript(script, { node }), "");
      }
    });
  }

  it("keeps the program alive while its own tunnel to the same server is being made", async () => {
    const proxy = await startProxy(1500);
    const script = `import undici from "undici"; ${setAgent(`ProxyAgent("${proxy.url}")`)}
      const own = fetch;
      const asked = new Promise((tell) => (globalThis.fetch = (...args) => (tell(), own(...args))));
      ${opening(cache, false)} await asked;
      console.log((await own("${new URL("/v1/document", cache)}", { method: "HEAD" })).status > 0);`;
    assert.equal(await runScript(script), "true\n");
  });

  // Its own `fetch` ignores such a dispatcher, and its first call even removes it.
  for (const [when, first, next] of [
    ["before", "", ""],
    ["after", 'await fetch("data:,");', ""],
    ["just before", "", 'await fetch("data:,");'],
  ]) {
    it(`uses and keeps a proxy that undici 6 sets on Node 26 ${when} the first \`fetch\``, async () => {
      const [site, proxy] = [await startSite(".", { cache }), await startProxy()];
      const script = `${first} const { default: undici } = await import("undici");
        ${setAgent(`ProxyAgent("${proxy.url}")`)}
        ${next} ${opening(site.url, true, network.replaceAll(new URL(cache).origin, site.url))} ${refresh}
        await client.setDormant(false); await client.listAfter((await client.listAfter(0)).period);
        console.log(undici.getGlobalDispatcher() instanceof undici.ProxyAgent);`;
      const said = await runScript(script, { node: NEW_NODE });
      assert.ok(site.ports.length > 1 && site.ports.every((it) => proxy.ports.includes(it)), "one went direct");
      assert.equal(said, "snapshot\ntrue\n");
    });
  }

  it("uses a proxy that undici 6 sets on Node 26 before the package is imported", async () => {
    const [site, proxy] = [await startSite(".", { cache }), await startProxy()];
    const flags = [preload(setAgent(`ProxyAgent("${proxy.url}")`))];
    await runScript(opening(site.url) + refresh, { flags, node: NEW_NODE });
    assert.ok(site.ports.length > 0 && site.ports.every((it) => proxy.ports.includes(it)), "one went direct");
  });

  it("refuses to open if Node 26 has removed it by then, until it is set again", async () => {
    const [site, proxy] = [await startSite(".", { cache }), await startProxy()];
    const set = setAgent(`ProxyAgent("${proxy.url}")`);
    const given = { flags: [preload(`${set} new Headers();`)], node: NEW_NODE };
    await assert.rejects(runScript(opening(site.url), given), /Node has removed .* import lanternway before undici/);
    assert.equal(
      await runScript(`import undici from "undici"; ${set} ${opening(site.url)} ${refresh}`, given),
      "snapshot\n",
    );
    assert.ok(site.ports.length > 0 && site.ports.every((it) => proxy.ports.includes(it)), "one went direct");
  });

  // A known issue: this leaves the same trace as the proxy above.
  it("is expected to fail to open if Node 26 has removed only undici 6's default agent", async () => {
    const given = { flags: [preload("new Headers();")], node: NEW_NODE };
    await assert.rejects(runScript(opening(cache), given), /Node has removed/);
  });

  it("works on Node 26 in a program that has lost no dispatcher", async () => {
    for (const code of [
      'import "undici"; import "node:http";',
      'import "undici7"; new Headers();',
      'new Headers(); await import("undici");',
      'import "lanternway"; import "undici"; new Headers();',
    ]) {
      const file = join(newFolder(), "first.mjs");
      writeFileSync(file, code);
      const said = await runScript(opening(cache) + refresh, { flags: [`--import=${file}`], node: NEW_NODE });
      assert.equal(said, "snapshot\n", code);
    }
  });

  for (const undici of ["undici", "undici7"]) {
    it(`leaves ${undici} its own agent on Node 26, though it is imported later`, async () => {
      const site = await listen((_, reply) => reply.end());
      const script = `import undici from "${undici}";
        const agent = undici.getGlobalDispatcher();
        const reply = await undici.request("${site}", { dispatcher: agent.compose(undici.interceptors.retry()) });
        console.log(agent instanceof undici.Agent, reply.statusCode, (await fetch("${site}")).status);`;
      assert.equal(await runScript(script, { node: NEW_NODE }), "true 200 200\n");
    });
  }

  function withProxyIn(variable: string, proxy: string): object {
    const unset = Object.keys(process.env).flatMap((name) => (/_proxy$/i.test(name) ? [[name, undefined]] : []));
    return { ...Object.fromEntries(unset), NODE_USE_ENV_PROXY: "1", [variable]: proxy };
  }

  /** Whether each request takes the proxy, where Node 26 has it from `variable` and undici 6 then sets `agent`. */
  async function isProxied(variable: string, agent: (proxy: string) => string): Promise<boolean> {
    const [site, proxy] = [await startSite(".", { cache }), await startProxy()];
    const script = `import undici from "undici"; ${setAgent(agent(proxy.url))} ${opening(site.url)} ${refresh}`;
    const env = withProxyIn(variable, proxy.url);
    assert.equal(await runScript(script, { env, node: NEW_NODE }), "snapshot\n");
    return site.ports.every((it) => proxy.ports.includes(it));
  }

  it("uses undici 6's proxy on Node 26 though the environment has one for HTTPS", async () => {
    assert.ok(await isProxied("HTTPS_PROXY", (proxy) => `ProxyAgent("${proxy}")`));
  });

  it("keeps the environment's proxy on Node 26 though undici 6 sets a plain agent", async () => {
    const site = await startSite(".", { cache });
    const script = `import undici from "undici"; ${setAgent("Agent()")} ${opening(site.url)}
      await client.refresh().catch(() => console.log("refused"));`;
    const given = { env: withProxyIn("HTTP_PROXY", "http://127.0.0.1:2"), node: NEW_NODE };
    assert.deepEqual([await runScript(script, given), site.ports], ["refused\n", []]);
  });

  it("uses undici 6's own agent for the environment beside that of Node 26", async () => {
    assert.ok(await isProxied("HTTPS_PROXY", (proxy) => `EnvHttpProxyAgent({ httpProxy: "${proxy}" })`));
  });

  it("uses the environment's proxy on Node 26 beside an agent that only has timeouts", async () => {
    const proxy = await startSite(".", { cache });
    const script = `import undici from "undici"; ${setAgent("Agent({ connect: { timeout: 5000 } })")}
      ${opening("http://127.0.0.1:2")} ${refresh}`;
    assert.equal(await runScript(script, { env: withProxyIn("HTTP_PROXY", proxy.url), node: NEW_NODE }), "snapshot\n");
  });

  it("lets no agent of undici 6 displace a proxy inside an agent of Node 26", async () => {
    const [site, proxy] = [await startSite(".", { cache }), await startSite(".", { cache })];
    const script = (older: string): string => `import undici from "undici"; import net from "node:net";
      const place = Symbol.for("undici.globalDispatcher.2");
      const connect = (_, done) => net.connect(${new URL(proxy.url).port}, "127.0.0.1", function () { done(null, this); });
      globalThis[place] = new globalThis[place].constructor({ connect });
      ${older} ${opening(site.url)} ${refresh}`;
    for (const older of ["", setAgent("Agent({ bodyTimeout: 9000 })")])
      assert.equal(await runScript(script(older), { node: NEW_NODE }), "snapshot\n");
    assert.deepEqual(site.ports, []);
    await assert.rejects(runScript(script(byEnvironment("")), { node: NEW_NODE }), /may each hold a proxy/);
  });

  for (const agent of [
    "Agent({ factory: () => proxy })",
    "Agent({ connect: (_, done) => done(new Error()) })",
    "Agent({ interceptors: { Agent: [() => proxy.dispatch.bind(proxy)] } })",
    'Agent({ connect: { socketPath: "proxy.sock" } })',
    "RetryAgent(proxy)",
  ]) {
    it(`refuses to choose between the environment's proxy and undici 6's ${agent}`, async () => {
      const site = await startSite(".", { cache });
      const given = { env: withProxyIn("HTTPS_PROXY", "http://127.0.0.1:2"), node: NEW_NODE };
      const set = `import undici from "undici"; const proxy = new undici.ProxyAgent("http://127.0.0.1:2");
        ${setAgent(agent)}`;
      for (const script of [set + opening(site.url), opening(site.url) + set + refresh])
        await assert.rejects(runScript(script, given), /may each hold a proxy/);
      assert.deepEqual(site.ports, []);
    });
  }

  for (const [name, node] of [["20"], ["26", NEW_NODE]])
    it(`lets the program end while its proxy answers no TLS handshake, on Node ${name}`, async () => {
      for (const closing of ["", "await client.close();"]) {
        const script = `import undici from "undici";
      import { once } from "node:events";
      import { createServer } from "node:net";
      const proxy = createServer((it) => it.unref()).listen(0, "127.0.0.1");
      await once(proxy, "listening");
      ${setAgent('ProxyAgent({ uri: "https://127.0.0.1:" + proxy.address().port, proxyTls: { servername: "proxy", timeout: 60_000 } })')}
      const asked = once(proxy, "connection");
      ${opening(cache, false)} await asked; proxy.unref(); ${closing}
      setTimeout(() => process.exit(console.log("still alive")), 5000).unref();`;
        assert.equal(await runScript(script, { node }), "");
      }
    });

  for (const [name, node] of [["20"], ["26", NEW_NODE]])
    it(`lets the program end while a TCP handshake gets no answer, on Node ${name}`, async () => {
      const script = `import { once } from "node:events";
      import { connect } from "node:net";
      import { subscribe } from "node:diagnostics_channel";
      import { Worker } from "node:worker_threads";
      const deaf = new Worker(\`require("node:net").createServer().listen({ port: 91${name}, backlog: 1 }, () => {
        require("node:worker_threads").parentPort.postMessage(null);
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
      })\`, { eval: true, execArgv: [] });
      await once(deaf, "message");
      for (const _ of "12") await once(connect(91${name}, "127.0.0.1").unref(), "connect");
      const asked = new Promise((tell) => subscribe("net.client.socket", tell));
      ${opening(`http://127.0.0.1:91${name}`, false)} await asked; deaf.unref(); await client.close();
      setTimeout(() => process.exit(console.log("still alive")), 8000).unref();`;
      assert.equal(await runScript(script, { node }), "");
    });

  for (const [name, node] of [["20"], ["26", NEW_NODE]])
    it(`lets the program end while a mirror answers no TLS handshake, on Node ${name}`, async () => {
      const script = `import { once } from "node:events";
      import { createServer } from "node:net";
      const mirror = createServer((it) => it.unref()).listen(92${name}, "127.0.0.1");
      const asked = once(mirror, "connection");
      ${following(`https://127.0.0.1:92${name}/`)} await asked; mirror.unref(); await client.close();
      setTimeout(() => process.exit(console.log("still alive")), 8000).unref();`;
      assert.equal(await runScript(script, { node }), "");
    });

  for (const [name, node] of [["20"], ["26", NEW_NODE]])
    it(`ends no handshake that the program's own request waits for, on Node ${name}`, async () => {
      const url = `https://127.0.0.1:93${name}/`;
      for (const agent of ["", setAgent("Agent({ connections: 1 })")]) {
        const script = `import undici from "undici";
      import { once } from "node:events";
      import { createServer } from "node:net";
      const asked = once(createServer().listen(93${name}, "127.0.0.1"), "connection");
      ${agent} ${following(url)} await asked;
      fetch("${url}").catch((error) => String(error.cause).includes("given up") && console.log("it failed"));
      await client.close(); setTimeout(() => process.exit(), 1000);`;
        assert.equal(await runScript(script, { node }), "");
      }
    });

  const starts: Record<string, (stateDir: string) => [string, string[]]> = {
    "the command": (stateDir) => [LANTERNWAY, ["fetch", "--network", file, "--state", stateDir]],
    Node: (stateDir) => [
      process.execPath,
      ["--eval", `import("lanternway").then((it) => it.open(${JSON.stringify({ network, stateDir })}))`],
    ],
  };
  for (const [name, command] of Object.entries(starts)) {
    it(`doesn't blame the disk if ${name} is paused while it reads its folder`, async () => {
      const [cwd, stateDir, run] = [newFolder(), newFolder(), promisify(execFile)];
      await run(LANTERNWAY, ["fetch", "--network", file, "--state", stateDir]);
      writeFileSync(join(cwd, "pause"), "");
      const ended = run(...command(stateDir), { cwd, env: withFaultyDisk(join(stateDir, "guards")) });
      await until(() => !existsSync(join(cwd, "pause")));
      await setTimeout(21_000);
      ended.child.kill("SIGCONT");
      await ended;
    });
  }

  // A known issue: at its end, Node waits for each of its threads.
  it("is expected to fail to let the program end while its disk hangs", async () => {
    const [cwd, stateDir] = [newFolder(), newFolder()];
    const script = `import { writeFileSync } from "node:fs";
      const client = await open(${JSON.stringify({ network, stateDir, dormant: true })});
      writeFileSync("stalled", "");
      await client.refresh(); await client.close();
      writeFileSync("closed", ""); process.exit();`;
    const ended = runScript(script, { cwd, env: withFaultyDisk(stateDir) }).then(() => "ended");
    await Promise.race([ended, until(() => existsSync(join(cwd, "closed")))]);
    const outcome = await Promise.race([ended, setTimeout(3000, "still alive")]);
    rmSync(join(cwd, "stalled"));
    assert.deepEqual([outcome, await ended], ["still alive", "ended"]);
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
