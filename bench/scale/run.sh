#!/usr/bin/env bash
# Runs roster.yaml against NODES forwarding processes on this machine, fails six of them, the store's leader
# and a gateway, and prints the merged report. Needs Linux, curl and jq; 400 nodes need 32 cores.
# Usage: [NODES=400] [SEED=1] [BINARY=path] [SCENARIO=path] bench/scale/run.sh
set -euo pipefail
cd "$(dirname "$0")/../.."
source bench/cluster.sh
node_count=${NODES:-400}
plan=("${SCENARIO:-bench/scale/roster.yaml}" --seed "${SEED:-1}" --scale "$(jq -n "$node_count / 400")")

GOMAXPROCS=4 start_cluster --gateways 7 --sfus "$node_count" --set sfu.workers=1,sfu.max_participants=1000
start_time=$(($(date +%s) + 15))
# A generator that falls behind invalidates the run.
for pid in $(read_cluster '.processes[].pid'); do ls "/proc/$pid/task"; done | xargs renice -n 5 -p >/dev/null
GOMAXPROCS=5 start_shards 6 "$start_time" "${plan[@]}"

fault_options=()
# Sends signal $2, at $1 seconds into the run, to the named processes.
inject_fault() {
  sleep_until $((start_time + $1))
  for name in "${@:3}"; do
    read -r pid address < <(read_cluster ".processes[] | select(.name == \"$name\") | \"\(.pid) \(.mediaAddress // \"\")\"")
    [ -z "$address" ] || fault_options+=(--fault-at "$(date +%s.%N)=$address")
    kill "-$2" "$pid"
  done
}
inject_fault 95 KILL sfu-1
inject_fault 120 KILL sfu-2
inject_fault 132 STOP sfu-3 sfu-4 sfu-5 sfu-6
for name in store-1 store-2 store-3; do
  status_url=$(read_cluster ".processes[] | select(.name == \"$name\") | .statusUrl")
  if curl -sSf --oauth2-bearer "$(read_cluster .adminToken)" "$status_url" | jq -e .Store.IsLeader >/dev/null; then
    inject_fault 132 KILL "$name"
    break
  fi
done
inject_fault 148 KILL gateway-1
wait "${shard_pids[@]}" || true

echo "Rooms taken from each node: $(cat "$directory"/logs/sfu-*.log | grep 'room taken over' | grep -v 'planned.\{1,2\}true' |
  grep -o 'previousOwner[^ ,]*' | sort | uniq -c | sort -rn | awk '{printf "%s ", $1}')"
"$binary" merge "${plan[@]}" "$directory"/*.records "${fault_options[@]}"
