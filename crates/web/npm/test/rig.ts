/** Networks, web servers and Chromium, all on loopback. These files run in an app that has installed the package. */

import assert from "node:assert/strict";
import { type ChildProcess, execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync } from "node:fs";
import * as http from "node:http";
import * as https from "node:https";
import { type AddressInfo, connect } from "node:net";
import { extname, join, resolve } from "node:path";
import { pipeline } from "node:stream";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { type BrowserContext, chromium, type Page } from "playwright-core";

declare global {
  var lanternway: typeof import("lanternway");
  var client: import("lanternway").Client;
}

export const LANTERNWAY = process.env.LANTERNWAY ?? "lanternway";
/** Node 26, whose `fetch` is built otherwise. */
export const NEW_NODE = process.env.NEW_NODE ?? assert.fail("NEW_NODE isn't set");
const TYPES: Record<string, string> = { ".html": "text/html", ".js": "text/javascript", ".wasm": "application/wasm" };
const POLICY = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; connect-src *; worker-src 'self' data:";
export const endings: (() => unknown)[] = [];

export async function endAll(): Promise<void> {
  for (const end of endings.splice(0).reverse()) await end();
}

export function newFolder(): string {
  return resolve(mkdtempSync("folder-"));
}

export function start(program: string, ...words: string[]): ChildProcess {
  const child = spawn(program, words, {
    stdio: ["ignore", "ignore", "inherit"],
    env: { ...process.env, LANTERNWAY_LOG: "error" },
  });
  const exit = once(child, "exit");
  endings.push(() => child.kill() && exit);
  return child;
}

/** Runs a module that has `open`, and returns what it prints. */
export async function runScript(
  script: string,
  given: { flags?: string[]; env?: object; node?: string; cwd?: string } = {},
): Promise<string> {
  const words = [
    ...(given.flags ?? []),
    "--input-type=module",
    "--eval",
    `import { open } from "lanternway"; ${script}`,
  ];
  const options = { cwd: given.cwd, env: { ...process.env, ...given.env } };
  return (await promisify(execFile)(given.node ?? process.execPath, words, options)).stdout;
}

/** The environment in which `disk.c` gives faults to the paths that have `part` in them. */
export function withFaultyDisk(part: string): NodeJS.ProcessEnv {
  if (!existsSync("disk.so")) execFileSync("cc", "-Wall -Werror -shared -fPIC -o disk.so disk.c".split(" "));
  // No preload sees the calls of io_uring.
  return { ...process.env, LD_PRELOAD: resolve("disk.so"), FAULTY: part, UV_USE_IO_URING: "0" };
}

export async function until<T>(find: () => T | Promise<T>): Promise<NonNullable<T>> {
  for (;;) {
    const found = await find();
    if (found) return found;
    await setTimeout(20);
  }
}

export interface Network {
  file: string;
  text: string;
  /** The URL of one. */
  cache: string;
  /** Those of all caches and authorities. */
  servers: string[];
}

export async function startNetwork(...words: string[]): Promise<Network> {
  const folder = newFolder();
  start(LANTERNWAY, "up", "--dir", folder, "--period", "4s", "--clients", "0", ...words);
  const [file, nodesFile] = [join(folder, "network.toml"), join(folder, "nodes.json")];
  await until(() => existsSync(nodesFile));
  const nodes: { role: string; url?: string }[] = JSON.parse(readFileSync(nodesFile, "utf8"));
  return {
    file,
    text: readFileSync(file, "utf8"),
    cache: nodes.find((it) => it.role === "cache")?.url ?? "",
    servers: nodes.flatMap((it) => it.url ?? []),
  };
}

/**
 * Checks that this is, byte for byte, a server's list of its period, and returns that period. If an authority was
 * late, servers have the list with different signatures.
 */
export async function checkText(text: string, servers: string[]): Promise<number> {
  const period = Number(/^period (\d+)$/m.exec(text)?.[1]);
  for (const server of servers)
    if (text === (await (await fetch(new URL(`/v1/document/${period}`, server))).text())) return period;
  assert.fail(`no server has this text of list ${period}, with ${text.match(/^signature \d/gm)}`);
}

export interface Site {
  url: string;
  /** The requests that it passed on to the cache. */
  passed: http.IncomingMessage[];
  /** The ports that they came from. */
  ports: unknown[];
}

/** What each site's workers run first, by the site's origin. */
export const preludes = new Map<string, () => void>();

/** Serves a folder to any origin, and passes `/v1/` on to `cache`. */
export async function startSite(
  folder: string,
  more: { cache?: string; pem?: Buffer; forbidsData?: boolean } = {},
): Promise<Site> {
  const passed: http.IncomingMessage[] = [];
  const ports: unknown[] = [];
  const url = await listen((request, reply) => {
    const path = new URL(request.url ?? "", "http://site").pathname;
    if (more.cache && path.startsWith("/v1/")) {
      passed.push(request);
      ports.push(request.socket.remotePort);
      const onward = http.request(new URL(path, more.cache), { method: request.method, headers: request.headers });
      onward.on("response", (it) => it.pipe(reply.writeHead(it.statusCode ?? 502, it.headers)));
      request.pipe(onward).on("error", () => reply.destroy());
      return;
    }
    const file = join(folder, path === "/" ? "index.html" : path);
    reply.setHeader("access-control-allow-origin", "*");
    const policy = more.forbidsData ? POLICY.replace(" data:", "") : POLICY;
    if (file.includes("worker")) reply.setHeader("content-security-policy", policy);
    reply.setHeader("content-type", TYPES[extname(file)] ?? "application/octet-stream");
    const prelude = file.endsWith("/worker.js") && preludes.get(`http://${request.headers.host}`);
    if (prelude) reply.write(`(${prelude})();`);
    if (existsSync(file)) reply.end(readFileSync(file));
    else reply.writeHead(404).end();
  }, more.pem);
  return { url, passed, ports };
}

/** A proxy for tunnels to loopback, with the ports from which it has connected. */
export async function startProxy(delayMs: number = 0): Promise<{ url: string; ports: unknown[] }> {
  const ports: unknown[] = [];
  const server = http.createServer().on("connect", (request, near) => {
    const far = connect(Number(request.url?.split(":")[1]), "127.0.0.1", async () => {
      ports.push(far.localPort);
      await setTimeout(delayMs);
      near.write("HTTP/1.1 200 OK\r\n\r\n");
    });
    pipeline(near, far, near, () => {});
  });
  return { url: `http://${await addressOf(server)}`, ports };
}

/** Returns the server's URL. With a key and a certificate in `pem`, it is of https. */
export async function listen(answer: http.RequestListener, pem?: Buffer): Promise<string> {
  const server = pem ? https.createServer({ key: pem, cert: pem }, answer) : http.createServer(answer);
  return `${pem ? "https" : "http"}://${await addressOf(server)}`;
}

async function addressOf(server: http.Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  endings.push(() => server.close().closeAllConnections());
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export function startBrowser(profile: string = newFolder(), ...flags: string[]): Promise<BrowserContext> {
  return startBrowserIn(process.env, profile, ...flags);
}

export async function startBrowserIn(
  env: NodeJS.ProcessEnv,
  profile: string,
  ...flags: string[]
): Promise<BrowserContext> {
  const browser = await chromium.launchPersistentContext(profile, {
    env,
    executablePath: process.env.CHROMIUM,
    args: ["--disable-gpu", "--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", ...flags],
  });
  endings.push(() => browser.close());
  return browser;
}

export async function openTab(browser: BrowserContext, url: string): Promise<Page> {
  const page = await browser.newPage();
  await page.goto(url);
  return page;
}
