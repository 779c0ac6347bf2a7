/** Only those who may write the state folder may read its guards. A native client's rule is in `lanternway_files`. */

import * as fs from "node:fs";
import { basename, dirname } from "node:path";

function allowedIn({ mode }: fs.Stats): number {
  if (mode & 0o002) return 0o666;
  return mode & 0o020 ? 0o660 : 0o600;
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
  return file;
}

/** For a file that an earlier release wrote. If its owner or group isn't the folder's, that one may need to read it. */
export function makePrivate(path: string): void {
  if (!hasGuards(path)) return;
  try {
    const [file, folder] = [fs.lstatSync(path), fs.statSync(dirname(path))];
    const [mode, allowed] = [file.mode & 0o777, allowedIn(folder)];
    const isTheirs = allowed === 0o600 ? file.uid === folder.uid : file.gid === folder.gid;
    if (file.isFile() && isTheirs && mode & ~allowed) fs.chmodSync(path, mode & allowed);
  } catch {
    // It may be missing, or on a read-only disk.
  }
}
