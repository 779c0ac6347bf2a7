import { inspect } from "node:util";

/** Where Node and each copy of `undici` keep the agent that makes this thread's connections for `fetch`. */
const DISPATCHERS = [1, 2].map((version) => Symbol.for(`undici.globalDispatcher.${version}`));

/** The kind and the options of this thread's agent. An agent itself can't be given to another thread. */
export function describeAgent(): string {
  // Node makes its own at the first use of anything that belongs to `fetch`.
  new Headers();
  const describe = (agent: object): unknown[] => {
    const options = Object.getOwnPropertySymbols(agent).find((it) => it.description === "options");
    return [agent.constructor.name, options && Reflect.get(agent, options)];
  };
  return inspect(
    DISPATCHERS.map((key) => describe(Reflect.get(globalThis, key) ?? {})),
    { depth: 3 },
  );
}

export const OTHER_AGENT =
  "this program has given `fetch` an agent or a proxy that the client's worker would bypass; " +
  "set it in a module that `node --require` loads, which the worker loads too";
