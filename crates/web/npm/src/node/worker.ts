import { readFile } from "node:fs/promises";
import { resolve, sep } from "node:path";
import { type MessagePort, parentPort, workerData } from "node:worker_threads";
import { serve } from "../serve.js";
import { Folder } from "./folder.js";
import { fetchThrough, holdUps } from "./requests.js";

const program = parentPort as MessagePort;
let folder: Folder | undefined;

Object.assign(globalThis, { fetch: fetchThrough.bind(null, program) });

const answer = serve({
  wasm: () => readFile(new URL("../wasm/lanternway_bg.wasm", import.meta.url)),
  post: (answer) => program.postMessage(answer),
  files(options, saveAgain) {
    // The program may change its working directory later, and WebAssembly knows no other separator.
    if (typeof options.stateDir === "string") options.stateDir = resolve(options.stateDir).replaceAll(sep, "/");
    folder = new Folder(workerData, saveAgain);
    return folder;
  },
  holdUps: () => holdUps,
  backlog: () => folder,
});
program.on("message", answer);
