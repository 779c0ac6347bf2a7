import assert from "node:assert/strict";
import { mkdtempSync, readlinkSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { it } from "node:test";
import type { Page } from "playwright-core";
import { refreshIn } from "./browser.js";
import { assertSameGuards, clientIn, guardsAfterRefresh, guardsFrom, guardsIn } from "./guards.js";
import {
  type Network,
  openTab,
  preludes,
  startBrowser,
  startBrowserIn,
  startSite,
  until,
  withFaultyDisk,
} from "./rig.js";

/** Has each later worker of this tab run `fault` first. */
async function reloadWith(tab: Page, fault: () => void): Promise<void> {
  preludes.set(new URL(tab.url()).origin, fault);
  await tab.reload();
}

function outcomeOfFlush(tab: Page): Promise<string> {
  return tab.evaluate(() =>
    client.flush().then(
      () => "stored",
      (error) => error.kind,
    ),
  );
}

export function withFaultyStorage({ text: network, cache }: Network): void {
  const newTab = async () => openTab(await startBrowser(), (await startSite(".")).url);

  it("confirms no list that is over the quota", async () => {
    const tab = await newTab();
    const tools = await tab.context().newCDPSession(tab);
    await tools.send("Storage.overrideQuotaForOrigin", { origin: new URL(tab.url()).origin, quotaSize: 20_000 });
    const text = await (await fetch(new URL("/v1/document", cache))).text();
    const imported = await tab.evaluate(
      async ({ network, text }) => {
        globalThis.client = await lanternway.open({ network, dormant: true });
        return client.importList(new TextEncoder().encode(text)).catch((error) => error.kind);
      },
      { network, text },
    );
    assert.deepEqual([imported, await outcomeOfFlush(tab)], ["storage", "storage"]);
  });

  it("stops trying, and says so, when no write is taken", async () => {
    const tab = await newTab();
    await reloadWith(tab, () => {
      IDBObjectStore.prototype.put = function (this: IDBObjectStore) {
        const request = this.count();
        request.onsuccess = () => this.transaction.abort();
        return request as IDBRequest;
      };
    });
    await refreshIn(tab, { network });
    assert.match(`${await tab.evaluate(async () => (await client.status()).unsaved)}`, /IndexedDB failed/);
    assert.equal(await outcomeOfFlush(tab), "storage");
  });

  it("keeps its guards, and stores a list again, when the stored one can't be read", async () => {
    const tab = await newTab();
    await refreshIn(tab, { network });
    const guards = await guardsIn(tab);
    await reloadWith(tab, () => {
      const get = IDBObjectStore.prototype.get;
      let index: Map<string, unknown> | undefined;
      IDBObjectStore.prototype.get = function (this: IDBObjectStore, key) {
        if ([...(index ?? [])].some(([name, it]) => it === key && name.startsWith("document")))
          this.transaction.abort();
        const request = get.call(this, key);
        request.addEventListener("success", () => {
          index ??= request.result;
        });
        return request;
      };
    });
    assert.equal((await refreshIn(tab, { network })).via, "snapshot");
    assertSameGuards(guards, await guardsIn(tab));
    assert.equal(await outcomeOfFlush(tab), "stored");
  });

  it("gives up opening a database that never answers", async () => {
    const tab = await newTab();
    await reloadWith(tab, () => {
      IDBFactory.prototype.open = () => ({}) as IDBOpenDBRequest;
    });
    await assert.rejects(refreshIn(tab, { network }), /storage has taken over 20 s/);
  });

  it("says what to do if the package comes from another origin", async () => {
    const url = `${(await startSite(".")).url}/node_modules/lanternway/dist/browser/index.js`;
    const opening = (await newTab()).evaluate(async (it) => (await import(it.url)).open({ network: it.network }), {
      url,
      network,
    });
    await assert.rejects(opening, /serve the package from the page's origin/);
  });
}

export function onRealDisk({ text: network }: Network): void {
  it("confirms a list on a real disk only once that has synced it, and has it and its guards after a kill", async () => {
    const [profile, { url }] = [mkdtempSync(join(`${process.env.REAL_DISK}`, "profile-")), await startSite(".")];
    const tab = await openTab(await startBrowserIn(withFaultyDisk("IndexedDB"), profile), url);
    const own = clientIn(tab);
    // Other programs may keep a real disk busy for any time.
    const flush = () => until(async () => (await outcomeOfFlush(tab)) === "stored");
    await refreshIn(tab, { network });
    await flush();
    const guards = await guardsAfterRefresh(own);
    writeFileSync("unsynced", "");
    const { period } = await until(() => own.refresh().then((it) => (it.via === "unchanged" ? null : it)));
    const { unsaved } = await own.status();
    rmSync("unsynced");
    assert.match(`${unsaved}`, /over 4 s/);
    await flush();
    // The browser leads a group, which has all its processes.
    const closed = tab.context().waitForEvent("close");
    process.kill(-Number(/\d+$/.exec(readlinkSync(join(profile, "SingletonLock")))?.[0]), "SIGKILL");
    await closed;
    const next = await openTab(await startBrowser(profile), url);
    await next.evaluate(async (network) => {
      globalThis.client = await lanternway.open({ network, dormant: true });
    }, network);
    assertSameGuards(guards, await guardsFrom(period, clientIn(next)));
  });
}
