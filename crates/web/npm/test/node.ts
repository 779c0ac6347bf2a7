import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { chmodSync, existsSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { it } from "node:test";
import { promisify } from "node:util";
import { open } from "lanternway";
import { assertSameGuards, guardsHeld, guardsOf } from "./guards.js";
import {
  checkText,
  LANTERNWAY,
  listen,
  type Network,
  newFolder,
  runScript,
  start,
  startNetwork,
  until,
} from "./rig.js";

const run = promisify(execFile);

export function inNode({ text: network, file, servers }: Network): void {
  it("follows the list by deltas, and holds the signed bytes", async () => {
    const client = await open({ network, stateDir: newFolder() });
    const first = await client.listAfter(0);
    const { period } = await client.listAfter(first.period ?? 0);
    await client.setDormant(true);
    assert.ok(period && (await checkText(await client.document(), servers)) >= period);
    const changed = await until(() => client.refresh().then((done) => done.via !== "unchanged" && done.via));
    assert.equal(changed, "delta");
    await client.close();
  });

  it("gives paths, relays, nicknames, the random value and parameters", async () => {
    const client = await open({ network, stateDir: null, dormant: true, acceptsUndrawnRandom: true });
    assert.equal((await client.refresh()).via, "snapshot");
    const { guard, middle, exit } = await client.path({ port: 443 });
    assert.equal(new Set([guard.id, middle.id, exit.id]).size, 3);
    assert.ok((await client.relay(exit.id))?.flags.includes("Exit"));
    assert.notEqual((await client.path({ port: 443, avoiding: [guard.id] })).guard.id, guard.id);
    assert.ok((await client.details()).find((relay) => relay.id === guard.id)?.nickname);
    const text = await client.document();
    assert.equal((await client.random()).value, /^random \d+ (\S+)$/m.exec(text)?.[1]);
    assert.equal((await client.responsibleFor(Buffer.from("a key"), 3)).length, 3);
    const params = [...text.matchAll(/^param (\S+) (\d+)$/gm)].map(([, name, value]) => [name, Number(value)]);
    assert.deepEqual(await client.params(), Object.fromEntries(params));
    await client.close();
  });

  it("refuses wishes and options that would not reach the worker", async () => {
    class Settings {
      network = network;
      stateDir = null;
    }
    class Confined extends Settings {
      get onlyFrom(): string[] {
        return [];
      }
    }
    await assert.rejects(open(new Confined()), { kind: "input", message: /onlyFrom/ });
    const client = await open(new Settings());
    await client.listAfter(0);
    const hidden = Object.defineProperty({}, "distinctAs", { value: true });
    for (const wishes of [new Map([["distinctAs", true]]), Object.create({ distinctAs: true }), hidden])
      await assert.rejects(client.path({ port: 443, wishes }), { kind: "input", message: /wishes|distinctAs/ });
    await client.close();
  });

  it("honours a country and exclusions, and repeats no autonomous system", async () => {
    const client = await open({ network, stateDir: null });
    await client.listAfter(0);
    const places = (await run("python3", ["mmdb.py"], { encoding: "buffer" })).stdout;
    await client.setGeography(places, places);
    const wishes = { excluding: ["AS2"], exitCountry: "de", distinctAs: true };
    for (const path of await Promise.all(Array.from({ length: 200 }, () => client.path({ port: 443, wishes })))) {
      const systems = [path.exit, path.middle, path.guard].map(
        (it) => 1 + (Number(it.addresses[0]?.split(".")[2]) % 8),
      );
      assert.equal(new Set([...systems, 2]).size, 4);
      assert.equal(Number(systems[0]) % 2, 1);
    }
    await assert.rejects(client.path({ port: 443, wishes: { exitCountry: "jp" } }), { kind: "no_relay" });
    await client.close();
  });

  it("has stored a guard before it gives it, in a folder that the command reads too", async () => {
    const stateDir = newFolder();
    const script = (dormant: boolean, steps: string) => `${guardsOf}; ${guardsHeld};
      const client = await open(${JSON.stringify({ network, stateDir, dormant })}); ${steps}`;
    const untilKilled = `await client.refresh();
      console.log(JSON.stringify((await client.guards()).map((it) => it.id))); process.kill(process.pid, "SIGKILL");`;
    const killed = await runScript(script(true, untilKilled)).catch((error) => error);
    assert.equal(killed.signal, "SIGKILL");
    // It asks no server, so it goes by the same list.
    const show = "console.log(JSON.stringify(await guardsHeld(client)));";
    const stored = JSON.parse(await runScript(script(true, show)));
    assert.deepEqual(stored.own.slice(0, 3), JSON.parse(killed.stdout));
    // This one also ends by itself, though its client is still following.
    assertSameGuards(stored, JSON.parse(await runScript(script(false, `await client.refresh(); ${show}`))));
    const fetched = await run(LANTERNWAY, ["fetch", "--network", file, "--state", stateDir, "--json"]);
    assert.notEqual(JSON.parse(fetched.stdout).via, "snapshot");
  });

  it("lets only those read its guards who may write their folder", async () => {
    for (const [ofFolder, expected] of [
      [0o755, 0o600],
      [0o775, 0o640],
      [0o777, 0o644],
    ] as const) {
      const stateDir = newFolder();
      const files = ["guards", "guard-addresses"].map((it) => join(stateDir, it));
      chmodSync(stateDir, ofFolder);
      const client = await open({ network, stateDir, dormant: true });
      await client.refresh().then(client.flush).then(client.close);
      for (const file of files) assert.equal(statSync(file).mode & 0o644 & ~expected, 0);
      // As earlier releases left them.
      for (const file of files) chmodSync(file, 0o644);
      await (await open({ network, stateDir, dormant: true })).close();
      for (const file of files) assert.equal(statSync(file).mode & 0o644, expected);
    }
  });

  it("lets those read its guards with whom the folder is shared", async () => {
    // The namespace of these tests has no other user to name.
    for (const [ofFolder, expected] of [
      ["u::rwx,g::rx,g:0:rwx,o::rx", "user::rw- group::r-- other::---"],
      ["u::rwx,u:0:rwx,g::rx,o::rx", "user::rw- group::--- other::---"],
      ["u::rwx,u:0:rwx,g::-,o::-", "user::rw- group::r-- other::r--"],
    ] as const) {
      for (const isSharedLater of [false, true]) {
        const stateDir = newFolder();
        const share = () => run("setfacl", ["--set", ofFolder, stateDir]);
        if (!isSharedLater) await share();
        const client = await open({ network, stateDir, dormant: true });
        await client.refresh().then(client.flush).then(client.close);
        if (isSharedLater) await (await share().then(() => open({ network, stateDir, dormant: true }))).close();
        const { stdout } = await run("getfacl", ["-cn", join(stateDir, "guards")]);
        assert.equal(stdout.trim().replaceAll("\n", " "), expected);
      }
    }
  });

  it("runs the manual's example", async () => {
    const cwd = newFolder();
    writeFileSync(join(cwd, "network.toml"), network);
    assert.match((await run(process.execPath, ["../example.js"], { cwd })).stdout, /^\S+:\d+ \S+:\d+ \S+:\d+\n$/);
  });

  it("names the cause of each failure", async () => {
    const stateDir = null;
    await assert.rejects(open({ network }), { kind: "input", message: /give `stateDir`/ });
    await assert.rejects(open({ network: "<html>", stateDir }), { kind: "input", message: /network file: line 1/ });
    await assert.rejects(open({ network, stateDir: file }), { kind: "storage", message: /as a state folder/ });
    await assert.rejects(open({ network, stateDir, proxy: "127.0.0.1:1" }), { kind: "input", message: /proxy/ });
    // @ts-expect-error
    await assert.rejects(open({ network, stateDir, mirror: "" }), { message: /unknown field `mirror`/ });
    const portal = await listen((_, reply) => reply.end("<html>Sign in"));
    const client = await open({ network, stateDir, only: portal, dormant: true });
    await assert.rejects(client.refresh(), { kind: "no_list", message: /web page/ });
    await assert.rejects(client.path({ port: 65536 }), { kind: "input", message: /`route.port`.*65536/ });
    // @ts-expect-error
    await assert.rejects(client.path(), { kind: "input", message: /`route` is missing/ });
    const waiting = assert.rejects(client.listAfter(0), { kind: "library", message: /closed/ });
    await Promise.all([waiting, client.close()]);
  });

  it("holds only the map where relays prove their keys, and checks a real agent's proof", async () => {
    const [proving, agent] = [await startNetwork("--relays", "0", "--key-proofs"), newFolder()];
    start(LANTERNWAY, "relay", "--network", proving.file, "--dir", agent, "--listen", "127.0.0.1:0");
    const client = await open({ network: proving.text, stateDir: newFolder() });
    const hop = await until(() => client.choose({ position: "middle" }).catch(() => null));
    assert.deepEqual([hop.needsProof, hop.onionKey], [true, null]);
    await assert.rejects(client.details(), { message: /only the map is held/ });
    const proofFile = join(agent, "proofs", `${hop.period}`);
    await until(() => existsSync(proofFile));
    const proof = readFileSync(proofFile);
    const { onionKey } = await client.keys(hop.target, proof);
    assert.deepEqual(Buffer.from(onionKey, "base64"), proof.subarray(16, 48));
    await assert.rejects(client.keys(hop.target, proof.fill(7, 16, 48)), { kind: "proof" });
    await client.close();
  });
}
