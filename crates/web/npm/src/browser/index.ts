import { LanternwayError, openOn } from "../client.js";
import type { Client, Options } from "../types.js";

export * from "../types.js";

const UNLOADED =
  "its worker didn't load; serve the package from the page's origin, and allow `worker-src 'self' data:`";

function startWorker(): Worker {
  try {
    // Bundlers look for just this expression.
    return new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  } catch (error) {
    throw new LanternwayError("library", `the client can't start: ${UNLOADED} (${error})`);
  }
}

/** Starts a client. Its guards and its list are kept in IndexedDB, where all tabs share them. */
export function open(options: Options & { network: string }): Promise<Client> {
  return openOn((hear) => {
    const worker = startWorker();
    worker.onmessage = (event) => hear(event.data);
    worker.onerror = (event) => hear({ fatal: event.message ?? UNLOADED });
    return { post: (call) => worker.postMessage(call), stop: () => worker.terminate() };
  }, options);
}
