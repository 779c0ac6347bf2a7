#!/usr/bin/env bash
# Repeats the herd's comparisons on this machine: bench/herd.sh FOLDER [NAME...]
#
# NAME is a scenario in scenarios/herd/. By default those of about a minute or less are run. FOLDER gets each report
# as JSON. SEED replaces the scenarios' own, SHRINK divides their clients and uplinks, SET is a KEY=VALUE for all,
# and HOW=simulate runs them in virtual time. Otherwise it needs 32 idle cores, iproute2 and nginx; no root.
set -euo pipefail

mkdir -p "${1:?usage: bench/herd.sh FOLDER [NAME...]}"
out=$(realpath "$1")
shift
cd "$(dirname "$0")/.."
PATH=$PATH:/usr/sbin
(($#)) || set -- default streams silent lossy slow-cold mixed churn-2021 growth overload overstated fetch-ahead \
    one-cache junk-datagrams nginx tor-sizes

cargo build --release --quiet -p lanternway-lab
lab=${CARGO_TARGET_DIR:-target}/release/lanternway-lab
status=0
for name in "$@"; do
    "$lab" "${HOW:-run}" "scenarios/herd/$name.toml" ${SEED:+--seed "$SEED"} --shrink "${SHRINK:-1}" --json \
        ${SET:+--set "$SET"} >"$out/$name.json" 2>"$out/$name.log" || status=1
    python3 bench/herd_summary.py "$out/$name.json"
done
exit "$status"
