"""Why a call failed, by what an app would do about it."""


class Error(Exception):
    """Any failure of the client. Its text is fit for a user."""


class InputError(Error, ValueError):
    """An argument is wrong."""


class NoListError(Error):
    """No list may be used now."""


class NoGuardError(Error):
    """None of the client's guards may be used."""


class NoRelayError(Error):
    """No relay fits a hop, or none can be named as responsible for a key."""


class ProofError(Error):
    """A hop has not proved its key. Treat that as a failed connection."""


class NoAnnexError(Error):
    """No server gave the annex."""


class StorageError(Error):
    """The state folder can't be used."""


BY_KIND: dict[str, type[Error]] = {
    "input": InputError,
    "no_list": NoListError,
    "no_guard": NoGuardError,
    "no_relay": NoRelayError,
    "proof": ProofError,
    "no_annex": NoAnnexError,
    "storage": StorageError,
}
