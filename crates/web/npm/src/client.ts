/** The program's side. It only passes calls to the worker, so the program's thread is never blocked. */

import type { Answer, Call, Kind } from "./messages.js";
import type { Core, Options } from "./wasm/lanternway.js";

/** Why a call failed. The message is fit for a user. */
export class LanternwayError extends Error {
  override readonly name = "LanternwayError";
  readonly kind: Kind;

  constructor(kind: Kind, message: string) {
    super(message);
    this.kind = kind;
  }
}

type Calls = {
  [Name in keyof Core as Exclude<Name, "free" | `__${string}` | symbol>]: (
    ...args: Parameters<Core[Name]>
  ) => Promise<Awaited<ReturnType<Core[Name]>>>;
};

/** Follows the list, and chooses paths from it. A call that fails gives a {@link LanternwayError}. */
export interface Client extends Calls {
  /** Stops at once. Calls under way fail, and nothing that has been used is lost. */
  close(): Promise<void>;
}

/** A worker, of either kind. */
export interface Line {
  post(call: Call): void;
  /** Whether the program must stay alive for it. */
  setAwaited?(isAwaited: boolean): void;
  stop(): unknown;
}

/** A worker gets only an object's own enumerable fields. Any other would be a wish or an option that is dropped. */
function checkPlain(value: unknown, name: string, seen: Set<unknown>): void {
  if (typeof value !== "object" || value === null || ArrayBuffer.isView(value) || seen.has(value)) return;
  seen.add(value);
  const kind = Object.prototype.toString.call(value).slice("[object ".length, -1);
  if (kind !== "Object" && kind !== "Array") throw new TypeError(`${name} is of the class ${kind}`);
  for (let holder = value; holder && kind === "Object"; holder = Object.getPrototypeOf(holder))
    for (const [key, field] of Object.entries(Object.getOwnPropertyDescriptors(holder))) {
      const isCopied = holder === value && field.enumerable;
      // An own field hides a default that is inherited. Frameworks mark objects by names that begin so.
      const isIdle =
        typeof field.value === "function" || key.startsWith("__") || (holder !== value && Object.hasOwn(value, key));
      if (!isCopied && !isIdle) throw new TypeError(`\`${key}\` is inherited, hidden or a class's getter`);
    }
  for (const [key, field] of Object.entries(value)) checkPlain(field, kind === "Array" ? name : `\`${key}\``, seen);
}

export async function openOn(start: (hear: (answer: Answer) => void) => Line, options: Options): Promise<Client> {
  const waiting = new Map<number, { resolve(value: unknown): void; reject(error: Error): void }>();
  let lastId = 0;
  let ended: LanternwayError | undefined;

  async function end(cause: string): Promise<void> {
    ended ??= new LanternwayError("library", cause);
    for (const caller of waiting.values()) caller.reject(ended);
    waiting.clear();
    await line.stop();
  }

  const line = start((answer) => {
    if ("fatal" in answer) return void end(`the client has failed, so open another: ${answer.fatal}`);
    const caller = waiting.get(answer.id);
    waiting.delete(answer.id);
    line.setAwaited?.(waiting.size > 0 || ended !== undefined);
    if ("value" in answer) caller?.resolve(answer.value);
    else caller?.reject(new LanternwayError(answer.failure.kind, answer.failure.message));
  });

  async function call(method: string, ...args: unknown[]): Promise<unknown> {
    if (ended) throw ended;
    const id = ++lastId;
    try {
      checkPlain(args, "an argument", new Set());
      line.post({ id, method, args });
    } catch (error) {
      throw new LanternwayError("input", `${method} takes only plain data: ${error}`);
    }
    line.setAwaited?.(true);
    return new Promise((resolve, reject) => waiting.set(id, { resolve, reject }));
  }

  const close = (): Promise<void> => end("the client is closed");
  try {
    const methods = (await call("open", options)) as string[];
    return { ...Object.fromEntries(methods.map((name) => [name, call.bind(null, name)])), close } as Client;
  } catch (error) {
    await close();
    throw error;
  }
}
