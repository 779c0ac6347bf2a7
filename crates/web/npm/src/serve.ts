/** The worker's side, which runs the WebAssembly. */

import type { Files } from "./files.js";
import type { Answer, Call, Failure } from "./messages.js";
import load, { type Core, type InitInput, type Options, open, reportPanics } from "./wasm/lanternway.js";

export interface Host {
  wasm(): Promise<InitInput>;
  post(answer: Answer): void;
  /** The state folder, which it names in `options`. It calls `saveAgain` if what it has taken is lost. */
  files(options: Options, saveAgain: () => void): Files;
  /** Waits until what the client has written is stored, if that isn't so at once. */
  stored?(): Promise<unknown>;
}

export function serve(host: Host): (call: Call) => Promise<void> {
  let core: Core;

  async function start(options: Options): Promise<string[]> {
    await load({ module_or_path: host.wasm() });
    reportPanics((fatal: string) => host.post({ fatal }));
    // The status tells of a failure.
    const files = host.files(options, () => core?.flush().catch(() => {}));
    await new Promise((resolve, reject) =>
      files.turn(() => {
        try {
          core = open(options, files);
          resolve(core);
        } catch (error) {
          reject(error);
        }
      }),
    );
    const names = Object.getOwnPropertyNames(Object.getPrototypeOf(core));
    return names.filter((name) => !/^(constructor$|free$|__)/.test(name));
  }

  return async ({ id, method, args }) => {
    let answer: Answer;
    try {
      const result = method === "open" ? start(args[0] as Options) : Reflect.get(core, method).apply(core, args);
      answer = { id, value: await result };
    } catch (error) {
      const { kind = "library", message = String(error) } = error as Partial<Failure>;
      answer = { id, failure: { kind, message } };
    }
    // The program may end as soon as it has used a list or a guard.
    await host.stored?.();
    host.post(answer);
  };
}
