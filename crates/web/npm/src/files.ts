/** The state folder, as `lanternway_files::fs` calls it. Each method throws if it fails. */
export interface Files {
  /** Runs `work` when the other methods may be called. Within a turn, that is at once. */
  turn(work: () => void): void;
  read(path: string): Uint8Array;
  /** Makes an empty file. If it `isNew`, there must be none of that name. */
  create(path: string, isNew: boolean): Writer;
  /** A file's length, or `undefined` for a folder. */
  size(path: string): number | undefined;
  list(folder: string): string[];
  /** It replaces `to`, and is no less durable than any later change. */
  rename(from: string, to: string): void;
  remove(path: string): void;
  makeFolder(path: string): void;
}

export interface Writer {
  /** The bytes are valid only during the call. */
  append(bytes: Uint8Array): void;
  sync(): void;
  close(): void;
}

/** What the client has written, where that isn't stored at once. */
export interface Backlog {
  readonly isBusy: boolean;
  /** Whether the last turn was given up as too slow, or overtaken. The client then holds guards in memory only. */
  readonly wasCutShort?: boolean;
  /** Settles when it is stored, has failed to be, or has stalled. */
  readonly stored: Promise<unknown>;
  /** The same, however long it stalls. */
  idle(): Promise<void>;
}

/** As long as a native client waits for a disk that has stalled. */
export const PATIENCE_S = 4;
/** The same for a call that can't do without the storage. */
export const STORAGE_LIMIT_S = 20;

/** Whoever waits for the storage reads `awakeMs` at least this often. */
export const GLANCE_MS = 250;
let [lastRead, awake] = [0, 0];

/** A clock that leaves out all but a second of any pause, sleep or frozen tab, since those aren't the storage's fault. */
export function awakeMs(): number {
  const now = performance.now();
  [lastRead, awake] = [now, awake + Math.min(now - lastRead, 1000)];
  return awake;
}

export function stallOf(seconds: number): string {
  return `the storage has taken over ${seconds} s`;
}
