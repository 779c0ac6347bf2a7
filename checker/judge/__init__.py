"""The checks of checker/README.md, written from the documents and sharing no code with the product."""

from pathlib import Path

from . import clients, conduct, current, evidence, keys, on_time, one_list, uploads
from .availability import Availability
from .catalogue import Catalogue
from .findings import Report
from .history import read_history


def judge_history(folder: Path) -> Report:
    history = read_history(folder)
    catalogue = Catalogue(history)
    availability = Availability(history, catalogue.most_entries)
    report = Report(
        promises=[
            one_list.check(history, catalogue),
            on_time.check(history, catalogue, availability),
            uploads.check(history, catalogue),
            clients.check_bytes(history, catalogue),
            clients.check_expiry(history),
        ],
        others=[
            conduct.check_accusations(history),
            conduct.check_crashes(history),
            conduct.check_invalid_uploads(history),
            one_list.check_chain(history, catalogue),
            on_time.check_recovery(history, catalogue, availability),
            on_time.check_caches(history, catalogue, availability),
            current.check(history, catalogue),
            keys.check_handovers(history, catalogue, availability),
            keys.check_revocations(history, catalogue, availability),
            keys.check_merge_orders(history, catalogue, availability),
        ],
    )
    evidence.fail_where_missing(history, catalogue, report)
    return report
