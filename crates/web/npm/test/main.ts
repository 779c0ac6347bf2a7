import { after, describe } from "node:test";
import { open } from "lanternway";
import { inChromium } from "./browser.js";
import { withoutCaches } from "./mirrors.js";
import { inNode } from "./node.js";
import { endAll, startNetwork, until } from "./rig.js";
import { withFaultyStorage } from "./storage.js";

const network = await startNetwork("--relays", "400", "--caches", "6");
const first = await open({ network: network.text, stateDir: null });
await until(() => first.path({ port: 443 }).catch(() => null));
await first.close();

// Most of a test is spent waiting for a period.
describe("the package", { concurrency: true, timeout: 120_000 }, () => {
  after(endAll);
  describe("in Node", () => inNode(network));
  describe("without caches", () => withoutCaches(network));
  describe("in Chromium", { concurrency: 2 }, () => {
    withFaultyStorage(network);
    inChromium(network);
  });
});
