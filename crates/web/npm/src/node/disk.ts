/**
 * The thread that calls the disk, since no such call can be cancelled. The folder has the same files as any other client's.
 *
 * Writes, syncs and renamings are *changes*, and are made in order. Other calls don't wait for them, but answer as if
 * they had been made. So a client can finish a save on a slow disk, and leave the rest to this thread. To other
 * clients that looks like a pause, and a failure like a kill.
 */

import * as fs from "node:fs";
import { basename, dirname } from "node:path";
import { promisify } from "node:util";
import { type MessagePort, parentPort, workerData } from "node:worker_threads";
import { create, makePrivate } from "./privacy.js";

/** One end of the line between this thread and the worker. */
export interface DiskLine {
  port: MessagePort;
  /** It counts the replies. */
  bell: Int32Array;
}
export type DiskCalls = typeof calls;
/** The worker doesn't know the outcome of the calls `since` that id, so no change may be made if one of them fails. */
export type DiskCall = { id: number; since: number; name: keyof DiskCalls; args: unknown[] };
export type DiskReply = { id: number; value?: unknown; failure?: { message: string; code?: string } };

interface Change {
  make(): unknown;
  from?: string;
  to?: string;
}

const { port, bell }: DiskLine = workerData;
const sync = promisify(fs.fsync);
const write = promisify(fs.writeFile);
/** What each open file will have after the changes. */
const contents = new Map<number, { path: string; chunks: Uint8Array[] }>();
/** Those of the save under way. */
const ownDrafts = new Set<string>();
const unmade = new Set<Change>();
/** The last change, until it has ended. */
let last: Promise<unknown> | undefined;
let call: DiskCall;
let failed: { id: number; error: unknown } | undefined;

async function inOrder(change: Change): Promise<void> {
  // A program that ends by itself finishes its save.
  if (!last) parentPort?.postMessage(true);
  unmade.add(change);
  const [{ id, since }, before] = [call, last];
  const make = async (): Promise<void> => {
    await before?.catch(() => {});
    unmade.delete(change);
    if (failed && failed.id >= since) throw failed.error;
    try {
      await change.make();
    } catch (error) {
      failed = { id, error };
      throw error;
    }
  };
  const made = make();
  last = made;
  try {
    await made;
  } finally {
    if (last === made) {
      last = undefined;
      parentPort?.postMessage(false);
    }
  }
}

/** Where the file is now that will have this path after the changes. */
function present(path: string): string {
  for (const { from, to } of [...unmade].reverse()) {
    if (from === path) throw Object.assign(new Error("there is no such file"), { code: "ENOENT" });
    if (from && to === path) path = from;
  }
  return path;
}

async function syncFolder(path: string): Promise<void> {
  // Windows can't open a folder as a file.
  if (process.platform === "win32") return;
  const folder = fs.openSync(path, "r");
  await sync(folder).finally(() => fs.closeSync(folder));
}

function unwritten(path: string): Uint8Array | undefined {
  const open = [...contents.values()].find((it) => it.path === present(path));
  return open && Buffer.concat(open.chunks);
}

const calls = {
  read(path: string): Uint8Array {
    makePrivate(path);
    return unwritten(path) ?? fs.readFileSync(present(path));
  },
  create(path: string, isNew: boolean): number {
    const file = create(path, isNew ? "wx" : "w");
    if (isNew) ownDrafts.add(path);
    contents.set(file, { path, chunks: [] });
    return file;
  },
  append(file: number, bytes: Uint8Array): Promise<void> {
    contents.get(file)?.chunks.push(bytes);
    return inOrder({ make: () => write(file, bytes) });
  },
  sync: (file: number) => inOrder({ make: () => sync(file) }),
  async close(file: number): Promise<void> {
    await last?.catch(() => {});
    contents.delete(file);
    fs.closeSync(file);
  },
  size(path: string): number | undefined {
    const found = fs.statSync(present(path));
    return found.isFile() ? (unwritten(path)?.length ?? found.size) : undefined;
  },
  list(folder: string): string[] {
    const names = new Set(fs.readdirSync(folder));
    for (const { from, to } of unmade) if (from && names.delete(basename(from)) && to) names.add(basename(to));
    return [...names];
  },
  rename(from: string, to: string): Promise<void> {
    const make = (): Promise<void> => {
      fs.renameSync(from, to);
      return syncFolder(dirname(to));
    };
    return inOrder({ from, to, make });
  },
  async remove(path: string): Promise<void> {
    const isOwn = ownDrafts.delete(path);
    if ([...unmade].some((it) => it.from === path)) return;
    const from = present(path);
    if (!last || isOwn) return fs.rmSync(from, { force: true });
    // Any other file may be needed until the changes are made, and is left to a later save.
    if (!path.endsWith(".draft")) return;
    // Of two slow saves, the first to be ready wins. This one ends here if it was cancelled, or the other has been made.
    const make = (): void => {
      for (const it of unmade) if (it.from?.endsWith(".draft") && it.to) fs.statSync(it.from);
      fs.unlinkSync(from);
    };
    await inOrder({ from, make });
  },
  // Node's own `recursive` reports a read-only disk as a missing folder.
  makeFolder(path: string): void {
    if (dirname(path) !== path && !fs.existsSync(dirname(path))) calls.makeFolder(dirname(path));
    try {
      fs.mkdirSync(path);
    } catch (error) {
      if (!fs.statSync(path, { throwIfNoEntry: false })?.isDirectory()) throw error;
      return;
    }
    // A power cut would otherwise take the folder, with all that is synced in it. The parent may not be readable.
    void inOrder({ make: () => syncFolder(dirname(path)).catch(() => {}) }).catch(() => {});
  },
};

port.on("message", async (next: DiskCall) => {
  call = next;
  const reply: DiskReply = { id: call.id };
  try {
    reply.value = await Reflect.apply(calls[call.name], calls, call.args);
  } catch (error) {
    const { message, code } = error as NodeJS.ErrnoException;
    reply.failure = { message, code };
  }
  port.postMessage(reply);
  Atomics.add(bell, 0, 1);
  Atomics.notify(bell, 0);
});
