/** Calling a client in another process, and comparing clients' guards. */

import assert from "node:assert/strict";
import type { Client } from "lanternway";
import type { Page } from "playwright-core";

type Outcome = { value: unknown } | { kind?: string; message: string };

export function calling(send: (method: string, args: unknown[]) => Promise<Outcome>): Client {
  async function call(method: string, ...args: unknown[]): Promise<unknown> {
    const outcome = await send(method, args);
    if ("message" in outcome) throw Object.assign(new Error(`${method}: ${outcome.message}`), { kind: outcome.kind });
    return outcome.value;
  }
  return new Proxy({} as Client, { get: (_, method: string) => call.bind(null, method) });
}

export function clientIn(page: Page): Client {
  const call = ([method, args]: readonly [string, unknown[]]): Promise<Outcome> =>
    Reflect.get(
      client,
      method,
    )(...args).then(
      (value: unknown) => ({ value }),
      ({ kind, message }: { kind: string; message: string }) => ({ kind, message }),
    );
  return calling((method, args) => page.evaluate(call, [method, args] as const));
}

export interface Guards {
  period: number | null;
  /** All that the client would try, the best first. */
  own: string[];
  /** The relays that its list allows as guards. */
  allowed: string[];
}

export async function guardsOf(client: Client = globalThis.client): Promise<Guards> {
  for (;;) {
    const [{ period }, relays] = [await client.status(), await client.relays()];
    const allowed = relays.filter((it) => it.flags.includes("Guard") && !it.flags.includes("BadExit"));
    const own = (await client.guards()).map((it) => it.id);
    try {
      for (;;) own.push((await client.path({ port: 443, avoiding: own })).guard.id);
    } catch (error) {
      if ((error as { kind?: string }).kind !== "no_guard") throw error;
    }
    if ((await client.status()).period === period) return { period, own, allowed: allowed.map((it) => it.id) };
  }
}

export function guardsIn(page: Page): Promise<Guards> {
  return page.evaluate(`(${guardsOf})()`);
}

/** The guards and their order must be the same, but for those that one of the two lists rules out. */
export function assertSameGuards(one: Guards, other: Guards): void {
  const inBoth = (it: Guards) => it.own.filter((id) => one.allowed.includes(id) && other.allowed.includes(id));
  const story = `list ${one.period} gave the guards ${one.own}, and list ${other.period} gave ${other.own}`;
  assert.notEqual(inBoth(one).length, 0, story);
  assert.deepEqual(inBoth(other), inBoth(one), story);
  // A client draws all its guards at once, so one more is a new one, even if the other list rules it out.
  assert.ok(new Set([...one.own, ...other.own]).size <= 16, story);
  if (one.period === other.period) assert.deepEqual(other, one);
}

export async function guardsAfterRefresh(client: Client): Promise<Guards> {
  return guardsFrom((await client.refresh()).period, client);
}

/** The client must hold the list of `period` or a later one. Only if that has truly expired is another fetched. */
export async function guardsFrom(period: number, client: Client): Promise<Guards> {
  const guards = await guardsOf(client).catch((error) => {
    const [, expired, end] = /period (\d+) has expired: it was usable until (\S+Z)/.exec(error.message) ?? [];
    if (Number(expired) >= period && Date.parse(`${end}`) <= Date.now()) return guardsAfterRefresh(client);
    throw error;
  });
  assert.ok((guards.period ?? 0) >= period, `it went back from list ${period} to ${guards.period}`);
  return guards;
}

/**
 * The guards by the list that a client has just read from its store. Its clock goes back until that hasn't expired.
 * That won't do later, since a client counts on from the time that its list proves.
 */
export async function guardsHeld(client: Client): Promise<Guards> {
  try {
    for (let back = 8000; ; back += 8000) {
      try {
        return await guardsOf(client);
      } catch (error) {
        if (!/has expired/.test(`${error}`) || back > 240_000) throw error;
      }
      await client.setClockOffset(-back);
    }
  } finally {
    await client.setClockOffset(0);
  }
}
