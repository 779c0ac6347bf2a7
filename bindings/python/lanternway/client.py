"""The client."""

import json
import math
import os
import pathlib
import time
from collections.abc import Iterable
from types import EllipsisType
from typing import Any, Literal, Self, cast

from ._asyncio import is_abandoned
from ._calls import Handle, answer, encode, library, sized, take, text, whole
from .errors import Error, InputError, NoListError
from .records import (
    Details,
    ErrandGuard,
    Hop,
    Keys,
    Path,
    Refresh,
    Relay,
    SharedRandom,
    Split,
    Status,
    WrongClock,
)
from .wishes import Wishes

Family = Literal["ipv4", "ipv6"]

# Python handles a signal only between calls, so this is how long Ctrl-C can take.
_SLICE_MS = 50


class Client:
    """Fetches and verifies the list, and keeps it current on a thread of its own.

    Any thread may use it. After a fork, the child must open another.
    """

    def __init__(
        self,
        network_file: str | os.PathLike[str] | None = None,
        *,
        network: str | None = None,
        state_dir: str | os.PathLike[str] | None | EllipsisType = ...,
        proxy: str | None = None,
        only_from: Iterable[str] | None = None,
        mirrors: Iterable[str] = (),
        tls_roots: str | None = None,
        first_choice: str | None = None,
        reach_family: Family | None = None,
        reach_ports: Iterable[int] = (),
        dormant: bool = False,
        whole_lists: bool = False,
        checks_clock: bool = False,
        accepts_undrawn_random: bool = False,
    ) -> None:
        """Takes the network file's path, or its text as `network`. It doesn't wait for a list.

        state_dir: where the guards and lists are kept. It must be given. With None, each start draws new guards.
        proxy: socks5h://USER:PASSWORD@HOST:PORT.
        only_from: the URLs of servers and mirrors to ask, and no others but the app's mirrors.
        mirrors, first_choice: the URLs of mirrors, or that of a cache, to ask first.
        tls_roots: the certificates, in PEM, to recognise mirrors by instead of the system's.
        reach_family, reach_ports: see `set_reach`.
        dormant: see `set_dormant`.
        whole_lists: hold whole lists even where relays prove their keys.
        checks_clock: let the authorities settle if the clock is fast, which shows such a client to them.
        accepts_undrawn_random: let `responsible_for` use a value that a lying authority may have steered.
        """
        if (network_file is None) == (network is None):
            raise InputError("give either the network file's path or its text")
        if network_file is not None:
            try:
                network = pathlib.Path(network_file).read_text(encoding="utf-8")
            except UnicodeDecodeError as cause:
                raise InputError(f"{network_file} is not UTF-8 text") from cause
        if state_dir is ...:
            raise InputError(
                "give state_dir, a folder in which the guards outlast a restart, or None to draw new ones each time"
            )
        self._handle: Handle | None = Handle(
            network=network,
            state_dir=None if state_dir is None else _folder(state_dir),
            proxy=proxy,
            only_from=None if only_from is None else _names(only_from),
            mirrors=_names(mirrors),
            tls_roots=tls_roots,
            first_choice=first_choice,
            reach={"family": reach_family, "ports": list(reach_ports)},
            dormant=dormant,
            whole_lists=whole_lists,
            checks_clock=checks_clock,
            accepts_undrawn_random=accepts_undrawn_random,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Stops the client. A call that another thread is waiting in raises `Error`."""
        handle, self._handle = self._handle, None
        if handle:
            # A call under way, or its traceback, may keep the handle for a while.
            library.lanternway_set_dormant(handle, True)

    def refresh(self, timeout: float | None = None) -> Refresh:
        """Brings the client up to the current period, even if it is dormant.

        Here and below, `TimeoutError` is raised after `timeout` seconds.
        """
        return Refresh(**self._finish(library.lanternway_refresh(self._open), timeout))

    def refresh_within(self, limit: float) -> Status:
        """Refreshes and stores the result, all within `limit` seconds, and leaves the client dormant.

        If the time runs out, the next call goes on from what has come.
        """
        limit_ms = whole(int(min(1000 * limit, 2**32 - 1)))
        return _status(self._finish(library.lanternway_refresh_within(self._open, limit_ms), None))

    def list_after(self, period: int = 0, timeout: float | None = None) -> Status:
        """Waits until a list of a later period is in use."""
        if ((status := self.status()).period or 0) > whole(period):
            return status
        return _status(self._finish(library.lanternway_list_after(self._open, whole(period)), timeout))

    def status(self) -> Status:
        """What the client holds, and how it fares."""
        return _status(answer(library.lanternway_wait(self._open, 0, 0)))

    def path(
        self,
        port: int,
        *,
        stable: bool = False,
        exit_family: Family | None = None,
        requiring: Iterable[str] = (),
        exit_requiring: Iterable[str] = (),
        avoiding: Iterable[str] = (),
        from_guard: str | None = None,
        wishes: Wishes | None = None,
    ) -> Path:
        """A path to this destination port, from the first of the client's guards that fits.

        stable: use only relays that stay up for long.
        exit_family: the destination's kind of address, if it has only one.
        requiring, exit_requiring: the capabilities that every hop, or the exit, must announce.
        avoiding: the ids or addresses of guards that the app has failed to reach.
        from_guard: the id or first address of a guard that the app keeps by itself.
        wishes: what the user asks of the relays.
        """
        route = encode(
            port=port,
            stable=stable,
            exit_family=exit_family,
            requiring=_names(requiring),
            exit_requiring=_names(exit_requiring),
            avoiding=_names(avoiding),
            from_guard=from_guard,
            wishes=_fields(wishes),
        )
        return Path(**answer(library.lanternway_path_for(self._open, route), Hop))

    def choose(
        self,
        position: Literal["guard", "middle", "exit"],
        *,
        port: int = 0,
        apart_from: Iterable[str] = (),
        wishes: Wishes | None = None,
    ) -> Hop:
        """One hop, unrelated to the relays with these ids or first addresses. An exit needs the `port`."""
        choice = encode(position=position, port=port, apart_from=_names(apart_from), wishes=_fields(wishes))
        return cast(Hop, answer(library.lanternway_choose(self._open, choice), Hop))

    def keys(self, hop: Hop, proof: bytes = b"") -> Keys:
        """What a hop must authenticate with, given the proof that it sent, if it needs one."""
        return Keys(**answer(library.lanternway_keys(self._open, text(hop.target), *sized(proof))))

    def errand_guards(self, server: str) -> list[ErrandGuard]:
        """For the app's proxy, while no list is usable: the guards of which one may connect to `server`.

        That must be a directory server which the client has asked the proxy for, and it must still await the answer.
        """
        return [ErrandGuard(**it) for it in answer(library.lanternway_errand_guards(self._open, text(server)))]

    def accept_errand_guard(self, server: str, address: str, onion_key: str) -> None:
        """Checks the onion key that such a guard has authenticated with. Name `server` to it only after that."""
        answer(library.lanternway_accept_errand_guard(self._open, text(server), text(address), text(onion_key)))

    def guards(self) -> list[Relay]:
        """The three guards that the client prefers among those that it can use, the best first."""
        return list(answer(library.lanternway_guards(self._open), Relay))

    def relays(self) -> list[Relay]:
        """The relays that paths may use."""
        return list(answer(library.lanternway_relays(self._open), Relay))

    def relay(self, name: str) -> Relay | None:
        """The one among them that has this id or first address."""
        return cast(Relay | None, answer(library.lanternway_relay(self._open, text(name)), Relay))

    def random(self) -> SharedRandom:
        """The list's shared random value."""
        return SharedRandom(**answer(library.lanternway_random(self._open)))

    def responsible_for(self, key: bytes, count: int) -> list[Relay]:
        """Up to `count` relays that are responsible for `key` by that value, the first choice first.

        If the value wasn't drawn, it raises `NoRelayError`, unless `accepts_undrawn_random` was given.
        """
        found = library.lanternway_responsible_for(self._open, *sized(key), min(whole(count), 2**32 - 1))
        return list(answer(found, Relay))

    def details(self, timeout: float | None = None) -> list[Details]:
        """Fetches the annex. Where relays prove their keys, that needs `whole_lists`."""
        return [Details(**it) for it in self._finish(library.lanternway_details(self._open), timeout)]

    def params(self) -> dict[str, int]:
        """The network's parameters. None is zero."""
        return dict(answer(library.lanternway_params(self._open)))

    def int_params(self) -> dict[str, int]:
        """The parameters that may be zero or negative."""
        return dict(answer(library.lanternway_int_params(self._open)))

    def document(self) -> str:
        """The list's signed text, or the map's if only that is held."""
        if pointer := library.lanternway_document(self._open):
            return take(pointer)
        raise NoListError(self.status().error or "no list may be used now")

    def split_document(self, period: int) -> str | None:
        """The signed text of the list of this period among the status's splits."""
        pointer = library.lanternway_split_document(self._open, whole(period))
        return take(pointer) if pointer else None

    def set_reach(self, family: Family | None = None, ports: Iterable[int] = ()) -> None:
        """Starts paths only at guards that the app can connect to. With no arguments, it can reach all."""
        reach = " ".join([family or "", *(str(whole(port)) for port in ports)])
        if refusal := library.lanternway_set_reach(self._open, text(reach)):
            raise InputError(take(refusal))

    def set_geography(self, countries: bytes = b"", systems: bytes = b"") -> None:
        """Takes the MMDB files by which `Wishes` find relays' countries and autonomous systems. One may serve for both."""
        answer(library.lanternway_set_geography(self._open, *sized(countries), *sized(systems)))

    def set_mirrors(self, urls: Iterable[str]) -> None:
        """Replaces the `mirrors` that the client was opened with."""
        answer(library.lanternway_set_mirrors(self._open, json.dumps(_names(urls)).encode()))

    def import_list(self, content: bytes, timeout: float | None = None) -> bool:
        """Verifies and holds a list that was shipped or carried in. Says if it is newer than the one held."""
        return bool(
            self._finish(library.lanternway_import_list(self._open, *sized(content)), timeout, stores=True)
        )

    def set_dormant(self, dormant: bool) -> None:
        """A dormant client sends nothing by itself. On waking it catches up at once."""
        library.lanternway_set_dormant(self._open, dormant)

    def set_clock_offset(self, offset_ms: int) -> None:
        """Has the client add this to the system's time, in place of any earlier offset."""
        answer(library.lanternway_set_clock_offset(self._open, whole(offset_ms, least=-(2**63))))

    def flush(self, timeout: float | None = None) -> None:
        """Stores what is held, and fails if that takes over 20 s. It is needed only if the status has `unsaved`."""
        self._finish(library.lanternway_flush(self._open), timeout, stores=True)

    @property
    def _open(self) -> Handle:
        if handle := self._handle:
            return handle
        raise Error("the client is closed")

    def _finish(self, task: int, timeout: float | None, *, stores: bool = False) -> Any:
        try:
            end = time.monotonic() + (math.inf if timeout is None else timeout)
            while self._open:
                left_ms = max(0, 1000 * (end - time.monotonic()))
                if outcome := library.lanternway_task_wait(task, math.ceil(min(left_ms, _SLICE_MS))):
                    return answer(outcome)
                if not stores and is_abandoned():
                    raise Error("the event loop that awaited this call was interrupted")
                if not left_ms:
                    cause = self.status().error
                    raise TimeoutError(f"gave up after {timeout} s" + (f": {cause}" if cause else ""))
        finally:
            library.lanternway_task_free(task)


def _folder(path: str | os.PathLike[str]) -> str:
    try:
        return os.fspath(path).encode().decode()
    except UnicodeError as cause:
        raise InputError(f"the name of state_dir is not UTF-8: {path!r}") from cause


def _fields(wishes: object) -> dict[str, object] | None:
    """Any other object may keep a wish where `vars` doesn't look."""
    if wishes is not None and not isinstance(wishes, Wishes):
        raise InputError(f"wishes must be a lanternway.Wishes, and not a {type(wishes).__name__}")
    return None if wishes is None else {name: getattr(wishes, name) for name in vars(wishes)}


def _names(names: Iterable[str]) -> list[str]:
    """A lone string is one name, not a list of its letters."""
    return [names] if isinstance(names, str) else list(names)


def _status(fields: dict[str, Any]) -> Status:
    fields["clock"] = fields["clock"] and WrongClock(**fields["clock"])
    fields["splits"] = [Split(**it) for it in fields["splits"]]
    return Status(**fields)
