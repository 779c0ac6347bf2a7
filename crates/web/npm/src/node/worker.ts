import { readFile } from "node:fs/promises";
import { resolve, sep } from "node:path";
import tls from "node:tls";
import { parentPort, workerData } from "node:worker_threads";
import { serve } from "../serve.js";
import { describeAgent, OTHER_AGENT } from "./agent.js";
import { disk } from "./disk.js";

// A resumed session would link two visits to a mirror. `fetch` has no option for that, and its agent may be a
// proxy's. This changes only the worker's own copy of the module.
tls.connect = new Proxy(tls.connect, {
  apply(connect, self, args) {
    const afresh = args.map((it) => (it?.session ? { ...it, session: undefined } : it));
    return Reflect.apply(connect, self, afresh);
  },
});

const answer = serve({
  wasm: () => readFile(new URL("../wasm/lanternway_bg.wasm", import.meta.url)),
  post: (answer) => parentPort?.postMessage(answer),
  files(options) {
    if (describeAgent() !== workerData.agent) throw { kind: "input", message: OTHER_AGENT };
    // The program may change its working directory later, and WebAssembly knows no other separator.
    if (typeof options.stateDir === "string") options.stateDir = resolve(options.stateDir).replaceAll(sep, "/");
    return disk;
  },
});
parentPort?.on("message", answer);
