import { serve } from "../serve.js";
import { networkId } from "../wasm/lanternway.js";
import { Database } from "./database.js";
import { fetchNamelessly, ownFetch } from "./nameless.js";

Object.assign(globalThis, { fetch: fetchNamelessly });

let database: Database | undefined;

const answer = serve({
  wasm: () => ownFetch(new URL("../wasm/lanternway_bg.wasm", import.meta.url)),
  post: (answer) => postMessage(answer),
  files(options, saveAgain) {
    const usual = `lanternway-${networkId(options)}`;
    if (options.stateDir === undefined) options.stateDir = usual;
    database = new Database(options.stateDir, saveAgain);
    return database;
  },
  backlog: () => database,
});
addEventListener("message", (event) => answer(event.data));
