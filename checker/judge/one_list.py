"""Promise 1: at most one document a period can reach a quorum, and nothing weaker is served or used."""

from collections import defaultdict
from itertools import chain

from .catalogue import Catalogue
from .events import Refreshes, Served, Signature
from .findings import Finding
from .history import History, HistoryError
from .tenure import check_tenure, check_vacated


def check(history: History, catalogue: Catalogue) -> Finding:
    finding = Finding("one-list", needs="periods signed")
    for period, candidates in sorted(pool(history, catalogue).items()):
        finding.count("periods signed", period in history.periods)
        finding.count("candidates", len(candidates))
        finding.count("signatures verified", sum(map(len, candidates.values())))
        listing = ", ".join(f"{digest[:12]} by {sorted(names)}" for digest, names in candidates.items())
        if sum(len(names | history.liars) >= history.network.quorum for names in candidates.values()) > 1:
            finding.violate(f"period {period} has two documents with a quorum, liars added: {listing}")
        elif sum(bool(names - history.liars) for names in candidates.values()) > 1:
            # No second list yet, but only by luck: honest authorities sign what was agreed, once.
            finding.violate(f"period {period}: honest authorities signed different bodies: {listing}")

    for served in history.all(Served):
        flaw = catalogue.flaw(served.file, served.period)
        if flaw and history.is_honest(served.node):
            finding.violate(f"{served.node} served {served.file[:12]} for period {served.period}, but {flaw}")
        elif flaw:
            finding.count("bad files offered")
    for refreshes in history.all(Refreshes):
        if flaw := catalogue.bad.get(refreshes.file):
            finding.violate(f"{refreshes.count} of {refreshes.node} accepted {refreshes.file[:12]}, but {flaw}")
    return finding


def pool(history: History, catalogue: Catalogue) -> dict[int, dict[str, set[str]]]:
    """By period and body, the seats whose good signature, of any epoch, anyone ever sent or served."""
    sent = ((event.period, event.digest, event.line) for event in history.all(Signature))
    blocks = {(event.period, event.digest, event.signatures) for event in history.all(Served)}
    served = ((period, digest, line) for period, digest, block in blocks for line in block.splitlines())
    signers: dict[int, dict[str, set[str]]] = defaultdict(lambda: defaultdict(set))
    for period, digest, line in sorted(set(chain(sent, served))):
        for identities in catalogue.committees:
            if signer := history.network.signer(line, period, digest, identities):
                signers[period][digest].add(history.network.names[signer.seat])
    return signers


def check_chain(history: History, catalogue: Catalogue) -> Finding:
    """Each document builds on an earlier one, and the network never starts again from nothing."""
    finding = Finding("chain", needs="parents checked")
    by_period = {header.period: header for header in catalogue.documents}
    for before, header in zip(catalogue.documents, catalogue.documents[1:], strict=False):
        if header.parent is None:
            finding.violate(f"period {header.period} has no parent, although period {before.period} exists")
            continue
        period, digest = header.parent
        finding.count("documents passed over", period < before.period)
        if parent := by_period.get(period):
            finding.count("parents checked")
            if period >= header.period or (digest, header.height) != (parent.digest, parent.height + 1):
                finding.violate(f"period {header.period} doesn't follow from its parent, period {period}")
                continue
            try:
                digests = header.digest, header.annex, parent.digest, parent.annex
                body, annex, earlier, earlier_annex = (history.body(it).decode("ascii") for it in digests)
                check_tenure(body, earlier, earlier_annex)
                check_vacated(body, annex, earlier, earlier_annex)
            except HistoryError:
                # A node may have gone before it gave an annex.
                finding.count("tenures not checked")
            except ValueError as error:
                finding.violate(f"period {header.period} has a {error}")
    return finding
