/** A real folder, as the worker sees it. It has the disk's thread make each call, and waits only so long for that. */

import { receiveMessageOnPort } from "node:worker_threads";
import {
  awakeMs,
  type Backlog,
  type Files,
  GLANCE_MS,
  PATIENCE_S,
  STORAGE_LIMIT_S,
  stallOf,
  type Writer,
} from "../files.js";
import type { DiskCall, DiskCalls, DiskLine, DiskReply } from "./disk.js";

/** The calls whose outcome a save can do without, since the disk's thread makes none after one that has failed. */
const CHANGES: (keyof DiskCalls)[] = ["append", "sync", "close", "rename", "remove"];

export class Folder implements Files, Backlog {
  /** A turn has done all its waiting by the time that it ends. */
  readonly stored = Promise.resolve();
  wasCutShort = false;
  readonly #line: DiskLine;
  readonly #saveAgain: () => void;
  #lastId = 0;
  /** The calls that are no longer waited for. No turn begins until they have ended. */
  readonly #late = new Map<number, keyof DiskCalls>();
  #turns: (() => void)[] = [];
  #idlers: (() => void)[] = [];
  /** When the turn under way stops waiting for changes. */
  #deadline: number | undefined;
  /** When it stops waiting for anything, since the waits of its calls add up. */
  #end = 0;
  /** How long any other call may take. The first turn is that of `open`, which has nothing to go on with. */
  #limitS = STORAGE_LIMIT_S;
  /** A stall, or the failure of a change that the client took for made. The rest of its turn fails with it. */
  #fault: Error | undefined;
  /** After one, the save is repeated. After two it is repeated only to meet the fault, so that the client reports it. */
  #faultsInARow = 0;

  constructor(line: DiskLine, saveAgain: () => void) {
    [this.#line, this.#saveAgain] = [line, saveAgain];
    line.port.on("message", (reply) => {
      this.#hearLate(reply);
      this.#goOn();
    });
  }

  get isBusy(): boolean {
    return this.#late.size > 0;
  }

  async idle(): Promise<void> {
    while (this.isBusy) await new Promise<void>((resolve) => this.#idlers.push(resolve));
  }

  turn(work: () => void): void {
    if (this.#deadline !== undefined) work();
    else if (this.isBusy) this.#turns.push(work);
    else {
      this.#deadline = awakeMs() + 1000 * PATIENCE_S;
      this.#faultsInARow = this.#fault ? (this.#faultsInARow + 1) % 3 : 0;
      this.#end = awakeMs() + 1000 * STORAGE_LIMIT_S;
      if (this.#faultsInARow < 2) this.#fault = undefined;
      work();
      if (!this.#fault) this.wasCutShort = false;
      [this.#deadline, this.#limitS] = [undefined, PATIENCE_S];
      queueMicrotask(() => this.#goOn());
    }
  }

  #goOn(): void {
    if (this.isBusy) return;
    const turns = this.#turns.splice(0);
    if (turns.length === 0 && this.#fault && this.#faultsInARow < 2) this.#saveAgain();
    for (const work of turns) this.turn(work);
    // A repeated save goes first.
    for (const wake of this.#idlers.splice(0)) setImmediate(wake);
  }

  #hearLate({ id, value, failure }: DiskReply): void {
    const name = this.#late.get(id);
    this.#late.delete(id);
    if (failure && name && CHANGES.includes(name)) this.#fault ??= errorOf(failure);
    // Another client has overtaken the save, which is no fault of the disk.
    if (failure?.code === "ENOENT" && (name === "rename" || name === "remove"))
      [this.wasCutShort, this.#faultsInARow] = [true, 0];
    if (name === "create" && !failure) this.#late.set(this.#post("close", [value]), "close");
  }

  #post(name: keyof DiskCalls, args: unknown[]): number {
    const id = ++this.#lastId;
    this.#line.port.postMessage({ id, since: Math.min(id, ...this.#late.keys()), name, args } satisfies DiskCall);
    return id;
  }

  #call<Name extends keyof DiskCalls>(name: Name, ...args: Parameters<DiskCalls[Name]>) {
    type Value = Awaited<ReturnType<DiskCalls[Name]>>;
    const isChange = CHANGES.includes(name);
    if (this.#fault && name !== "close") throw this.#fault;
    const id = this.#post(name, args);
    const limit = Math.min(this.#end, awakeMs() + 1000 * this.#limitS);
    const reply = this.#await(id, isChange ? (this.#deadline ?? 0) : limit);
    if (reply?.failure) throw errorOf(reply.failure);
    if (reply) return reply.value as Value;
    this.#late.set(id, name);
    if (isChange) return undefined as Value;
    [this.#fault, this.wasCutShort] = [new Error(stallOf(this.#limitS)), true];
    throw this.#fault;
  }

  #await(id: number, until: number): DiskReply | undefined {
    const { port, bell } = this.#line;
    for (;;) {
      const rung = Atomics.load(bell, 0);
      const reply: DiskReply | undefined = receiveMessageOnPort(port)?.message;
      if (reply?.id === id) return reply;
      if (reply) this.#hearLate(reply);
      else if (awakeMs() >= until) return undefined;
      else Atomics.wait(bell, 0, rung, Math.min(until - awakeMs(), GLANCE_MS));
    }
  }

  read(path: string): Uint8Array {
    return this.#call("read", path);
  }

  create(path: string, isNew: boolean): Writer {
    const file = this.#call("create", path, isNew);
    return {
      // A view would take all of the WebAssembly's memory along.
      append: (bytes) => this.#call("append", file, bytes.slice()),
      sync: () => this.#call("sync", file),
      close: () => this.#call("close", file),
    };
  }

  size(path: string): number | undefined {
    return this.#call("size", path);
  }

  list(folder: string): string[] {
    return this.#call("list", folder);
  }

  rename(from: string, to: string): void {
    this.#call("rename", from, to);
  }

  remove(path: string): void {
    this.#call("remove", path);
  }

  makeFolder(path: string): void {
    this.#call("makeFolder", path);
  }
}

function errorOf({ message, code }: NonNullable<DiskReply["failure"]>): Error {
  return Object.assign(new Error(message), { code });
}
