/** What every store promises. `storage.ts` has the faults that only a browser meets. */

import assert from "node:assert/strict";
import { it } from "node:test";
import type { Client } from "lanternway";
import { assertSameGuards, type Guards, guardsAfterRefresh, guardsFrom } from "./guards.js";
import type { Place, Running } from "./places.js";
import { until } from "./rig.js";

/** Returns the period of a list that the client didn't have. */
async function nextList(client: Client): Promise<number> {
  return (await until(() => client.refresh().then((it) => (it.via === "unchanged" ? null : it)))).period;
}

/** Kills a client whose `flush` has succeeded. The next must have its list without asking, and these guards. */
async function assertStored(place: Place, { client, kill }: Running, guards: Guards): Promise<void> {
  const { period } = await client.refresh();
  await client.flush();
  await kill();
  const next = await place.start();
  assertSameGuards(guards, await guardsFrom(period, next.client));
  await next.kill();
}

export function keepsItsPromises(newPlace: () => Promise<Place>): void {
  async function inUse(): Promise<[Place, Running, Guards]> {
    const place = await newPlace();
    const running = await place.start();
    return [place, running, await guardsAfterRefresh(running.client)];
  }

  it("keeps the guards that it has given, whichever write a kill follows", async () => {
    const [place, first, guards] = await inUse();
    await first.kill();
    for (let write = 1; ; write++) {
      const running = await place.start();
      await running.setFaults(`kill-${write}`);
      const outcome = await nextList(running.client).catch((error) => assert.match(error.message, /it has ended/));
      await running.kill();
      const next = await place.start();
      assertSameGuards(guards, await guardsAfterRefresh(next.client));
      await next.kill();
      if (outcome) return assert.ok(write > 1, "nothing was killed");
    }
  });

  it("draws one set of guards for clients that start together", async () => {
    const place = await newPlace();
    const [one, other] = await Promise.all([place.start(), place.start()]);
    const draw = ({ client }: Running) => guardsAfterRefresh(client);
    const guards = await Promise.all([draw(one), draw(other)]);
    assertSameGuards(...guards);
    await other.kill();
    await assertStored(place, one, guards[1]);
  });

  it("keeps its guards when its lists are damaged", async () => {
    const [place, first, guards] = await inUse();
    await first.kill();
    await place.damageLists();
    const running = await place.start();
    assert.equal((await running.client.refresh()).via, "snapshot");
    await assertStored(place, running, guards);
  });

  it("opens and gives paths where it can't even be made", async () => {
    const { client, kill } = await (await newPlace()).start("read-only");
    await client.refresh();
    await client.path({ port: 443 });
    assert.ok((await client.status()).unsaved);
    await kill();
  });

  for (const fault of ["full", "read-only", "stalled", "hung"] as const) {
    it(`gives new lists and its old guards while it is ${fault}, and confirms no save until that ends`, async () => {
      const [place, running, guards] = await inUse();
      const { client, setFaults } = running;
      await setFaults(fault);
      await nextList(client);
      assertSameGuards(guards, await guardsAfterRefresh(client));
      assert.ok((await client.status()).unsaved);
      await assert.rejects(client.flush(), { kind: "storage" });
      await setFaults();
      await client.flush();
      assert.equal((await client.status()).unsaved, null);
      await assertStored(place, running, guards);
    });
  }

  for (const fault of ["stalled", "hung"] as const) {
    it(`gives a first list while it is ${fault}, but no guard that a kill would lose`, async () => {
      const place = await newPlace();
      const running = await place.start();
      const { client, setFaults } = running;
      await setFaults(fault);
      await client.refresh();
      const calls = [client.path({ port: 443 }), client.guards()];
      await Promise.all(calls.map((it) => assert.rejects(it, { kind: "storage" })));
      await setFaults();
      await client.flush();
      await assertStored(place, running, await guardsAfterRefresh(client));
    });
  }

  it("draws one set of guards for clients that start together in a stall", async () => {
    const place = await newPlace();
    const both = await Promise.all([place.start(), place.start()]);
    for (const { setFaults } of both) await setFaults("stalled");
    await Promise.all(both.map(({ client }) => client.refresh()));
    for (const { setFaults } of both) await setFaults();
    async function draw({ client }: Running): Promise<Guards> {
      await client.flush();
      return guardsAfterRefresh(client);
    }
    assertSameGuards(await draw(both[0]), await draw(both[1]));
    for (const { kill } of both) await kill();
  });

  it("confirms no save that stalls and then fails", async () => {
    const [place, running, guards] = await inUse();
    await running.setFaults("stalled");
    await nextList(running.client);
    await running.setFaults("full");
    await assert.rejects(running.client.flush(), { kind: "storage" });
    assert.ok((await running.client.status()).unsaved);
    await running.setFaults();
    await assertStored(place, running, guards);
  });
}
