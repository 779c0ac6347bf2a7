/** The worker's side, which runs the WebAssembly. */

import type { Files } from "./files.js";
import type { Answer, Call, Failure } from "./messages.js";
import load, { type Core, type InitInput, type Options, open, reportPanics } from "./wasm/lanternway.js";

export interface Host {
  wasm(): Promise<InitInput>;
  post(answer: Answer): void;
  /** The state folder, which it names in `options`. It calls `saveAgain` if what it has taken is lost. */
  files(options: Options, saveAgain: () => void): Files;
  backlog?(): Backlog | undefined;
}

/** What the client has written, where that isn't stored at once. */
export interface Backlog {
  readonly isBusy: boolean;
  /** Settles when it is stored, has failed to be, or has stalled. */
  readonly stored: Promise<unknown>;
  /** The same, however long it stalls. */
  idle(): Promise<void>;
}

/** For `open` and `flush`, which can't do without the storage. The native libraries give `open` as long. */
const STORAGE_LIMIT_S = 20;

function inTime<T>(work: Promise<T>): Promise<T> {
  const failure: Failure = { kind: "storage", message: `the storage has taken over ${STORAGE_LIMIT_S} s` };
  return new Promise((resolve, reject) => {
    const timer = setTimeout(reject, 1000 * STORAGE_LIMIT_S, failure);
    work.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

export function serve(host: Host): (call: Call) => Promise<void> {
  let core: Core;

  async function start(options: Options): Promise<string[]> {
    await load({ module_or_path: host.wasm() });
    reportPanics((fatal: string) => host.post({ fatal }));
    // The status tells of a failure.
    const files = host.files(options, () => core?.flush().catch(() => {}));
    const opened = new Promise((resolve, reject) =>
      files.turn(() => {
        try {
          core = open(options, files);
          resolve(core);
        } catch (error) {
          reject(error);
        }
      }),
    );
    await inTime(opened);
    const names = Object.getOwnPropertyNames(Object.getPrototypeOf(core));
    return names.filter((name) => !/^(constructor$|free$|__)/.test(name));
  }

  /** The client knows nothing of a write that is still under way. Of one that has failed, it has been told. */
  async function unsaved(): Promise<string | null> {
    const backlog = host.backlog?.();
    for (let awaited: unknown; awaited !== backlog?.stored; await awaited) awaited = backlog?.stored;
    const stall = backlog?.isBusy ? "the storage has taken over 4 s" : null;
    return core.status().unsaved ?? stall;
  }

  async function perform(method: string, args: unknown[]): Promise<unknown> {
    if (method === "open") return start(args[0] as Options);
    const call = async () => Reflect.get(core, method).apply(core, args);
    const value = await (method === "flush" ? inTime(call().then(() => host.backlog?.()?.idle())) : call());
    if (method === "status" || method === "listAfter") return { ...value, unsaved: await unsaved() };
    if (method === "flush" || method === "importList") {
      const message = await unsaved();
      if (message) throw { kind: "storage", message } satisfies Failure;
    }
    // The save of a new pin may find that another tab has pinned this guard.
    if (method === "keys" && host.backlog?.()?.isBusy) return unsaved().then(call);
    return value;
  }

  return async ({ id, method, args }) => {
    let answer: Answer;
    try {
      answer = { id, value: await perform(method, args) };
    } catch (error) {
      const { kind = "library", message = String(error) } = error as Partial<Failure>;
      answer = { id, failure: { kind, message } };
    }
    // The program may end as soon as it has used a list or a guard.
    await host.backlog?.()?.stored;
    host.post(answer);
  };
}
