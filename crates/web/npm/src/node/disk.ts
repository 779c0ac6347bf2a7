import * as fs from "node:fs";
import { dirname } from "node:path";
import type { Files } from "../files.js";

/** A real folder, which has the same files as any other client's. */
export const disk: Files = {
  turn: (work) => work(),
  read: (path) => fs.readFileSync(path),
  create(path, isNew) {
    const file = fs.openSync(path, isNew ? "wx" : "w");
    return {
      append: (bytes) => fs.writeFileSync(file, bytes),
      sync: () => fs.fsyncSync(file),
      close: () => fs.closeSync(file),
    };
  },
  size(path) {
    const found = fs.statSync(path);
    return found.isFile() ? found.size : undefined;
  },
  list: (folder) => fs.readdirSync(folder),
  rename(from, to) {
    fs.renameSync(from, to);
    // Windows can't open a folder as a file.
    if (process.platform === "win32") return;
    const folder = fs.openSync(dirname(to), "r");
    try {
      fs.fsyncSync(folder);
    } finally {
      fs.closeSync(folder);
    }
  },
  remove: (path) => fs.unlinkSync(path),
  // Node's own `recursive` reports a read-only disk as a missing folder.
  makeFolder(path) {
    if (dirname(path) !== path && !fs.existsSync(dirname(path))) disk.makeFolder(dirname(path));
    try {
      fs.mkdirSync(path);
    } catch (error) {
      if (!fs.statSync(path, { throwIfNoEntry: false })?.isDirectory()) throw error;
    }
  },
};
