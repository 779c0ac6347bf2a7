#!/usr/bin/env bash
# The whole fault campaign, and the tests from outside. Usage: everything.sh NEW_FOLDER [SEED [JOBS]]
# Needs the release build of lanternway, lanternway-lab and lanternway-ffi, and by default 32 idle cores.
set -uo pipefail
out=$(realpath -m "${1:?name a new folder for the results}") seed=${2:-200} jobs=${3:-10}
cd "$(dirname "$0")/.." && mkdir "$out" || exit 2

faults=(checker/scenarios/*.toml scenarios/{all-stopped,bad-caches,bad-follower,bad-leaders,bandwidth-files,crashes}.toml
    scenarios/{empty-disk,five-cut-off,frozen-caches,hand-overs,hang-up,holding-back,key-renewal,late-vote,liars}.toml
    scenarios/{padded-certificates,partitions}.toml
    scenarios/{restored-backup,revoked-acceptance,second-list,slow-authority,slow-disks,slow-links,two-faced}.toml
    scenarios/{throttled-to-a-trickle,throttled-with-a-burst,upgrade,upgrade-liars,upload-storm,wrong-clocks}.toml
    scenarios/admission/{full-list,honest-operators,squatters,unmeasured-weight}.toml)
# These are busy throughout, and would starve the others.
loads=(scenarios/{flood,overloaded-caches,throwaway-retirements}.toml
    scenarios/admission/{bought-bytes,bought-capacity,oversized-list}.toml)

failed=0
step() { "${@:2}" >"$out/$1.txt" 2>&1; }
await() { for job; do wait "$job" || failed=1; done; }

step faults python3 checker/campaign.py --out "$out/faults" --jobs "$jobs" --seed "$seed" --draw 8 "${faults[@]}" &
first=$!
step leaders python3 checker/campaign.py --out "$out/leaders" --jobs 1 --seed $((seed + 10000)) --draw 6 &
await $first $!
step loads python3 checker/campaign.py --out "$out/loads" --jobs $((jobs / 8 + 1)) "${loads[@]}" &
first=$!
step outside python3 -m pytest checker/outside -q -ra -n $((jobs / 2 + 1)) --basetemp "$out/outside" &
await $first $!
step vacancies python3 checker/campaign.py --out "$out/vacancies" --jobs 4 --seed "$seed" --draw 8 --vacancy &
started=($!)
for trial in keys caches streams users; do
    step "$trial" python3 checker/trial.py target/release/lanternway "$trial" --seed "$seed" --out "$out/$trial" &
    started+=($!)
done
await "${started[@]}"

grep -hE '^FAILED |^ERROR |^SKIPPED |: FAIL|^    ! ' "$out"/*.txt
for part in faults leaders loads vacancies keys caches streams users outside; do echo "$part: $(tail -n 1 "$out/$part.txt")"; done
tail -qn 1 "$out"/{faults,leaders,loads,vacancies}.txt | tr -d , |
    awk '{ r += $1; p += $3; u += $6; c += $8; f += $10 }
        END { print "in all: " r " runs, " p " periods due, " u " receipts, " c " refreshes, " f " failed" }'
exit $failed
