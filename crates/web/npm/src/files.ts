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
