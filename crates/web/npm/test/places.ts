/** The three stores, each with a way to start clients on it and to give them faults. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync, rmSync, truncateSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import type { Client } from "lanternway";
import { calling, clientIn } from "./guards.js";
import { endings, newFolder, openTab, preludes, startBrowser, startSite, withFaultyDisk } from "./rig.js";

/** A `stalled` store takes a write and doesn't finish it. A `hung` one doesn't even read. */
export type Fault = "full" | "read-only" | "stalled" | "hung" | `kill-${number}`;

export interface Running {
  /** It is dormant. After a kill, its calls say that "it has ended". */
  client: Client;
  setFaults(...faults: Fault[]): Promise<void>;
  kill(): Promise<unknown>;
}

/** One folder or database, which doesn't exist at first. */
export interface Place {
  start(...faults: Fault[]): Promise<Running>;
  damageLists(): Promise<void>;
}

export const PLACES: Record<string, (network: string) => Promise<Place>> = {
  "a native client": async (network) =>
    folderFor((state_dir) => [
      "python3",
      "-B",
      resolve("native.py"),
      JSON.stringify({ network, state_dir, dormant: true }),
    ]),
  Node: async (network) =>
    folderFor((stateDir) => [
      process.execPath,
      "--input-type=module",
      "--eval",
      `import { open } from "lanternway";
      import { createInterface } from "node:readline";
      const client = await open(${JSON.stringify({ network, stateDir, dormant: true })});
      for await (const line of createInterface(process.stdin)) {
        const [method, ...args] = JSON.parse(line);
        const answer = client[method](...args).then((value) => ({ value }), ({ kind, message }) => ({ kind, message }));
        console.log(JSON.stringify(await answer));
      }`,
    ]),
  Chromium: database,
};

function folderFor(command: (folder: string) => [string, ...string[]]): Place {
  const folder = join(newFolder(), "app", "state");
  async function start(...faults: Fault[]): Promise<Running> {
    const [cwd, [program, ...words]] = [newFolder(), command(folder)];
    async function setFaults(...faults: string[]): Promise<void> {
      for (const fault of faults) writeFileSync(join(cwd, fault), "");
      for (const fault of readdirSync(cwd)) if (!faults.includes(fault)) rmSync(join(cwd, fault));
    }
    await setFaults(...faults);
    const child = spawn(program, words, { cwd, env: withFaultyDisk(folder), stdio: ["pipe", "pipe", "inherit"] });
    const [exit, lines] = [once(child, "exit"), createInterface(child.stdout)[Symbol.asyncIterator]()];
    const kill = async () => child.kill("SIGKILL") && exit;
    endings.push(kill);
    child.stdin.on("error", kill);
    const client = calling(async (method, args) => {
      child.stdin.write(`${JSON.stringify([method, ...args])}\n`);
      return JSON.parse((await lines.next()).value ?? '{ "message": "it has ended" }');
    });
    await client.status();
    return { client, setFaults, kill };
  }
  async function damageLists(): Promise<void> {
    for (const name of readdirSync(folder)) if (name.startsWith("document")) truncateSync(join(folder, name), 9);
  }
  return { start, damageLists };
}

/** It runs in the worker, and takes its faults from its page. */
function giveDatabaseFaults(): void {
  const { open } = IDBFactory.prototype;
  const { put } = IDBObjectStore.prototype;
  let [faults, writes] = [[] as string[], 0];
  addEventListener("message", (event) => {
    if (!Array.isArray(event.data)) return;
    faults = event.data;
    event.stopImmediatePropagation();
  });
  function holdWhile(fault: string, store: IDBObjectStore): void {
    if (faults.includes(fault)) store.count().onsuccess = () => holdWhile(fault, store);
    else if (faults.includes("full")) store.transaction.abort();
  }
  IDBFactory.prototype.open = function (this: IDBFactory, ...args) {
    const opening = open.apply(this, args);
    const lock = () => opening.result.transaction("files", "readwrite").objectStore("files");
    opening.addEventListener("success", () => faults.includes("hung") && holdWhile("hung", lock()));
    return opening;
  };
  IDBObjectStore.prototype.put = function (this: IDBObjectStore, value, key) {
    if (faults.includes("read-only")) throw new DOMException("", "ReadOnlyError");
    const request = put.call(this, value, key);
    if (key !== "index") return request;
    request.onsuccess = () => holdWhile("stalled", this);
    this.transaction.addEventListener("complete", (event) => {
      if (!faults.includes(`kill-${++writes}`)) return;
      event.stopImmediatePropagation();
      postMessage({ fatal: "it has ended" });
    });
    return request;
  };
}

async function database(network: string): Promise<Place> {
  const [browser, { url }] = [await startBrowser(), await startSite(".")];
  preludes.set(url, giveDatabaseFaults);
  async function start(...faults: Fault[]): Promise<Running> {
    const tab = await openTab(browser, url);
    const worker = await tab.evaluateHandle(async (network) => {
      const started: Worker[] = [];
      globalThis.Worker = class extends Worker {
        readonly number = started.push(this);
      };
      globalThis.client = await lanternway.open({ network, stateDir: "state", dormant: true });
      return started[0];
    }, network);
    const setFaults = (...faults: Fault[]) => worker.evaluate((it, faults) => it?.postMessage(faults), faults);
    await setFaults(...faults);
    return { client: clientIn(tab), setFaults, kill: () => tab.close() };
  }
  async function damageLists(): Promise<void> {
    await (await openTab(browser, url)).evaluate(async () => {
      const opening = indexedDB.open("state");
      await new Promise((resolve) => opening.addEventListener("success", resolve));
      const store = opening.result.transaction("files", "readwrite").objectStore("files");
      const index = store.get("index");
      index.onsuccess = () => {
        for (const [name, key] of index.result) if (name.startsWith("document")) store.put([new Uint8Array(9)], key);
      };
      await new Promise((resolve) => store.transaction.addEventListener("complete", resolve));
    });
  }
  return { start, damageLists };
}
