#!/usr/bin/env bash
# Runs capacity experiments, whose results are in journal/manual.md. Needs Linux and a range of otherwise idle cores:
# all of the machine's, or those given by taskset. The nodes get the first cores, and the generator the rest.
# Usage: [STEADYCALL=BINARY] [LOAD_FLAGS=FLAGS] [JOIN_TIME=8s] bench/capacity/run.sh EXPERIMENT...
#   single-CORES-ROOMS       six-person rooms on one node, with no standby
#   separate-CORES-ROOMS     the same load on CORES unrelated one-core nodes at once, which shows what the machine allows
#   paired-CORES-ROOMS       two nodes, each the owner of ROOMS six-person rooms and the other's standby
#   takeover-CORES-ROOMS     the same, and one node is killed at 18 s
#   audience-CORES-ROOMS-SIZE  rooms of SIZE with up to 8 cameras in speaker view, on one node
#   all-hands, join-burst, steady, churn, idle
set -euo pipefail
cd "$(dirname "$0")/../.."
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
binary=${STEADYCALL:-$directory/steadycall}
[ -n "${STEADYCALL:-}" ] || go build -o "$binary" ./cmd/steadycall
IFS=- read -r first_core last_core < <(awk '/^Cpus_allowed_list/ {print $2}' /proc/self/status)

# Prints the process IDs of the forwarding nodes that process $1 has started.
list_nodes() { pgrep -P "$1" -f ' sfu( |$)' || true; }

# Writes a scenario with the room group $1 and the faults $2 on node-cost.yaml's links, and prints its path.
# It lifts the participant limit, which is derived from these experiments.
write_scenario() {
  cat >"$directory/scenario.yaml" <<YAML
name: capacity
seed: 5
duration: 30s
cluster: {node_max_participants: 100000}
links: {good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}}
rooms: [{$1, links: good, join: {over: ${JOIN_TIME:-8s}}}]
faults: [${2:-}]
YAML
  echo "$directory/scenario.yaml"
}

# Runs load with node_count nodes, each confined to its own core_count cores.
run_pinned() {
  local label=$1 node_count=$2 core_count=$3 next_core=$first_core node_cores=()
  shift 3
  for _ in $(seq "$node_count"); do
    node_cores+=(--node-cores "$next_core-$((next_core + core_count - 1))")
    next_core=$((next_core + core_count))
  done
  # shellcheck disable=SC2086 # LOAD_FLAGS is a list of words.
  taskset -c "$next_core-$last_core" "$binary" load --sfu-nodes "$node_count" --workers "$core_count" "${node_cores[@]}" "$@" ${LOAD_FLAGS:-} \
    >"$directory/log" 2>&1 || true
  echo "== $label"
  grep -E '^(good|burst|shifting)  |^Joins|^Cost|^In node| s kill |^Generator.*true|^FAIL|^Error|spurious' "$directory/log" | tr -s ' '
}

# Runs one load command for each of CORE_COUNT one-core nodes, at the same time and on the cores of run_pinned.
run_separate() {
  local label=$1 core_count=$2 scenario=$3
  for index in $(seq 0 $((core_count - 1))); do
    # shellcheck disable=SC2086 # LOAD_FLAGS is a list of words.
    taskset -c "$((first_core + core_count))-$last_core" "$binary" load "$scenario" --sfu-nodes 1 --node-cores $((first_core + index)) \
      --loops $(((last_core - first_core + 1 - core_count) * 3 / 4 / core_count)) ${LOAD_FLAGS:-} >"$directory/log$index" 2>&1 &
  done
  wait
  echo "== $label"
  grep -hE '^good  |^Cost|^FAIL|^Error' "$directory"/log?* | tr -s ' '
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

for experiment in "$@"; do
  IFS=- read -r _ cores rooms size <<<"$experiment"
  case $experiment in
    single-*) run_pinned "$experiment" 1 "$cores" "$(write_scenario "count: $rooms, size: 6")" ;;
    separate-*) run_separate "$experiment" "$cores" "$(write_scenario "count: $((rooms / cores)), size: 6")" ;;
    paired-*) run_pinned "$experiment" 2 "$cores" "$(write_scenario "count: $((2 * rooms)), size: 6")" ;;
    takeover-*) run_pinned "$experiment" 2 "$cores" "$(write_scenario "count: $((2 * rooms)), size: 6" '{at: 18s, action: kill, target: "sfu:busiest"}')" ;;
    audience-*) run_pinned "$experiment" 1 "$cores" "$(write_scenario "count: $rooms, size: $size, cameras: $((size < 8 ? size : 8)), view: speaker")" ;;
    all-hands) run_pinned "$experiment" 2 2 scenarios/all-hands.yaml --duration 30s --no-faults ;;
    join-burst) run_pinned "$experiment" 1 2 bench/capacity/join-burst.yaml ;;
    steady | churn) run_pinned "$experiment" 2 4 "bench/capacity/$experiment.yaml" ;;
    idle) measure_idle ;;
    *) echo "unknown experiment $experiment; see the top of $0" >&2; exit 2 ;;
  esac
done
