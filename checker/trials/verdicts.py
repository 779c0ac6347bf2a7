"""Judges a trial's record."""

from pathlib import Path

from judge.findings import Report

from .checks import agents, apps, archive, chain, clients, commands, receipts, servers, votes, web
from .lists import Lists
from .record import Record

SUBJECTS = [servers, chain, votes, receipts, agents, clients, apps, archive, commands, web]


def judge_trial(folder: Path) -> Report:
    record = Record(folder)
    lists = Lists(record)
    return Report([], [finding for subject in SUBJECTS for finding in subject.check(record, lists)])
