/**
 * A state folder in IndexedDB.
 *
 * The client reads and writes without waiting, so it works on a copy. Each turn is one transaction, which brings
 * the copy up to date, runs the client's work, and stores the changes. Tabs thus take turns, as under a lock.
 *
 * One record, the index, gives the key of each file's content. A content never changes after its turn, so a copy
 * of it stays good, and a renaming moves no bytes.
 */

import { type Files, PATIENCE_S, type Writer } from "../files.js";

const STORE = "files";
const INDEX = "index";
/** More than any file of guards has. */
const SHORT_BYTES = 16 * 1024;

type Index = Map<string, string>;

export class Database implements Files {
  /** Settles when the turns asked for so far have ended, or have stalled. */
  stored: Promise<unknown> = Promise.resolve();
  readonly #name: string | null;
  readonly #saveAgain: () => void;
  #turns: Promise<void> = Promise.resolve();
  #unfinished = 0;
  #isInTurn = false;
  /** The keys of the contents that the browser has failed to read. It keeps long ones in files, which can be lost. */
  readonly #unreadable = new Set<string>();
  /** Why nothing is known of the files, until they have been loaded once. */
  #unloaded: Error | undefined;
  #wasLoaded = false;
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

  get isBusy(): boolean {
    return this.#unfinished > 0;
  }

  turn(work: () => void): void {
    if (this.#isInTurn || this.#name === null) work();
    else this.#queue(() => this.#take(work));
  }

  #queue(turn: () => Promise<void>): void {
    this.#unfinished++;
    this.#turns = this.#turns.then(turn).finally(() => this.#unfinished--);
    this.stored = Promise.race([this.idle(), new Promise((resolve) => setTimeout(resolve, 1000 * PATIENCE_S))]);
  }

  /** A turn that fails asks for another. */
  async idle(): Promise<void> {
    const turns = this.#turns;
    await turns;
    if (turns !== this.#turns) await this.idle();
  }

  async #take(work: () => void): Promise<void> {
    let database: IDBDatabase | undefined;
    let written: string[] | undefined;
    const [refusedBytes, unreadable] = [this.#refusal?.fromBytes ?? Infinity, this.#unreadable.size];
    try {
      const opening = indexedDB.open(`${this.#name}`, 1);
      opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
      database = await resultOf(opening);
      const transaction = database.transaction(STORE, "readwrite", { durability: "strict" });
      const store = transaction.objectStore(STORE);
      const before = await this.#load(store);
      written = [];
      this.#run(work);
      this.#putOffLongFiles(before);
      written = addedTo(before, this.#index);
      try {
        for (const key of addedTo(this.#index, before)) store.delete(key);
        for (const key of written) store.put(this.#contents.get(key), key);
        if (!isSame(before, this.#index)) store.put(this.#index, INDEX);
      } catch (error) {
        transaction.abort();
        throw error;
      }
      await new Promise((resolve, reject) => {
        transaction.oncomplete = resolve;
        transaction.onabort = () => reject(transaction.error);
      });
    } catch (cause) {
      // A failed read ends its transaction. The next one does without that content.
      if (this.#unreadable.size > unreadable) return await this.#take(work);
      const error = new Error(`IndexedDB failed: ${cause}`);
      const lengths = (written ?? []).map((key) => lengthOf(this.#contents.get(key) ?? []));
      this.#refusal = { error, fromBytes: Math.max(0, ...lengths) };
      // A browser that denies a site any storage opens no database.
      if (!this.#wasLoaded) this.#unloaded = Object.assign(error, { code: database ? "EIO" : "EACCES" });
      if (written === undefined) this.#run(work);
      // Each repeated save is allowed less than the one before, so they come to an end.
      else if (this.#refusal.fromBytes < refusedBytes) this.#saveAgain();
    } finally {
      database?.close();
    }
  }

  /** Makes the copy equal to what is stored, and returns the index. */
  async #load(store: IDBObjectStore): Promise<Index> {
    const index: Index = (await resultOf(store.get(INDEX))) ?? new Map();
    const contents = new Map<string, Uint8Array[]>();
    for (const [name, key] of index) {
      if (this.#unreadable.has(key)) continue;
      try {
        contents.set(key, this.#contents.get(key) ?? (await resultOf(store.get(key))));
      } catch (error) {
        // Guards can't be fetched again, so each turn tries to read them.
        if (!name.startsWith("guard")) this.#unreadable.add(key);
        throw error;
      }
    }
    [this.#index, this.#contents] = [new Map(index), contents];
    [this.#wasLoaded, this.#unloaded] = [true, undefined];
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
    const storeTheRest = (): void => {
      if (isSame(this.#index, first) && !this.#refusal) [this.#index, this.#contents] = [index, contents];
      else this.#saveAgain();
    };
    // After a refusal, the save is repeated anyway, and must be the one to meet it.
    this.#queue(async () => (this.#refusal ? undefined : this.#take(storeTheRest)));
  }

  #run(work: () => void): void {
    [this.#isInTurn, this.#beforeLongFile] = [true, undefined];
    work();
    [this.#isInTurn, this.#refusal] = [false, undefined];
  }

  read(path: string): Uint8Array {
    if (this.#unreadable.has(this.#keyOf(path))) throw new Error("the browser can't read it");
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
    if (this.#unloaded) throw this.#unloaded;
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
