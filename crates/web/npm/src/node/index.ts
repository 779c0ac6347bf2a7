import { Worker } from "node:worker_threads";
import { openOn } from "../client.js";
import { type Client, LanternwayError, type Options } from "../types.js";

export * from "../types.js";

/** Starts a client. It keeps the program alive only while one of its calls is under way. */
export async function open(options: Options & { network: string }): Promise<Client> {
  if (options?.stateDir === undefined) {
    const advice =
      "give `stateDir`, a folder in which the guards outlast a restart, or null to draw new ones each time";
    throw new LanternwayError("input", advice);
  }
  return openOn((hear) => {
    // Some of the program's own flags, such as `--input-type`, would stop a worker.
    const worker = new Worker(new URL("./worker.js", import.meta.url), { execArgv: [] });
    worker.on("message", hear).on("error", (error) => hear({ fatal: String(error) }));
    return {
      post: (call) => worker.postMessage(call),
      setAwaited: (isAwaited) => (isAwaited ? worker.ref() : worker.unref()),
      stop: () => worker.terminate(),
    };
  }, options);
}
