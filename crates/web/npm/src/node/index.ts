import { Worker } from "node:worker_threads";
import { openOn } from "../client.js";
import { type Client, LanternwayError, type Options } from "../types.js";
import { describeAgent, OTHER_AGENT } from "./agent.js";

export * from "../types.js";

/** Starts a client. It keeps the program alive only while one of its calls is under way. */
export async function open(options: Options & { network: string }): Promise<Client> {
  if (options?.stateDir === undefined) {
    const advice =
      "give `stateDir`, a folder in which the guards outlast a restart, or null to draw new ones each time";
    throw new LanternwayError("input", advice);
  }
  return openOn((hear) => {
    // It inherits all the program's flags, since one may set a proxy. With `--input-type` it can't start at a file.
    const source = `import ${JSON.stringify(new URL("./worker.js", import.meta.url))}`;
    const agent = describeAgent();
    const worker = new Worker(new URL(`data:text/javascript,${encodeURIComponent(source)}`), { workerData: { agent } });
    const checkAgent = (): boolean => {
      const isSame = describeAgent() === agent;
      if (!isSame) queueMicrotask(() => hear({ fatal: OTHER_AGENT }));
      return isSame;
    };
    worker.on("message", hear).on("error", (error) => hear({ fatal: String(error) }));
    return {
      post: (call) => checkAgent() && worker.postMessage(call),
      setAwaited: (isAwaited) => (isAwaited ? worker.ref() : worker.unref()),
      stop: () => worker.terminate(),
    };
  }, options);
}
