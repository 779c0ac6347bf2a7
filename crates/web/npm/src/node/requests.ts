/**
 * The worker's requests, which the program's thread makes for it.
 *
 * Only that thread's `fetch` is sure to use the program's proxy, however and whenever that was set. Each request has a
 * channel of its own, and closing that ends it.
 */

import { once } from "node:events";
import { MessageChannel, type MessagePort } from "node:worker_threads";
import { withProgramsAgent } from "./older-agent.js";
import { adopt, onBehalfOf } from "./sockets.js";

export interface Errand {
  url: string;
  options: RequestInit;
  /** It gives the reply's head, and then one piece of the body for each message. So no more is read than is wanted. */
  port: MessagePort;
  /** Set once the program's thread has seen this. */
  seen: Int32Array;
}

type Head = { status: number; headers: [string, string][] };
type Piece = { value: Head | Uint8Array | undefined } | { failure: string };

/** Well below the time after which a client gives a server up. */
const HOLD_UP_MS = 1000;
/** How often the program's thread has taken that long to see a request. */
export let holdUps = 0;

/** In the worker: as much of `fetch` as the client uses. */
export async function fetchThrough(program: MessagePort, url: string, given: RequestInit): Promise<unknown> {
  const { signal, headers, ...rest } = given;
  const { port1: near, port2: port } = new MessageChannel();
  signal?.addEventListener("abort", () => near.close());
  const seen = new Int32Array(new SharedArrayBuffer(4));
  const errand: Errand = { url, options: { ...rest, headers: Object.fromEntries(new Headers(headers)) }, port, seen };
  program.postMessage(errand, [port]);
  // A busy program would pass for a silent server, and the client would show itself to one more after another.
  if (Atomics.wait(seen, 0, 0, HOLD_UP_MS) === "timed-out") holdUps++;
  Atomics.wait(seen, 0, 0);

  async function next(): Promise<unknown> {
    const [piece] = (await once(near, "message", { signal: signal ?? undefined })) as [Piece];
    if ("failure" in piece) throw new Error(piece.failure);
    return piece.value;
  }
  async function read(): Promise<unknown> {
    near.postMessage(null);
    const value = await next();
    return { done: value === undefined, value };
  }
  const head = (await next()) as Head;
  return { status: head.status, headers: new Headers(head.headers), body: { getReader: () => ({ read }) } };
}

/** In the program's thread. It never fails. */
export async function runErrand({ url, options, port, seen }: Errand): Promise<void> {
  Atomics.store(seen, 0, 1);
  Atomics.notify(seen, 0);
  const hangUp = new AbortController();
  port.once("close", () => hangUp.abort());
  async function give(piece: Piece): Promise<void> {
    port.postMessage(piece);
    const wanted = once(port, "message", { signal: hangUp.signal });
    port.unref();
    await wanted;
  }
  let release: (() => void) | undefined;
  try {
    const [target, start] = [new URL(url), () => fetch(url, { ...options, signal: hangUp.signal })];
    release = adopt(target);
    const reply = await onBehalfOf.run(target, () => withProgramsAgent(start));
    await give({ value: { status: reply.status, headers: [...reply.headers] } });
    // A view would take its whole buffer along.
    for await (const bytes of reply.body ?? []) await give({ value: new Uint8Array(bytes) });
    port.postMessage({ value: undefined } satisfies Piece);
  } catch (error) {
    port.postMessage({ failure: causeOf(error) } satisfies Piece);
  } finally {
    release?.();
  }
}

/** Node wraps the cause in a general error. */
function causeOf(error: unknown): string {
  if (!(error instanceof Error)) return String(error);
  return error.cause === undefined ? error.message : causeOf(error.cause);
}
