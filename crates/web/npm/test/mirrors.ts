import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createSecureServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { it } from "node:test";
import type { TLSSocket } from "node:tls";
import { open } from "lanternway";
import { refreshIn } from "./browser.js";
import {
  checkText,
  LANTERNWAY,
  listen,
  type Network,
  newFolder,
  openTab,
  runScript,
  start,
  startBrowser,
  startProxy,
  startSite,
} from "./rig.js";

function newCertificate(): Buffer {
  const words =
    "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout - -subj /CN=127.0.0.1 -addext subjectAltName=IP:127.0.0.1";
  return execFileSync("openssl", words.split(" "), { stdio: "pipe" });
}

export function withoutCaches({ text: network, file, cache, servers }: Network): void {
  const [folder, pem] = [newFolder(), newCertificate()];
  start(LANTERNWAY, "mirror", "--network", file, "--out", `${folder}/lists`);

  it("tells a page on https that it needs a mirror, and follows one that it is given later", async () => {
    const key = new X509Certificate(pem).publicKey.export({ type: "spki", format: "der" });
    const trust = `--ignore-certificate-errors-spki-list=${createHash("sha256").update(key).digest("base64")}`;
    const tab = await openTab(await startBrowser(newFolder(), trust), (await startSite(".", { pem })).url);
    await assert.rejects(refreshIn(tab, { network, only: "http://cache.test:9030" }), /only mirrors on https/);
    const mirror = `${(await startSite(folder, { pem })).url}/lists/`;
    const text = await tab.evaluate(async (mirror) => {
      await client.setMirrors([mirror]);
      await client.setDormant(false);
      await client.listAfter((await client.listAfter(0)).period ?? 0);
      return client.document();
    }, mirror);
    await checkText(text, servers);
  });

  it("names a mirror's false certificate", async () => {
    const onlyFrom = [`${(await startSite(folder, { pem })).url}/lists/`];
    const client = await open({ network, stateDir: null, onlyFrom, dormant: true });
    await assert.rejects(client.refresh(), { kind: "no_list", message: /self-signed certificate/ });
    await assert.rejects(open({ network, stateDir: null, tlsRoots: `${pem}` }), { message: /NODE_EXTRA_CA_CERTS/ });
    await client.close();
  });

  it("resumes no TLS session from Node", async () => {
    const [roots, resumed] = [`${newFolder()}/roots.pem`, [] as boolean[]];
    writeFileSync(roots, pem);
    const mirror = await listen((request, reply) => {
      resumed.push((request.socket as TLSSocket).isSessionReused());
      reply.writeHead(404, { connection: "close" }).end();
    }, pem);
    const script = `
      const client = await open(${JSON.stringify({ network, stateDir: null, onlyFrom: [`${mirror}/`], dormant: true })});
      for (const _ of [1, 2, 3]) await client.refresh().catch(() => {});`;
    const proxy = `import undici from "undici";
      undici.setGlobalDispatcher(new undici.ProxyAgent("${(await startProxy()).url}"));`;
    for (const before of ["", proxy]) {
      resumed.length = 0;
      await runScript(before + script, { env: { NODE_EXTRA_CA_CERTS: roots } });
      assert.ok(resumed.length > 1 && !resumed.includes(true), `${resumed}`);
    }
  });

  it("lets no program end in its own request to a mirror's site over HTTP/2", async () => {
    const roots = `${newFolder()}/roots.pem`;
    writeFileSync(roots, pem);
    const site = createSecureServer({ key: pem, cert: pem }, (request, reply) => {
      if (request.url !== "/own") reply.writeHead(404).end();
      else setTimeout(() => reply.end("answered"), 4000);
    });
    await once(site.listen(0, "127.0.0.1").unref(), "listening");
    const url = `https://127.0.0.1:${(site.address() as AddressInfo).port}`;
    const script = `import undici from "undici7";
      undici.setGlobalDispatcher(new undici.Agent({ allowH2: true, connections: 1, pipelining: 100 }));
      await (await fetch("${url}/first")).text();
      await open(${JSON.stringify({ network, stateDir: null, onlyFrom: [`${url}/`] })});
      console.log(await (await fetch("${url}/own")).text());`;
    assert.equal(await runScript(script, { env: { NODE_EXTRA_CA_CERTS: roots } }), "answered\n");
  });

  it("imports a list, and refuses a changed one", async () => {
    const text = await (await fetch(new URL("/v1/document", cache))).text();
    const client = await open({ network, stateDir: newFolder(), dormant: true });
    const changed = Buffer.from(text.replace(/^relay .*\n/m, ""));
    await assert.rejects(client.importList(changed), { kind: "input", message: /refused/ });
    await assert.rejects(client.path({ port: 443 }), { kind: "no_list" });
    assert.equal(await client.importList(Buffer.from(text)), true);
    assert.equal(await client.document(), text);
    await client.close();
  });
}
