import { readFile } from "node:fs/promises";
import { resolve, sep } from "node:path";
import { parentPort } from "node:worker_threads";
import { serve } from "../serve.js";
import { disk } from "./disk.js";

const answer = serve({
  wasm: () => readFile(new URL("../wasm/lanternway_bg.wasm", import.meta.url)),
  post: (answer) => parentPort?.postMessage(answer),
  files(options) {
    // The program may change its working directory later, and WebAssembly knows no other separator.
    if (typeof options.stateDir === "string") options.stateDir = resolve(options.stateDir).replaceAll(sep, "/");
    return disk;
  },
});
parentPort?.on("message", answer);
