#!/usr/bin/env bash
# Times the server API's search and overview once the members of search.yaml have joined. Needs curl and jq.
# Usage: [NODES=40] [BINARY=path] bench/scale/search.sh
set -euo pipefail
cd "$(dirname "$0")/../.."
source bench/cluster.sh

GOMAXPROCS=2 start_cluster --gateways 7 --sfus "${NODES:-40}" --set sfu.workers=1,sfu.max_participants=10000
start_time=$(($(date +%s) + 10))
GOMAXPROCS=2 start_shards 6 "$start_time" bench/scale/search.yaml
sleep_until $((start_time + 85))

for request in overview 'find?text=TEAM-7777.3' 'find?text=nobody' 'find?text=team'; do
  for _ in $(seq 20); do
    curl -sSf --oauth2-bearer "$(read_cluster .adminToken)" -o "$directory/reply.json" -w '%{time_total}\n' \
      "$(read_cluster '.gatewayUrls[0]')/v1/admin/$request"
  done | jq -rs --arg request "$request" 'sort | "\($request): median \(.[10]) s, worst \(max) s"'
  jq -c '{complete, memberCount: (.matchCount // ([.rooms[].memberCount] | add))}' "$directory/reply.json"
done
kill "${shard_pids[@]}"
wait "${shard_pids[@]}" || true
