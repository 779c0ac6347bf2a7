"""The client of the Lanternway directory: fetches and verifies the relay list, and chooses paths from it."""

from .client import Client
from .errors import (
    Error,
    InputError,
    NoAnnexError,
    NoGuardError,
    NoListError,
    NoRelayError,
    ProofError,
    StorageError,
)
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

__all__ = [
    "Client",
    "Details",
    "ErrandGuard",
    "Error",
    "Hop",
    "InputError",
    "Keys",
    "NoAnnexError",
    "NoGuardError",
    "NoListError",
    "NoRelayError",
    "Path",
    "ProofError",
    "Refresh",
    "Relay",
    "SharedRandom",
    "Split",
    "Status",
    "StorageError",
    "Wishes",
    "WrongClock",
]
