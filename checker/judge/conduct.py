"""Honest nodes aren't accused, don't crash, and refuse invalid uploads."""

from .events import Accused, BadUpload, Fault, Started
from .findings import Finding
from .history import History


def check_accusations(history: History) -> Finding:
    finding = Finding("accusations", needs="liars or restarts")
    restarts = sum(s.node in history.network.names and s.disk != "new" for s in history.all(Started))
    finding.count("liars or restarts", len(history.liars) + restarts)
    exposed = set()
    for accused in history.all(Accused):
        # A liar's own record counts too: a proof is a proof, whoever holds it.
        if history.is_honest(accused.authority):
            finding.violate(f"{accused.node} accused honest {accused.authority} at {accused.time_ms}")
        elif history.is_honest(accused.node):
            exposed.add(accused.authority)
    finding.count("liars exposed", len(exposed))
    return finding


def check_crashes(history: History) -> Finding:
    finding = Finding("crashes", needs="processes started")
    finding.count("processes started", len(history.all(Started)))
    for crash in history.all(Fault):
        if crash.kind == "crash" and history.is_honest(crash.node):
            finding.violate(f"{crash.node} ended by itself at {crash.time_ms}: {crash.status}")
    return finding


def check_invalid_uploads(history: History) -> Finding:
    finding = Finding("invalid-uploads", needs="invalid uploads")
    for upload in history.all(BadUpload):
        if upload.kind == "invalid" and history.is_honest(upload.origin):
            finding.count("invalid uploads")
            if upload.accepted:
                finding.violate(f"{upload.origin} accepted an invalid upload at {upload.time_ms}")
    return finding
