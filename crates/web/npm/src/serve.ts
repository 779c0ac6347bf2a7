/** The worker's side, which runs the WebAssembly. */

import { awakeMs, type Backlog, type Files, GLANCE_MS, PATIENCE_S, STORAGE_LIMIT_S, stallOf } from "./files.js";
import type { Answer, Call, Failure } from "./messages.js";
import load, { type Core, type InitInput, type Options, open, reportPanics } from "./wasm/lanternway.js";

export interface Host {
  wasm(): Promise<InitInput>;
  post(answer: Answer): void;
  /** The state folder, which it names in `options`. It calls `saveAgain` if what it has taken is lost. */
  files(options: Options, saveAgain: () => void): Files;
  backlog?(): Backlog | undefined;
  /** How often a busy program has held a request up. */
  holdUps?(): number;
}

/** For what can't do without the storage. `work` may also block this thread, and so keep any timer from firing. */
function inTime<T>(work: () => Promise<T>): Promise<T> {
  const failure: Failure = { kind: "storage", message: stallOf(STORAGE_LIMIT_S) };
  const deadline = awakeMs() + 1000 * STORAGE_LIMIT_S;
  let timer: ReturnType<typeof setInterval>;
  return new Promise<T>((resolve, reject) => {
    timer = setInterval(() => awakeMs() < deadline || reject(failure), GLANCE_MS);
    work().then((value) => (awakeMs() < deadline ? resolve(value) : reject(failure)), reject);
  }).finally(() => clearInterval(timer));
}

export function serve(host: Host): (call: Call) => Promise<void> {
  let core: Core;
  /** Whether the client has had guards at a time when no write was under way, as none is at the start of a turn. */
  let hadGuards = false;
  const wasCutShort = () => host.backlog?.()?.wasCutShort;

  async function start(options: Options): Promise<string[]> {
    await load({ module_or_path: host.wasm() });
    reportPanics((fatal: string) => host.post({ fatal }));
    // The status tells of a failure.
    const files = host.files(options, () => core?.flush().catch(() => {}));
    const turn = files.turn.bind(files);
    await inTime(
      () =>
        new Promise((resolve, reject) =>
          turn(() => {
            try {
              core = open(options, files);
              resolve(core);
            } catch (error) {
              reject(error);
            }
          }),
        ),
    );
    hadGuards = core.__hasGuards();
    files.turn = (work) =>
      turn(() => {
        if (!wasCutShort()) hadGuards = core.__hasGuards();
        work();
      });
    const names = Object.getOwnPropertyNames(Object.getPrototypeOf(core));
    return names.filter((name) => !/^(constructor$|free$|__)/.test(name));
  }

  /** The client knows nothing of a write that is still under way. Of one that has failed, it has been told. */
  async function unsaved(): Promise<string | null> {
    const backlog = host.backlog?.();
    for (let awaited: unknown; awaited !== backlog?.stored; await awaited) awaited = backlog?.stored;
    const stall = backlog?.isBusy ? stallOf(PATIENCE_S) : null;
    return core.status().unsaved ?? stall;
  }

  async function perform(method: string, args: unknown[]): Promise<unknown> {
    if (method === "open") return start(args[0] as Options);
    const call = async () => Reflect.get(core, method).apply(core, args);
    if (!host.backlog?.()?.isBusy && !wasCutShort()) hadGuards = core.__hasGuards();
    const holdUps = host.holdUps?.();
    // No server is to blame for that.
    if (method === "refresh")
      return call().catch((error) => (host.holdUps?.() === holdUps ? Promise.reject(error) : call()));
    const idle = async () => host.backlog?.()?.idle();
    // First guards that a kill could lose would be drawn again at each start.
    if ((method === "path" || method === "guards") && !hadGuards && core.__hasGuards()) {
      await inTime(idle);
      if (wasCutShort()) throw { kind: "storage", message: stallOf(PATIENCE_S) } satisfies Failure;
    }
    const value = await (method === "flush" ? inTime(() => call().then(idle)) : call());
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
