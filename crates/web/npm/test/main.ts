import assert from "node:assert/strict";
import { after, describe } from "node:test";
import { open } from "lanternway";
import { inChromium } from "./browser.js";
import { withoutCaches } from "./mirrors.js";
import { inNode } from "./node.js";
import { PLACES } from "./places.js";
import { inPrograms } from "./programs.js";
import { endAll, startNetwork, until } from "./rig.js";
import { onRealDisk, withFaultyStorage } from "./storage.js";
import { keepsItsPromises } from "./stores.js";

const network = await startNetwork("--relays", "400", "--caches", "6");
const first = await open({ network: network.text, stateDir: null });
await until(() => first.path({ port: 443 }).catch(() => null));
await first.close();

/** They are run one after another, since together they would make the network late. */
const PARTS: Record<string, () => void> = {
  package() {
    describe("in Node", () => inNode(network));
    describe("without caches", () => withoutCaches(network));
    describe("in Chromium", { concurrency: 2 }, () => {
      withFaultyStorage(network);
      inChromium(network);
    });
  },
  programs: () => inPrograms(network),
  stores() {
    onRealDisk(network);
    for (const [name, newPlace] of Object.entries(PLACES))
      describe(`of ${name}`, { concurrency: 4 }, () => keepsItsPromises(() => newPlace(network.text)));
  },
};

// Most of a test is spent waiting for a period.
const part = process.argv[2] ?? "";
describe(`the ${part}`, { concurrency: true, timeout: part === "stores" ? 240_000 : 120_000 }, () => {
  after(endAll);
  (PARTS[part] ?? assert.fail(`no part is called ${part}`))();
});
