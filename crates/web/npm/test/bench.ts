/**
 * Times a cold start, a refresh, a restart and a path in Chromium and in Node, beside `lanternway fetch`.
 *
 * Usage: .ci/web bench RELAYS list|map [PERIODS]. LANTERNWAY must be from
 * `cargo build --release -p lanternway -p lanternway-server --bins --examples`.
 */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { setTimeout } from "node:timers/promises";
import * as own from "lanternway";
import { endAll, LANTERNWAY, newFolder, openTab, start, startBrowser, startSite, until } from "./rig.js";

type Times = Record<string, number>;
type Job = { network: string; only: string; cold: string; warm: string };

const [relays = "8000", holds = "list", periods = "7"] = process.argv.slice(2);
const PERIOD_S = 6;
const ADDRESS = "127.0.0.1:9030";
globalThis.lanternway = own;

/** It is also sent to the page, so it uses nothing from outside. */
async function measure({ network, only, cold, warm }: Job): Promise<Times> {
  const times: Times = {};
  let [tick, block] = [performance.now(), 0];
  const ticks = setInterval(() => {
    block = Math.max(block, performance.now() - tick);
    tick = performance.now();
  }, 1);
  async function time<T>(what: string, work: () => Promise<T>, count = 1): Promise<void> {
    const began = performance.now();
    for (let done = 0; done < count; done++) await work();
    times[what] = (performance.now() - began) / count;
  }
  const open = (stateDir: string) => lanternway.open({ network, only, stateDir, dormant: true });
  const opened: own.Client[] = [];
  for (const [what, via] of [
    ["cold start", "snapshot"],
    ["restart", "unchanged"],
  ] as const) {
    await time(what, async () => {
      const client = await open(cold);
      if ((await client.refresh()).via !== via) throw new Error(`a ${what} was not ${via}`);
      await client.path({ port: 443 });
      opened.push(client);
    });
    await opened.pop()?.close();
  }
  globalThis.client ??= await open(warm);
  await time("refresh", () => client.refresh());
  await time("path", () => client.path({ port: 443 }), 1000);
  clearInterval(ticks);
  await time("1,000 paths at once", () => Promise.all(Array.from({ length: 1000 }, () => client.path({ port: 443 }))));
  return { ...times, "longest block": block };
}

function measureNative({ only, cold, warm }: Job): Times {
  const time = (state: string): number => {
    const began = performance.now();
    execFileSync(LANTERNWAY, ["fetch", "--network", file, "--from", only, "--state", state, "--map"], {
      stdio: "pipe",
    });
    return performance.now() - began;
  };
  return { "cold start": time(cold), restart: time(cold), refresh: time(warm) };
}

const folder = newFolder();
const [file, only] = [join(folder, "network.toml"), `http://${ADDRESS}`];
const publish = () => fetch(`${only}/publish${holds === "map" ? "?key-proofs" : ""}`, { method: "POST" });
try {
  const page = await openTab(await startBrowser(), (await startSite(".")).url);
  start(join(dirname(LANTERNWAY), "examples/origin"), folder, ADDRESS, "1", relays, `${PERIOD_S}`);
  await until(() => publish().catch(() => null));
  const network = readFileSync(file, "utf8");
  const genesis = Date.parse(/genesis = "?([^"\s]+)/.exec(network)?.[1] ?? "");
  const hosts = { native: measureNative, Node: measure, Chromium: (job: Job) => page.evaluate(measure, job) };
  const runs: Record<string, number[]> = {};
  for (let period = 0; period <= Number(periods); period++) {
    await setTimeout(genesis + period * PERIOD_S * 1000 + 20 - Date.now());
    // The server makes the snapshot for whoever asks first.
    await (await fetch(`${only}/v1/map/update/0`)).arrayBuffer();
    for (const [host, run] of Object.entries(hosts)) {
      const times = await run({ network, only, cold: newFolder(), warm: join(folder, host) });
      // In the first period, the warm clients are cold too.
      for (const [what, ms] of Object.entries(period > 0 ? times : { "first start": times["cold start"] ?? 0 })) {
        runs[`${what}, ${host}`] = [...(runs[`${what}, ${host}`] ?? []), ms].sort((one, other) => one - other);
      }
    }
    assert.ok((await publish()).ok);
  }
  for (const [what, all] of Object.entries(runs).sort()) {
    console.log(`${what}: ${all[all.length >> 1]?.toFixed(2)} ms, at most ${all.at(-1)?.toFixed(2)}`);
  }
} finally {
  await endAll();
}
