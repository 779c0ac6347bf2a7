/**
 * A proxy that the program has set through undici 6, where Node carries undici 8.
 *
 * The two keep the global dispatcher in different places. So that `fetch` would connect directly, and its first use
 * would even replace the program's dispatcher.
 */

const OLDER = Symbol.for("undici.globalDispatcher.1");
const NEWER = Symbol.for("undici.globalDispatcher.2");

interface Dispatcher {
  dispatch(options: object, handler: object): boolean;
}
type Handler = Record<string, ((controller: object, ...rest: unknown[]) => void) | undefined>;

const places = globalThis as { [OLDER]?: Dispatcher; [NEWER]?: Dispatcher };

// Node loads its undici now, or the program could have it do so at any time, and lose its dispatcher.
if (Number.parseInt(`${process.versions.undici}`, 10) >= 8) {
  const older = places[OLDER];
  new Headers();
  // An empty place stays empty, or undici 6 would adopt Node's agent, which refuses some of its options.
  places[OLDER] = older;
}

/** Calls `start`, in which Node's `fetch` uses the older dispatcher if that is the program's choice. */
export function withProgramsAgent<T>(start: () => T): T {
  const older = places[OLDER];
  if (!older || older === places[NEWER] || older.constructor.name === "Dispatcher1Wrapper") return start();
  const newer = places[NEWER];
  // The newer one may hold a proxy unless it is plain. Then it gives way only to what is sure to be one.
  if (!newer || (newer.constructor.name !== "Agent" && older.constructor.name !== "ProxyAgent")) return start();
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
