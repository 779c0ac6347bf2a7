import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { join } from "node:path";
import { it } from "node:test";
import type { Options } from "lanternway";
import type { Page } from "playwright-core";
import { assertSameGuards, guardsIn } from "./guards.js";
import { checkText, listen, type Network, newFolder, openTab, start, startBrowser, startSite, until } from "./rig.js";

/** Opens the page's `client`, and brings it up to date. */
export function refreshIn(page: Page, options: Options & { network: string }): Promise<import("lanternway").Refresh> {
  return page.evaluate(async (options) => {
    globalThis.client = await lanternway.open({ dormant: true, ...options });
    return client.refresh();
  }, options);
}

export function inChromium({ text: network, cache, servers }: Network): void {
  for (const [how, folder] of Object.entries({ "without a bundler": ".", "from Vite's bundle": "dist" })) {
    it(`follows the list through the caches, and gives paths, ${how}`, async () => {
      const page = await openTab(await startBrowser(), (await startSite(folder)).url);
      const { first, text, exit } = await page.evaluate(async (network) => {
        const client = await lanternway.open({ network });
        const first = (await client.refresh()).period;
        await client.listAfter(first);
        await client.setDormant(true);
        return { first, text: await client.document(), ...(await client.path({ port: 443 })) };
      }, network);
      assert.ok(exit.period > first && (await checkText(text, servers)) > first);
    });
  }

  for (const [vite, port] of Object.entries({ vite7: 5177, vite: 5178 })) {
    it(`needs no setting under the development server of ${vite}`, async () => {
      const [root, url] = [newFolder(), `http://127.0.0.1:${port}`];
      for (const name of ["index.html", "package.json", "node_modules/lanternway"])
        cpSync(name, join(root, name), { recursive: true });
      start(process.execPath, `../node_modules/${vite}/bin/vite.js`, root, "--host=127.0.0.1", `--port=${port}`);
      await until(() => fetch(url).catch(() => null));
      assert.equal((await refreshIn(await openTab(await startBrowser(), url), { network })).via, "snapshot");
    });
  }

  it("draws one set of guards for tabs that start together, and has them and the list after a restart", async () => {
    const [profile, site] = [newFolder(), await startSite(".")];
    const browser = await startBrowser(profile);
    const tabs = await Promise.all([1, 2, 3].map(() => openTab(browser, site.url)));
    const done = await Promise.all(tabs.map((tab) => refreshIn(tab, { network })));
    const guards = await Promise.all(tabs.map(guardsIn));
    await browser.close();
    const tab = await openTab(await startBrowser(profile), site.url);
    const dead = await listen((request) => request.destroy());
    const again = await refreshIn(tab, { network, only: dead });
    assert.equal(again.period, Math.max(...done.map((it) => it.period)));
    guards.push(await guardsIn(tab));
    for (const one of guards) for (const other of guards) assertSameGuards(one, other);
  });

  it("stores its guards when the list is over the quota, and says so", async () => {
    const [browser, site] = [await startBrowser(), await startSite(".")];
    const tab = await openTab(browser, site.url);
    const tools = await browser.newCDPSession(tab);
    await tools.send("Storage.overrideQuotaForOrigin", { origin: site.url, quotaSize: 20_000 });
    await refreshIn(tab, { network });
    assert.match(`${await tab.evaluate(async () => (await client.status()).unsaved)}`, /QuotaExceeded/);
    const guards = await guardsIn(tab);
    await tab.reload();
    assert.equal((await refreshIn(tab, { network })).via, "snapshot");
    assertSameGuards(guards, await guardsIn(tab));
  });

  it("seals its questions, and sends no cookie, referrer, language or tag of a stored reply", async () => {
    const site = await startSite(".", { cache });
    const tab = await openTab(await startBrowser(), site.url);
    await tab.context().addCookies([{ name: "user", value: "7", url: site.url }]);
    await refreshIn(tab, { network: network.replaceAll(new URL(cache).origin, site.url), only: site.url });
    const coldRequests = site.passed.length;
    await tab.evaluate(async () => {
      await client.setDormant(false);
      await client.listAfter((await client.status()).period ?? 0);
    });
    assert.deepEqual(new Set(site.passed.slice(coldRequests).map((it) => it.url)), new Set(["/v1/sealed"]));
    for (const { headers } of site.passed) {
      const told = [headers.cookie, headers.referer, headers["accept-language"], headers["cache-control"]];
      assert.deepEqual(told, [undefined, undefined, "*", "no-cache"]);
    }
  });

  it("hides the page's site from a cache, and still gets the list under a policy that forbids that", async () => {
    for (const forbidsData of [false, true]) {
      const [page, server] = [await startSite(".", { forbidsData }), await startSite(".", { cache })];
      await refreshIn(await openTab(await startBrowser(), page.url), { network, only: server.url });
      const origins = new Set(server.passed.map((it) => it.headers.origin));
      assert.deepEqual(origins, new Set([forbidsData ? page.url : "null"]));
      for (const { headers } of server.passed) assert.equal(headers.referer, undefined);
    }
  });

  it("is seen by no more than its guards on a long path", async () => {
    const tab = await openTab(await startBrowser(), (await startSite(".")).url);
    await refreshIn(tab, { network });
    const asked = new Set<string>();
    await tab.context().route("**/v1/**", (route) => {
      asked.add(new URL(route.request().url()).host);
      setTimeout(() => route.continue().catch(() => {}), 3000);
    });
    await until(() => tab.evaluate(async () => (await client.refresh()).via !== "unchanged"));
    assert.ok(asked.size > 0 && asked.size <= 4, `${asked.size} servers were asked`);
  });

  it("leaves no request with a server while a list is late", async () => {
    const tab = await openTab(await startBrowser(), (await startSite(".")).url);
    await refreshIn(tab, { network });
    const paths: string[] = [];
    tab.context().on("request", (it) => paths.push(new URL(it.url()).pathname));
    // By this clock, each list is late.
    await tab.evaluate(() => client.setClockOffset(6000).then(() => client.setDormant(false)));
    await until(() => paths.length >= 40);
    assert.ok(!paths.includes("/v1/watch"));
  });

  it("goes on while another tab keeps the database locked", async () => {
    const [browser, site] = [await startBrowser(), await startSite(".")];
    const [tab, other] = [await openTab(browser, site.url), await openTab(browser, site.url)];
    await refreshIn(tab, { network, stateDir: "shared" });
    const guards = await guardsIn(tab);
    await other.evaluate(async () => {
      const opening = indexedDB.open("shared");
      await new Promise((resolve) => opening.addEventListener("success", resolve));
      const store = opening.result.transaction("files", "readwrite").objectStore("files");
      const keep = (): void => store.count().addEventListener("success", keep);
      // The lock is held once a request has been answered.
      await new Promise((resolve) => store.count().addEventListener("success", resolve));
      keep();
    });
    await until(() => tab.evaluate(async () => (await client.refresh()).via !== "unchanged"));
    assert.match(`${await tab.evaluate(async () => (await client.status()).unsaved)}`, /over 4 s/);
    // As when that tab is frozen in a save: a new one must neither hang nor draw guards.
    const late = await openTab(browser, site.url);
    await assert.rejects(refreshIn(late, { network, stateDir: "shared" }), /storage has taken over 20 s/);
    await other.close();
    await tab.evaluate(() => client.flush().then(client.refresh));
    assertSameGuards(guards, await guardsIn(tab));
  });

  it("follows no redirection, and says what a browser's silence may mean", async () => {
    const site = await startSite(".", { cache });
    const tab = await openTab(await startBrowser(), site.url);
    const headers = { location: `${site.url}/v1/update/0`, "access-control-allow-origin": "*" };
    const moved = await listen((_, reply) => reply.writeHead(307, headers).end());
    await assert.rejects(refreshIn(tab, { network, only: moved }), /web page/);
    assert.equal(site.passed.length, 0);
    await assert.rejects(refreshIn(tab, { network, only: await listen((_, reply) => reply.end()) }), /CORS/);
  });
}
