#!/bin/bash
# Runs a scenario on separate hosts that are network namespaces on this machine. Needs unshare and
# ip, and no root. Given a time, it kills all that runs on one host then. With CORES=2, each
# authority's host has two cores to itself, and the other hosts share the rest. RELAY_HOSTS (2) share
# the relays, and each must have enough open files for its own.
#
#   lab/lab/rehearse.sh target/release/lanternway-lab scenarios/quick.toml /tmp/rehearsal 3 14
#
# With `fit` for the number of caches, the hosts are those that `lanternway-lab hosts` lists. SET holds keys in place of
# the scenario's own, and LEAD (3) the seconds that hosts have for setting up. OUTAGE (2) is how long the killed host is
# down, and VICTIM (0) which it is.
set -euo pipefail
usage="usage: $0 LAB SCENARIO NEW-FOLDER CACHES [SECONDS-UNTIL-THE-KILL]"
lab=${1:?$usage} scenario=${2:?$usage} dir=${3:?$usage} caches=${4:?$usage} kill_after=${5:-}

if [ -z "${REHEARSING:-}" ]; then
    REHEARSING=1 exec unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
fi
mount -t tmpfs none /run
ip link add hosts type bridge
ip link set hosts up

mkdir "$dir"
keys=()
for key in ${SET:-}; do keys+=(--set "$key"); done
if [ "$caches" = fit ]; then
    "$lab" hosts "$scenario" "${keys[@]}" --prefix 192.0.2. --first 1
else
    roles=(authority{,,,,,,,,})
    for _ in $(seq "${RELAY_HOSTS:-2}"); do roles+=(relays); done
    roles+=("clients*2")
    for _ in $(seq "$caches"); do roles+=(cache); done
    for index in "${!roles[@]}"; do echo "192.0.2.$((index + 1)) ${roles[index]}"; done
fi >"$dir/hosts.txt"
mapfile -t addresses < <(cut -d ' ' -f 1 "$dir/hosts.txt")
for index in "${!addresses[@]}"; do
    ip netns add "host$index"
    ip link add "host$index" type veth peer name eth0 netns "host$index"
    ip link set "host$index" master hosts up
    ip -n "host$index" address add "${addresses[index]}/24" dev eth0
    ip -n "host$index" link set eth0 up
    ip -n "host$index" link set lo up
done

"$lab" prepare "$scenario" "${keys[@]}" --hosts "$dir/hosts.txt" --dir "$dir/prepared"
start=$(($(date +%s) + ${LEAD:-3}))
start_host() {
    local pin=() each=${CORES:-0}
    if ((each > 0)); then
        pin=(taskset -c "$(($1 < 9 ? $1 * each : 9 * each))-$((($1 < 9 ? ($1 + 1) * each : $(nproc)) - 1))")
    fi
    ip netns exec "host$1" "${pin[@]}" "$lab" host --dir "$dir/prepared" --index "$1" --start "$start" \
        --data "$dir/data" --records "$dir/records/$1" >>"$dir/host$1.log" 2>&1 &
    pids[$1]=$!
}
for index in "${!addresses[@]}"; do
    start_host "$index"
    ip netns exec "host$index" "$(dirname "$0")/sample.py" --dir "$dir/prepared" --interface eth0 \
        --until $((start + 3600)) >"$dir/host$index.samples" &
done

if [ -n "$kill_after" ]; then
    sleep $((start + kill_after - $(date +%s)))
    kill -KILL "${pids[${VICTIM:-0}]}"
    sleep "${OUTAGE:-2}"
    start_host "${VICTIM:-0}"
fi
wait "${pids[@]}" || true
"$lab" report --dir "$dir/prepared" --out "$dir/history" "$dir/records"
"$(dirname "$0")/phases.py" --dir "$dir/prepared" "$dir/history" "$dir"
