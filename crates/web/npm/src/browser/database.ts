/**
 * A state folder in IndexedDB.
 *
 * The client reads and writes without waiting, so it works on a copy. Each turn is one transaction, which brings
 * the copy up to date, runs the client's work, and stores the changes. Tabs thus take turns, as under a lock.
 *
 * One record, the index, gives the key of each file's content. A content never changes after its turn, so a copy
 * of it stays good, and a renaming moves no bytes.
 */

import type { Files, Writer } from "../files.js";

const STORE = "files";
const INDEX = "index";
/** As long as the client itself waits for a disk that has stalled. */
const PATIENCE_MS = 4000;
/** More than any file of guards has. */
const SHORT_BYTES = 16 * 1024;

type Index = Map<string, string>;

export class Database implements Files {
  /** Settles when the turns asked for so far have ended, or have stalled. */
  stored: Promise<unknown> = Promise.resolve();
  readonly #name: string | null;
  readonly #saveAgain: () => void;
  #turns: Promise<void> = Promise.resolve();
  #isInTurn = false;
  #index: Index = new Map();
  #contents = new Map<string, Uint8Array[]>();
  /** The index as it was when this turn began its first long file. */
  #beforeLongFile: Index | undefined;
  /** A transaction fails after the client has gone on. So it saves again, and a file that long is refused at once. */
  #refusal: { error: unknown; fromBytes: number } | undefined;

  /** Without a name, nothing is stored. */
  constructor(name: string | null, saveAgain: () => void) {
    this.#name = name;
    this.#saveAgain = saveAgain;
  }

  turn(work: () => void): void {
    const name = this.#name;
    if (this.#isInTurn || name === null) {
      work();
      return;
    }
    this.#turns = this.#turns.then(() => this.#take(name, work));
    this.stored = Promise.race([this.#idle(), new Promise((resolve) => setTimeout(resolve, PATIENCE_MS))]);
  }

  /** A turn that fails asks for another. */
  async #idle(): Promise<void> {
    const turns = this.#turns;
    await turns;
    if (turns !== this.#turns) await this.#idle();
  }

  async #take(name: string, work: () => void): Promise<void> {
    let database: IDBDatabase | undefined;
    let written: string[] | undefined;
    try {
      const opening = indexedDB.open(name, 1);
      opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
      database = await resultOf(opening);
      const transaction = database.transaction(STORE, "readwrite", { durability: "strict" });
      const store = transaction.objectStore(STORE);
      const before = await this.#load(store);
      written = [];
      this.#run(work);
      this.#putOffLongFiles(before);
      written = addedTo(before, this.#index);
      for (const key of addedTo(this.#index, before)) store.delete(key);
      for (const key of written) store.put(this.#contents.get(key), key);
      if (!isSame(before, this.#index)) store.put(this.#index, INDEX);
      await new Promise((resolve, reject) => {
        transaction.oncomplete = resolve;
        transaction.onabort = () => reject(transaction.error);
      });
    } catch (cause) {
      const error = new Error(`IndexedDB failed: ${cause}`);
      const lengths = (written ?? []).map((key) => lengthOf(this.#contents.get(key) ?? []));
      this.#refusal = { error, fromBytes: Math.max(0, ...lengths) };
      if (written === undefined) this.#run(work);
      else if (written.length > 0) this.#saveAgain();
    } finally {
      database?.close();
    }
  }

  /** Makes the copy equal to what is stored, and returns the index. */
  async #load(store: IDBObjectStore): Promise<Index> {
    const index: Index = (await resultOf(store.get(INDEX))) ?? new Map();
    const contents = new Map<string, Uint8Array[]>();
    for (const key of index.values()) contents.set(key, this.#contents.get(key) ?? (await resultOf(store.get(key))));
    [this.#index, this.#contents] = [new Map(index), contents];
    return index;
  }

  /**
   * Leaves all from the first long file on to the next transaction. A list that is over the quota would take the
   * guards with it, and Chromium then counts its bytes against any second try.
   */
  #putOffLongFiles(before: Index): void {
    const [first, index, contents] = [this.#beforeLongFile, this.#index, this.#contents];
    if (!first || !addedTo(before, first).some((key) => contents.get(key)?.length)) return;
    this.#index = first;
    this.turn(() => {
      if (isSame(this.#index, first)) [this.#index, this.#contents] = [index, contents];
      else this.#saveAgain();
    });
  }

  #run(work: () => void): void {
    [this.#isInTurn, this.#beforeLongFile] = [true, undefined];
    work();
    [this.#isInTurn, this.#refusal] = [false, undefined];
  }

  read(path: string): Uint8Array {
    const chunks = this.#contentOf(path);
    const whole = new Uint8Array(lengthOf(chunks));
    let offset = 0;
    for (const chunk of chunks) {
      whole.set(chunk, offset);
      offset += chunk.length;
    }
    return whole;
  }

  create(path: string, isNew: boolean): Writer {
    if (isNew && this.#index.has(nameOf(path))) throw new Error("it exists already");
    const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
    const chunks: Uint8Array[] = [];
    const before = new Map(this.#index);
    this.#admit(0);
    this.#index.set(nameOf(path), key);
    this.#contents.set(key, chunks);
    const append = (bytes: Uint8Array): void => {
      this.#admit(lengthOf(chunks) + bytes.length);
      chunks.push(bytes.slice());
      if (lengthOf(chunks) > SHORT_BYTES) this.#beforeLongFile ??= before;
    };
    return { append, sync() {}, close() {} };
  }

  size(path: string): number {
    return lengthOf(this.#contentOf(path));
  }

  list(): string[] {
    return [...this.#index.keys()];
  }

  rename(from: string, to: string): void {
    const key = this.#keyOf(from);
    this.remove(from);
    this.#index.set(nameOf(to), key);
  }

  remove(path: string): void {
    this.#admit(0);
    this.#index.delete(nameOf(path));
  }

  makeFolder(): void {}

  #admit(bytes: number): void {
    if (this.#refusal && bytes >= this.#refusal.fromBytes) throw this.#refusal.error;
  }

  #keyOf(path: string): string {
    const key = this.#index.get(nameOf(path));
    if (key === undefined) throw Object.assign(new Error("there is no such file"), { code: "ENOENT" });
    return key;
  }

  #contentOf(path: string): Uint8Array[] {
    return this.#contents.get(this.#keyOf(path)) ?? [];
  }
}

/** The keys of the contents that only `after` has. */
function addedTo(before: Index, after: Index): string[] {
  const old = new Set(before.values());
  return [...after.values()].filter((key) => !old.has(key));
}

function isSame(one: Index, other: Index): boolean {
  return one.size === other.size && [...one].every(([name, key]) => other.get(name) === key);
}

function nameOf(path: string): string {
  return path.slice(path.lastIndexOf("/") + 1);
}

function lengthOf(chunks: Uint8Array[]): number {
  return chunks.reduce((sum, chunk) => sum + chunk.length, 0);
}

function resultOf<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
