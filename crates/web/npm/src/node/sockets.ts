/** What the client needs of its connections, though the program's agent makes them and `fetch` has no option for it. */

import { AsyncLocalStorage } from "node:async_hooks";
import { subscribe } from "node:diagnostics_channel";
import { syncBuiltinESMExports } from "node:module";
import type { Socket } from "node:net";
import tls from "node:tls";
import { urlToHttpOptions } from "node:url";

const underWay = new Set<URL>();
/** The hosts that a client has asked over TLS. */
const mirrors = new Set<unknown>();
const unreferenced = new WeakSet<Socket>();
let isSubscribed = false;
let isWatchingTls = false;
/** The client's request from which the running code comes. The program may want a tunnel to the same server. */
export const onBehalfOf = new AsyncLocalStorage<URL>();
/** The requests for tunnels that those have caused. No abort reaches one, and a silent proxy holds it for minutes. */
const tunnels = new WeakSet<Request>();
/** The client's requests whose next TLS connection is for such a tunnel. A later one may be the program's own. */
const awaitingProxy = new WeakSet<URL>();

/** For each of the client's requests, the connections that are being made for it alone, and to which origins. */
const handshakes = new Map<URL, { sockets: Set<Socket>; origins: Set<string> }>();

type Request = { method: string; origin: string; path: string };

/** Takes the connection for this request as a client's, until the function that it returns is called. */
export function adopt(url: URL): () => void {
  if (!isSubscribed) {
    subscribe("net.client.socket", (it) => noteHandshake((it as { socket: Socket }).socket));
    subscribe("undici:request:create", noteTunnel);
    subscribe("undici:request:create", spareSharedHandshakes);
    subscribe("undici:client:sendHeaders", letTheProgramEnd);
  }
  isSubscribed = true;
  if (url.protocol === "https:") {
    watchTls();
    mirrors.add(urlToHttpOptions(url).hostname);
  }
  underWay.add(url);
  handshakes.set(url, { sockets: new Set(), origins: new Set() });
  return () => {
    underWay.delete(url);
    for (const socket of handshakes.get(url)?.sockets ?? []) socket.destroy(new Error("the request was given up"));
    handshakes.delete(url);
  };
}

/** No abort reaches a connection that is being made, and Node waits for that even if its socket is unreferenced. */
function noteHandshake(socket: Socket): void {
  const url = onBehalfOf.getStore();
  const sockets = url && handshakes.get(url)?.sockets;
  if (!sockets) return;
  sockets.add(socket);
  socket.once(socket instanceof tls.TLSSocket ? "secureConnect" : "connect", () => sockets.delete(socket));
}

/** An agent with one connection for each origin has the program's request wait for the client's. */
function spareSharedHandshakes(message: unknown): void {
  const [origin, url] = [`${(message as { request: Request }).request.origin}`, onBehalfOf.getStore()];
  if (url) handshakes.get(url)?.origins.add(origin);
  else for (const [other, { origins }] of handshakes) if (origins.has(origin)) handshakes.delete(other);
}

/**
 * A resumed session with a mirror would link two visits. And the agent tells nobody of a socket until its handshake has
 * ended, so a silent proxy would keep the program alive. Other connections stay as they are.
 */
function watchTls(): void {
  if (isWatchingTls) return;
  isWatchingTls = true;
  tls.connect = new Proxy(tls.connect, {
    apply(connect, self, args) {
      const isMirror = args.flatMap((it) => [it, it?.host, it?.servername]).some((it) => mirrors.has(it));
      const afresh = args.map((it) => (isMirror && it?.session ? { ...it, session: undefined } : it));
      const [socket, url] = [Reflect.apply(connect, self, afresh) as Socket, onBehalfOf.getStore()];
      if (url && underWay.has(url) && awaitingProxy.delete(url)) unreferenced.add(socket.unref());
      noteHandshake(socket);
      return socket;
    },
  });
  syncBuiltinESMExports();
}

function noteTunnel(message: unknown): void {
  const [{ request }, url] = [message as { request: Request }, onBehalfOf.getStore()];
  if (request.method !== "CONNECT" || !url || !underWay.has(url) || !request.path.startsWith(url.host)) return;
  tunnels.add(request);
  awaitingProxy.add(url);
  watchTls();
}

/** Only a call keeps the program alive. The agent may use the same connection for the program's own request next. */
function letTheProgramEnd(message: unknown): void {
  const { request, socket } = message as { request: Request; socket: Socket };
  // A proxy may be given the whole URL as the path.
  const own = [...underWay].filter(({ href }) => href === request.path || href === request.origin + request.path);
  const url = onBehalfOf.getStore();
  // From now on, the agent makes connections only for others.
  if (url && own.includes(url)) handshakes.delete(url);
  // Over HTTP/2 it may do so at the same time.
  if ((socket as tls.TLSSocket).alpnProtocol === "h2") return;
  if (tunnels.has(request) || own.length > 0) unreferenced.add(socket.unref());
  else if (unreferenced.delete(socket)) socket.ref();
}
