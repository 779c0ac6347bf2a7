/**
 * A proxy that the program has set through undici 6, where Node carries undici 8.
 *
 * The two keep the global dispatcher in different places. So that `fetch` would connect directly, and its first use
 * would even replace the program's dispatcher.
 */

import { LanternwayError } from "../types.js";

const OLDER = Symbol.for("undici.globalDispatcher.1");
const NEWER = Symbol.for("undici.globalDispatcher.2");

interface Dispatcher {
  dispatch(options: object, handler: object): boolean;
}
type Handler = Record<string, ((controller: object, ...rest: unknown[]) => void) | undefined>;

const places = globalThis as { [OLDER]?: Dispatcher; [NEWER]?: Dispatcher };

/** What undici 8 had already put in the place of an older dispatcher, which may have held a proxy. */
let usurper: Dispatcher | undefined;

// Node loads its undici now, or the program could have it do so at any time, and lose its dispatcher.
if (Number.parseInt(`${process.versions.undici}`, 10) >= 8) {
  const older = places[OLDER];
  // Symbols are listed in the order of their making, and undici 8 by itself makes the newer place first.
  const first = Object.getOwnPropertySymbols(globalThis).find((it) => it === OLDER || it === NEWER);
  if (first === OLDER && isWrapper(older)) usurper = older;
  new Headers();
  // An empty place stays empty, or undici 6 would adopt Node's agent, which refuses some of its options.
  places[OLDER] = older;
}

function isWrapper(dispatcher?: Dispatcher): boolean {
  return dispatcher?.constructor.name === "Dispatcher1Wrapper";
}

/** Whether it surely holds no proxy, like the one that undici 6 sets as it is imported. SOCKS takes an `Agent` too. */
function isBare(agent: Dispatcher): boolean {
  const { factory, options } = Object.fromEntries(
    Object.getOwnPropertySymbols(agent).map((it) => [it.description, Reflect.get(agent, it)]),
  );
  if (agent.constructor.name !== "Agent" || factory?.name !== "defaultFactory" || !options) return false;
  const { connect, interceptors, socketPath } = options;
  return typeof connect !== "function" && !(interceptors || socketPath || connect?.socketPath || connect?.path);
}

/** The older dispatcher, if that is the program's choice. It throws if any choice might bypass a proxy. */
export function chosenOlderAgent(): Dispatcher | undefined {
  const [older, newer] = [places[OLDER], places[NEWER]];
  if (!older || !newer || older === newer) return undefined;
  if (older === usurper && ["Agent", "EnvHttpProxyAgent"].includes(newer.constructor.name)) {
    const cause = "Node has removed the global dispatcher of an older undici, and any proxy in it";
    throw new LanternwayError("input", `${cause}: import lanternway before undici, or set the dispatcher again`);
  }
  if (isWrapper(older)) return undefined;
  // One that may hold a proxy gives way only to what is sure to be one, or to what reads the same environment.
  const readAlike = [older, newer].every((it) => it.constructor.name === "EnvHttpProxyAgent");
  if (isBare(newer) || older.constructor.name === "ProxyAgent" || readAlike) return older;
  if (isBare(older)) return undefined;
  const cause = "the global dispatchers of Node and of an older undici may each hold a proxy";
  throw new LanternwayError("input", `${cause}: set only one, with undici 8 or NODE_USE_ENV_PROXY`);
}

/** Calls `start`, in which Node's `fetch` uses the older dispatcher if that is the program's choice. */
export function withProgramsAgent<T>(start: () => T): T {
  const [older, newer] = [chosenOlderAgent(), places[NEWER]];
  if (!older) return start();
  places[NEWER] = { dispatch: (options, handler) => older.dispatch(options, asOlder(handler as Handler)) };
  try {
    return start();
  } finally {
    places[NEWER] = newer;
  }
}

function asOlder(handler: Handler): object {
  if (handler.onHeaders) return handler;
  let [isPaused, goOn] = [false, (): void => {}];
  const controller = {
    pause(): void {
      isPaused = true;
    },
    resume(): void {
      isPaused = false;
      goOn();
    },
  };
  return {
    onConnect: (abort: unknown) => handler.onRequestStart?.(Object.assign(controller, { abort })),
    onHeaders(status: number, rawHeaders: Buffer[], resume: () => void, statusText: string): boolean {
      goOn = resume;
      const pairs = rawHeaders.flatMap((name, at) =>
        at % 2 ? [] : [[`${name}`.toLowerCase(), `${rawHeaders[at + 1]}`]],
      );
      handler.onResponseStart?.(
        Object.assign(controller, { rawHeaders }),
        status,
        Object.fromEntries(pairs),
        statusText,
      );
      return !isPaused;
    },
    onData(bytes: Buffer): boolean {
      handler.onResponseData?.(controller, bytes);
      return !isPaused;
    },
    onComplete: () => handler.onResponseEnd?.(controller, {}),
    onError: (error: unknown) => handler.onResponseError?.(controller, error),
  };
}
