/**
 * Requests that don't name the page's site.
 *
 * A browser tells each server the origin of whoever asks. A worker from a `data:` URL has none, so it asks in our place.
 */

type Order = { url: string; options: RequestInit; port: MessagePort };
type Piece = { value?: unknown } | { failure: string };

/**
 * That worker's whole program. It is text, since a bundler may rewrite a function. Each order's port gives the reply's
 * head, and then one piece of the body for each message that is true. One that is false ends the request.
 */
const PROGRAM = `onmessage = async ({ data: { url, options, port } }) => {
  const hangUp = new AbortController();
  const fail = (error) => port.postMessage({ failure: String(error) });
  let reader;
  port.onmessage = async ({ data: isWanted }) => {
    if (!isWanted) return hangUp.abort(), port.close();
    try { port.postMessage({ value: (await reader?.read())?.value }); } catch (error) { fail(error); }
  };
  try {
    const reply = await fetch(url, { ...options, signal: hangUp.signal });
    reader = reply.body?.getReader();
    port.postMessage({ value: { status: reply.status, headers: [...reply.headers] } });
  } catch (error) { fail(error); }
};
postMessage(null);`;

export const ownFetch = fetch.bind(globalThis);
let helper: Promise<Worker | undefined> | undefined;

/** There is none if the page's policy forbids it. */
function startHelper(): Promise<Worker | undefined> {
  const started = new Promise<Worker>((resolve, reject) => {
    const worker = new Worker(`data:text/javascript,${encodeURIComponent(PROGRAM)}`);
    worker.onmessage = () => resolve(worker);
    worker.onerror = (event) => reject(event.preventDefault());
  });
  return started.catch(
    () => void console.warn("lanternway: servers learn this site, unless `worker-src data:` is allowed"),
  );
}

/** As much of `fetch` as the client uses. */
export async function fetchNamelessly(url: string, given: RequestInit): Promise<unknown> {
  // The page's own server knows the site, and need not allow strangers.
  if (new URL(url).origin === origin) return ownFetch(url, given);
  helper ??= startHelper();
  const worker = await helper;
  if (!worker) return ownFetch(url, given);
  const { signal, headers, ...rest } = given;
  signal?.throwIfAborted();
  const { port1: near, port2: port } = new MessageChannel();
  let hear = (_: Piece): void => {};
  near.onmessage = (event) => hear(event.data);
  signal?.addEventListener("abort", () => {
    near.postMessage(false);
    near.close();
    hear({ failure: "it was given up" });
  });
  const next = (): Promise<unknown> =>
    new Promise((resolve, reject) => {
      hear = (piece) => ("failure" in piece ? reject(new Error(piece.failure)) : resolve(piece.value));
    });
  async function read(): Promise<unknown> {
    near.postMessage(true);
    const value = await next();
    return { done: value === undefined, value };
  }
  const options = { ...rest, headers: [...new Headers(headers)] };
  worker.postMessage({ url, options, port } satisfies Order, [port]);
  const head = (await next()) as { status: number; headers: [string, string][] };
  return { status: head.status, headers: new Headers(head.headers), body: { getReader: () => ({ read }) } };
}
