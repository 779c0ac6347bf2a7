"""The checks of a trial's record, by subject. Each module's `check` gives its findings."""

from ..events import Event
from ..record import Record


def is_quiet(record: Record, began_ms: int, ended_ms: int, *nodes: str, periods_before: int = 2) -> bool:
    """No authority, and none of these nodes, had a fault in this time or shortly before."""
    began_ms -= periods_before * record.network.period_ms
    return not record.faults(began_ms, ended_ms, *record.network.names, *nodes)


def has_wrong_clock(record: Record, event: Event) -> bool:
    return any(it.kind == "wrong-clock" for it in record.faults(event.began_ms, event.ended_ms, event.node))
