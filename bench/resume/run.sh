#!/usr/bin/env bash
# Kills two of three gateways while the third has a fraction of a core, and prints how the survivor takes the clients.
# The members have only signalling, and the nodes are in three regions. Needs Linux, jq, curl and about 12 cores.
# Usage: [NODES=150] [SPINNERS=1] [SEED=1] [BINARY=path] bench/resume/run.sh MEMBER_COUNT
set -euo pipefail
cd "$(dirname "$0")/../.."
member_count=$1 kill_seconds=25 seconds=65
source bench/cluster.sh

# The rooms of join-surge.yaml have 5.89 members on average.
scenario=$directory/scenario.yaml
sed -e "s/count: 3400/count: $((member_count * 100 / 589))/; s/over: 10s/over: 15s/; s/^duration: .*/duration: ${seconds}s/" \
  -e "s/^seed: .*/seed: ${SEED:-1}/; /^faults:/,\$d" scenarios/join-surge.yaml >"$scenario"

start_cluster --regions us,eu,in --gateways 3 --sfus "${NODES:-150}" --set sfu.workers=1,sfu.max_participants=1000
mapfile -t gateway_pids < <(read_cluster '.processes[] | select(.role == "gateway") | .pid')
start_time=$(($(date +%s) + 8))
start_shards 4 "$start_time" "$scenario"

# The spinners share the survivor's core.
sleep_until "$start_time + $kill_seconds - 2"
core=$(awk -F '[-,\t]' '/^Cpus_allowed_list/ {print $NF}' /proc/self/status)
taskset --all-tasks --cpu-list --pid "$core" "${gateway_pids[0]}" >/dev/null
for _ in $(seq "${SPINNERS:-1}"); do timeout $((seconds - kill_seconds)) taskset --cpu-list "$core" bash -c 'while :; do :; done' & done
sleep_until "$start_time + $kill_seconds"
kill -KILL "${gateway_pids[@]:1}"

survivor='first(.processes[] | select(.role == "gateway"))'
metrics_url=$(read_cluster "$survivor | .statusUrl | sub(\"/[a-z]*$\"; \"/metrics\")")
echo "Every 3 s: connections (- without an answer in 1 s) / open files"
for offset in $(seq 3 3 $((seconds - kill_seconds - 3))); do
  sleep_until "$start_time + $kill_seconds + $offset"
  files=("/proc/${gateway_pids[0]}/fd/"*)
  connection_count=$(curl --silent --max-time 1 "$metrics_url" | awk '/^steadycall_gateway_connections/ {print $2}') || connection_count=-
  printf '%s/%s ' "$connection_count" "${#files[@]}"
done
wait "${shard_pids[@]}" || true
printf '\n%s connections to nodes ended\n' "$(grep -c 'cluster connection ended' "$(read_cluster "$survivor | .logFile")")"
"$binary" merge "$scenario" "$directory"/*.records | grep -E '^(Joins|Generator|Violations)' || true
