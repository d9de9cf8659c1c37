#!/usr/bin/env bash
# Offers RATE signalling-only joins a second for SECONDS to a local cluster with three store members, from
# several generator processes, and prints the merged report and each role's CPU time for a join. Needs Linux and jq.
# Usage: [GATEWAYS=8] [NODES=8] [SHARDS=8] [SEED=1] [BINARY=path] bench/surge/run.sh RATE SECONDS
set -euo pipefail
cd "$(dirname "$0")/../.."
rate=$1 seconds=$2 shard_count=${SHARDS:-8}
source bench/cluster.sh

# The rooms of join-surge.yaml have 5.89 members on average.
scenario=$directory/scenario.yaml
sed -e "s/count: 3400/count: $((rate * seconds * 100 / 589))/; s/over: 10s/over: ${seconds}s/; s/^duration: .*/duration: $((seconds + 3))s/" \
  -e "s/^seed: .*/seed: ${SEED:-1}/; /^faults:/,\$d" scenarios/join-surge.yaml >"$scenario"

start_cluster --gateways "${GATEWAYS:-8}" --sfus "${NODES:-8}" --set sfu.workers=1,sfu.max_participants=1000000
start_time=$(($(date +%s) + 3 + rate * seconds / shard_count / 3000))
start_shards "$shard_count" "$start_time" "$scenario"

# Prints the CPU ticks of the stores, gateways, nodes and generators, at $1 seconds into the run.
sample_cpu() {
  sleep_until "$start_time + $1"
  for role in store gateway sfu; do sum_ticks $(read_cluster ".processes[] | select(.role == \"$role\") | .pid"); done
  sum_ticks "${shard_pids[@]}"
}
sum_ticks() { for pid in "$@"; do cat "/proc/$pid/stat"; done | awk '{sum += $14 + $15} END {print sum}'; }
sample_cpu 0.9 >"$directory/before"
sample_cpu "$((seconds + 1)).1" >"$directory/after"
wait "${shard_pids[@]}" || true

"$binary" merge "$scenario" "$directory"/*.records --report "$directory/report.json" | grep -E '^(Generator|Violations|PASS|FAIL)' || true
jq -c '.joins | del(.first_audio_p99_ms, .first_video_p99_ms)' "$directory/report.json"
printf '%s\n' stores gateways nodes generators | paste - "$directory/before" "$directory/after" |
  awk -v joins="$(jq .participants "$directory/report.json")" '{printf "%s %.0f us, ", $1, ($3 - $2) * 10000 / joins} END {print "for each join"}'
