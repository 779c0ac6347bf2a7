"""Judges the paths, keys, guards and errands that libraries gave their apps."""

from base64 import b64decode
from hashlib import sha256
from ipaddress import ip_address, ip_network
from itertools import pairwise

from judge.findings import Finding
from judge.tenure import proves_keys

from ..events import Circuit, Connection, Handshake, Section, View, Waking
from ..harms import LOSSES
from ..listing import Entry, Listing
from ..lists import Lists
from ..record import Record
from . import is_quiet
from .chain import is_drawn
from .clients import REACTION_MS

RESPONSIBLE_KEY, RESPONSIBLE_COUNT = b"key", 8
# A waking of this length is enough for a list, even if the first server that it asks is silent.
LONG_WAKING_MS = 10_000


def check(record: Record, lists: Lists) -> list[Finding]:
    checks = check_guards, check_proofs, check_responsible, check_wakings, check_errands
    return [*check_paths(record, lists), *(it(record, lists) for it in checks)]


def check_paths(record: Record, lists: Lists) -> list[Finding]:
    paths, wishes = Finding("paths", needs="paths"), Finding("wishes", needs="paths with wishes")
    for circuit in record.all(Circuit):
        if not (listing := lists.listings.get(circuit.digest)):
            continue
        has_wishes = any(circuit.excluded)
        (wishes if has_wishes else paths).count("refusals", not circuit.hops)
        if not circuit.hops:
            continue
        paths.count("paths")
        wishes.count("paths with wishes", has_wishes)
        if flaw := path_flaw(listing, circuit):
            paths.violate(f"{flaw}: {circuit}")
        wished = zip(circuit.hops, circuit.excluded, strict=True)
        if any(is_named(hop, it) for hop, own in wished for it in own):
            wishes.violate(f"a hop is excluded: {circuit}")
    return [paths, wishes]


def path_flaw(listing: Listing, circuit: Circuit) -> str | None:
    if not all(it in listing.usable for it in circuit.hops):
        return "a hop isn't usable"
    first, _, last = hops = [listing.usable[it] for it in circuit.hops]
    # A relay that has just become usable may be a guard without being stable.
    is_unstable = circuit.is_stable and not listing.usable.get(circuit.first_guard or "", first).has("Stable")
    rules = {
        "the first hop is no guard": is_guard(first),
        "the last hop is no exit for it": last.allows(circuit.port) and not last.has("BadExit"),
        # On a test network they may share a range.
        "two hops are of one family": len({it.family for it in hops}) == 3,
        "a hop isn't stable": not circuit.is_stable or all(it.has("Stable") for it in hops),
        "it passes over the first guard": any(circuit.excluded)
        or is_unstable
        or first.address == circuit.first_guard,
    }
    return next((flaw for flaw, holds in rules.items() if not holds), None)


def is_guard(relay: Entry | None) -> bool:
    return relay is not None and relay.has("Guard") and not relay.has("BadExit") and relay.weight > 0


def is_named(address: str, pattern: str) -> bool:
    return address == pattern or (
        "/" in pattern and ip_address(address.rsplit(":", 1)[0]) in ip_network(pattern)
    )


def check_guards(record: Record, lists: Lists) -> Finding:
    """The first guard makes way only if it is unfit, or for one that was. No kill changes that."""
    finding = Finding("guards", needs="new lists")
    # With key proofs, a guard that moves is lost.
    unmoved = {
        relay for relay in record.nodes(Section) if len({it.address for it in record.all(Section, relay)}) == 1
    }
    for node in record.nodes(View):
        # Those that a damaged file has lost can come back from another, once key proofs go on or off.
        lost: set[str] = set()
        for before, after in pairwise(it for it in record.all(View, node) if it.guards):
            old, new = lists.listing(before.file), lists.listing(after.file)
            faults = record.faults(before.began_ms - REACTION_MS, after.ended_ms, node)
            if has_lost := any(it.kind in LOSSES for it in faults):
                lost.update(before.guards)
            if not old or not new or has_lost:
                continue
            finding.count("new lists", old is not new)
            pair = [it.usable.get(view.guards[0]) for it in (old, new) for view in (before, after)]
            are_fit = all(it and it.id in unmoved and is_guard(it) for it in pair)
            if are_fit and after.guards[0] not in (before.guards[0], *lost):
                finding.violate(
                    f"{node} at {after.ended_ms} went from guards {before.guards} to {after.guards}"
                )
    return finding


