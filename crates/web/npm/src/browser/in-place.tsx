// The entry for development servers. Those of Vite 6 and 7 would move the package's code away from its worker, but
// leave a package alone if its entry ends in `.jsx`.
export * from "./index.js";
