import { MessageChannel, Worker } from "node:worker_threads";
import { openOn } from "../client.js";
import type { Answer } from "../messages.js";
import { type Client, LanternwayError, type Options } from "../types.js";
import type { DiskLine } from "./disk.js";
import { chosenOlderAgent } from "./older-agent.js";
import { type Errand, runErrand } from "./requests.js";

export * from "../types.js";

/** Time for a write to finish. A disk that hangs is not waited for. */
const CLOSING_TIME_MS = 1000;

/** Starts a client. It keeps the program alive only while one of its calls, or a save, is under way. */
export async function open(options: Options & { network: string }): Promise<Client> {
  if (options?.stateDir === undefined) {
    const advice =
      "give `stateDir`, a folder in which the guards outlast a restart, or null to draw new ones each time";
    throw new LanternwayError("input", advice);
  }
  // Each request would be refused too, but only after this had seemed to succeed.
  chosenOlderAgent();
  return openOn((hear) => {
    const [{ port1, port2 }, bell] = [new MessageChannel(), new Int32Array(new SharedArrayBuffer(4))];
    const worker = startThread(new URL("./worker.js", import.meta.url), { port: port1, bell }, hear);
    worker.on("message", (it: Answer | Errand) => ("url" in it ? runErrand(it) : hear(it)));
    const awaitDisk = options.stateDir === null ? undefined : startDisk({ port: port2, bell }, hear);
    return {
      post: (call) => worker.postMessage(call),
      setAwaited: (isAwaited) => (isAwaited ? worker.ref() : worker.unref()),
      stop: () => worker.terminate().then(awaitDisk),
    };
  }, options);
}

/** The thread ends by itself after the worker. The function that is returned waits for that. */
function startDisk(line: DiskLine, hear: (answer: Answer) => void): () => Promise<void> {
  const disk = startThread(new URL("./disk.js", import.meta.url), line, hear);
  disk.on("message", (isSaving) => (isSaving ? disk.ref() : disk.unref())).unref();
  const ended = new Promise<void>((resolve) => disk.once("exit", () => resolve()));
  return () =>
    new Promise((resolve) => {
      const timer = setTimeout(resolve, CLOSING_TIME_MS);
      ended.then(resolve).finally(() => clearTimeout(timer));
    });
}

/** It gets none of the program's flags, from the command line or the environment, or it would run their preloads too. */
function startThread(file: URL, workerData: DiskLine, hear: (answer: Answer) => void): Worker {
  const thread = new Worker(file, { execArgv: [], env: {}, workerData, transferList: [workerData.port] });
  return thread.on("error", (error) => hear({ fatal: String(error) }));
}