def check_proofs(record: Record, lists: Lists) -> Finding:
    """A hop's keys are its listed ones, and with key proofs only its own agent's proof gives them."""
    finding = Finding("key-proofs", needs="true proofs")
    hosts = {it.node: it.host for it in record.all(Section)}
    proving = {digest for digest, it in lists.listings.items() if proves_keys(it.body)}
    for shake in record.all(Handshake):
        listing = lists.listings.get(shake.digest)
        if not listing or not (relay := listing.usable.get(shake.address)):
            continue
        if shake.digest not in proving:
            kind, expected = "without proofs", [relay.id, relay.key]
        elif shake.prover != shake.address:
            kind, expected = "others' proofs", None
        elif shake.has_proof:
            kind, expected = "true proofs", [relay.id, relay.key]
        else:
            kind, expected = "proofs that were missing", None
            if is_proof_owed(record, lists, listing, shake, relay.id, hosts.get(relay.id, "")):
                finding.violate(f"the agent had written no proof for period {listing.period}: {shake}")
        finding.count(kind)
        if shake.keys != expected and shake.ended_ms < record.network.limit_ms(listing.period):
            finding.violate(f"the keys should be {expected}: {shake}")
    return finding


def is_proof_owed(
    record: Record, lists: Lists, listing: Listing, shake: Handshake, relay: str, host: str
) -> bool:
    top_ms = record.network.valid_after_ms(listing.period)
    is_unedited = len(record.all(Section, relay)) == 1
    is_due = lists.due(shake.began_ms - REACTION_MS) >= listing.period
    return is_unedited and is_due and is_quiet(record, top_ms, shake.ended_ms, host)


def check_responsible(record: Record, lists: Lists) -> Finding:
    finding = Finding("responsible", needs="answers")
    for view in record.all(View):
        if view.responsible is not None and (listing := lists.listing(view.file)):
            finding.count("answers" if view.responsible else "refusals")
            if view.responsible != (expected := responsible(listing)):
                finding.violate(
                    f"{view.node} named {view.responsible} in period {listing.period}, not {expected}"
                )
    return finding


def responsible(listing: Listing) -> list[str]:
    """By docs/formats/random.md."""
    if not is_drawn(listing):
        return []
    value = b64decode(listing.words("random")[1] + "=")
    seed = sha256(b"lanternway responsible v1\n" + value + RESPONSIBLE_KEY).digest()
    stable = (address for address, it in listing.usable.items() if it.has("Stable"))
    return sorted(stable, key=lambda it: sha256(seed + it.encode()).digest())[:RESPONSIBLE_COUNT]


def check_wakings(record: Record, lists: Lists) -> Finding:
    """`refresh_within` ends in time, brings the list if it has long enough, and leaves the library silent."""
    finding = Finding("wakings", needs="long wakings")
    for waking in record.all(Waking):
        if record.faults(waking.began_ms - REACTION_MS, waking.ended_ms, waking.node):
            continue
        finding.count("wakings")
        if waking.ended_ms - waking.began_ms > waking.limit_ms + REACTION_MS or not waking.is_dormant:
            finding.violate(f"it didn't go back to sleep in time: {waking}")
        if waking.limit_ms >= LONG_WAKING_MS and is_quiet(record, waking.began_ms, waking.ended_ms):
            finding.count("long wakings")
            finding.count("of them without a list", not waking.before)
            if (waking.after or 0) < lists.due(waking.began_ms):
                finding.violate(f"period {lists.due(waking.began_ms)} was out: {waking}")
    for connection in (it for it in record.all(Connection) if it.dormant_ms > REACTION_MS):
        if not record.faults(connection.began_ms - connection.dormant_ms, connection.began_ms, connection.node):
            finding.violate(f"a dormant library connected: {connection}")
    return finding


def check_errands(record: Record, lists: Lists) -> Finding:
    """An errand leads from a relay that has been a guard to a directory server, and to nobody else."""
    finding = Finding("errands", needs="errands")
    for errand in (it for it in record.all(Connection) if it.guards or it.serves_strangers):
        finding.count("errands")
        earlier = [it for it in lists.listings.values() if record.network.cut_ms(it.period) < errand.ended_ms]
        texts = [record.network_text, *(line for it in earlier for line in it.body.splitlines())]
        naming = (it for it in texts if not it.startswith("relay ") and errand.server in it)
        if errand.serves_strangers or not any(naming):
            finding.violate(f"it would lead to no directory server: {errand}")
        guards = {it.id for listing in earlier for it in listing.relays if is_guard(it)}
        if set(errand.guards) - {it.address for listing in earlier for it in listing.relays if it.id in guards}:
            finding.violate(f"it would start at a relay that never was a guard: {errand}")
    return finding
