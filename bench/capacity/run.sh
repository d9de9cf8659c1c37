#!/usr/bin/env bash
# Runs the capacity experiments of docs/performance.md. Needs Linux and 32 otherwise idle cores.
# Usage: bench/capacity/run.sh EXPERIMENT...
set -euo pipefail
cd "$(dirname "$0")/../.."
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
binary=$directory/steadycall
go build -o "$binary" ./cmd/steadycall

# Prints the process IDs of the forwarding nodes that process $1 has started.
list_nodes() { pgrep -P "$1" -f ' sfu( |$)' || true; }

# Runs load with SFU_COUNT nodes, each confined to its own CORE_COUNT cores.
run_pinned() {
  local label=$1 node_count=$2 core_count=$3 first_core=0
  shift 3
  taskset -c "$((node_count * core_count))-31" "$binary" load --sfu-nodes "$node_count" --workers "$core_count" --no-faults --duration 30s "$@" \
    >"$directory/log" 2>&1 &
  local load_pid=$!
  until [ "$(list_nodes $load_pid | wc -l)" = "$node_count" ]; do
    kill -0 $load_pid || { cat "$directory/log"; exit 1; }
    sleep 0.05
  done
  for node_pid in $(list_nodes $load_pid); do
    taskset -apc "$first_core-$((first_core + core_count - 1))" "$node_pid" >/dev/null
    first_core=$((first_core + core_count))
  done
  wait $load_pid || true
  echo "== $label"
  grep -E '^(good|shifting)  |^Joins|^Cost|^FAIL|spurious' "$directory/log" | tr -s ' '
}

measure_idle() {
  local seconds=20
  "$binary" dev --set sfu.workers=8 >/dev/null 2>&1 &
  local dev_pid=$!
  sleep 8
  local node_pid
  node_pid=$(list_nodes $dev_pid | head -1)
  sum_cpu_nanos() { cat /proc/"$node_pid"/task/*/schedstat | awk '{sum += $1} END {printf "%.0f", sum}'; }
  local before
  before=$(sum_cpu_nanos)
  sleep $seconds
  echo "== idle: $((($(sum_cpu_nanos) - before) / seconds / 1000)) us of CPU a second"
  kill $dev_pid
  wait $dev_pid || true
}

scenarios=bench/capacity
for experiment in "$@"; do
  case $experiment in
    scaling-[1248]) run_pinned "$experiment" 1 "${experiment#*-}" scenarios/node-cost.yaml --scale "$(awk "BEGIN {print ${experiment#*-} * 0.45}")" ;;
    rooms-*) run_pinned "$experiment" 2 2 scenarios/node-cost.yaml --scale "$(awk "BEGIN {print ${experiment#*-} / 50}")" ;;
    all-hands) run_pinned "$experiment" 2 2 scenarios/all-hands.yaml ;;
    small-rooms | medium-room | large-room | steady | churn | join-burst) run_pinned "$experiment" 2 4 "$scenarios/$experiment.yaml" ;;
    idle) measure_idle ;;
    *) echo "unknown experiment $experiment; see docs/performance.md" >&2; exit 2 ;;
  esac
done
