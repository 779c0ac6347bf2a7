#!/usr/bin/env bash
# Repeats the herd's comparisons on this machine: bench/herd.sh FOLDER [NAME...]
#
# NAME is a load in bench/herd/, or `nginx` or `tor-sizes` for the herd with nginx in the caches' place. By default
# all are run. FOLDER gets each outcome as JSON, and herd.svg. Needs about 16 idle cores, iproute2 and nginx; no root.
set -euo pipefail

mkdir -p "${1:?usage: bench/herd.sh FOLDER [NAME...]}"
out=$(realpath "$1")
shift
cd "$(dirname "$0")/.."
PATH=$PATH:/usr/sbin
(($#)) || set -- herd nginx tor-sizes silent fetch-ahead mixed overload recovery largest

cargo build --release --quiet -p lanternway-lab
lab=${CARGO_TARGET_DIR:-target}/release/lanternway-lab
for name in "$@"; do
    echo "== $name"
    case $name in
        nginx | tor-sizes) "$lab" herd bench bench/herd/herd.toml --servers "$name" --out "$out/$name.json" ;;
        *) "$lab" herd bench "bench/herd/$name.toml" --out "$out/$name.json" ;;
    esac
done

drawn=("$out"/{herd,nginx,tor-sizes}.json)
if ls "${drawn[@]}" &>/dev/null; then
    "$lab" herd plot "${drawn[@]}" --out "$out/herd.svg"
fi
