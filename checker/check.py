"""Judges the history of a lab run. Exits with 1 if a check fails, and 2 if the history is unreadable."""

import argparse
import json
import sys
from pathlib import Path

from judge import judge_history
from judge.history import HistoryError
from trials.record import EVENTS_FILE
from trials.verdicts import judge_trial


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Example: check.py /tmp/run/history")
    parser.add_argument("history", type=Path, help="the folder that holds run.json, or a trial's record")
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    arguments = parser.parse_args()
    try:
        is_trial = (arguments.history / EVENTS_FILE).exists()
        report = (judge_trial if is_trial else judge_history)(arguments.history)
    except HistoryError as error:
        print(f"error: {error}", file=sys.stderr)
        if arguments.json:
            print(json.dumps({"error": str(error)}))
        return 2
    print(json.dumps(report.as_json()) if arguments.json else report.as_text())
    return int(report.failed)


if __name__ == "__main__":
    sys.exit(main())
