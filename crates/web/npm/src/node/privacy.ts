/** Only those who may write the state folder may read its guards. A native client's rule is in `lanternway_files`. */

import { execFileSync } from "node:child_process";
import * as fs from "node:fs";
import { basename, dirname, resolve } from "node:path";

/** The files whose rights have been looked at since the start. */
const seen = new Set<string>();

function allowedIn({ mode }: fs.Stats): number {
  if (mode & 0o002 || (mode & 0o011) === 0o010) return 0o666;
  return mode & 0o020 ? 0o660 : 0o600;
}

function isShared({ mode }: fs.Stats): boolean {
  return (mode & 0o022) === 0o020;
}

function hasGuards(path: string): boolean {
  return /^\.?guard/.test(basename(path));
}

/** Makes a file, and returns its descriptor. */
export function create(path: string, flags: string): number {
  if (!hasGuards(path)) return fs.openSync(path, flags);
  const folder = fs.statSync(dirname(path));
  const file = fs.openSync(path, flags, allowedIn(folder));
  try {
    fs.fchownSync(file, -1, folder.gid);
    fs.fchownSync(file, folder.uid, -1);
  } catch {
    // Only root can give a file away.
  }
  if (isShared(folder)) share(file, dirname(path), folder);
  return file;
}

/** For a file that an earlier release wrote, or whose folder has been shared since. */
export function makePrivate(path: string): void {
  if (!hasGuards(path) || seen.has(path)) return;
  seen.add(path);
  try {
    const [file, folder] = [fs.lstatSync(path), fs.statSync(dirname(path))];
    const [mode, allowed] = [file.mode & 0o777, allowedIn(folder)];
    if (!file.isFile()) return;
    if (!isShared(folder)) {
      if (file.uid === folder.uid && mode & ~allowed) fs.chmodSync(path, mode & allowed);
      return;
    }
    const opened = fs.openSync(path, fs.constants.O_NOFOLLOW | fs.constants.O_NONBLOCK);
    share(opened, dirname(path), folder);
    fs.closeSync(opened);
  } catch {
    // It may be missing, or on a read-only disk.
  }
}

function share(file: number, path: string, folder: fs.Stats): void {
  try {
    const [{ gid, nlink }, mode] = [fs.fstatSync(file), allowedIn(folder) & 0o644];
    if (nlink !== 1) return;
    if (mode === 0o644 || (!letWritersRead(file, path, folder) && gid === folder.gid)) fs.fchmodSync(file, mode);
  } catch {
    // It may be another user's, whose client sees to it.
  }
}

/** Node has no call for ACLs. Returns false if the system has no tools for them, or the file takes none. */
function letWritersRead(file: number, path: string, folder: fs.Stats): boolean {
  const own = fs.fstatSync(file);
  const readers = new Map([["group:", false]]);
  try {
    const listed = execFileSync("getfacl", ["-cnE", resolve(path)], { encoding: "utf8", stdio: "pipe" });
    for (const [, kind, named, write] of listed.matchAll(/^(user|group):(\d*):.(.)/gm)) {
      const field = kind === "user" ? "uid" : "gid";
      const id = Number(named || folder[field]);
      const who = `${kind}:${id === own[field] ? "" : id}`;
      readers.set(who, readers.get(who) || write === "w");
    }
    readers.delete("user:");
    const acl = ["user::rw", "other::-", ...[...readers].map(([who, reads]) => `${who}:${reads ? "r" : "-"}`)];
    // By its name it could have become a link to any other file.
    execFileSync("setfacl", ["--set", acl.join(), "/proc/self/fd/0"], { stdio: [file, "ignore", "ignore"] });
    return true;
  } catch {
    return false;
  }
}
