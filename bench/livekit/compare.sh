#!/usr/bin/env bash
# Runs scenarios/node-cost.yaml against LiveKit and Steadycall at the same time, on loopback. Needs Linux, curl and jq.
# Usage: [STEADYCALL=BINARY] bench/livekit/compare.sh LIVEKIT_SERVER THREAD_COUNT [--seed N] [--scale X] [--duration D]
# THREAD_COUNT is LiveKit's GOMAXPROCS; it is cheapest a little above the cores that it uses.
set -euo pipefail
livekit_server=$(realpath "$1") thread_count=$2
shift 2
cd "$(dirname "$0")"
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -r "$directory"' EXIT
binary=${STEADYCALL:-$directory/steadycall}
[ -n "${STEADYCALL:-}" ] || go -C ../.. build -o "$binary" ./cmd/steadycall
go build -o "$directory/generator" .

export LIVEKIT_API_KEY=benchmark LIVEKIT_API_SECRET=$RANDOM$RANDOM-only-for-this-run-on-loopback
GOGC=400 GOMAXPROCS=$thread_count "$livekit_server" --config livekit.yaml --keys "$LIVEKIT_API_KEY: $LIVEKIT_API_SECRET" &
server_pid=$!
curl --silent --retry 10 --retry-connrefused --retry-delay 1 --output /dev/null http://127.0.0.1:17880/

scenario=../../scenarios/node-cost.yaml
"$binary" load $scenario --report "$directory/Steadycall" "$@" >/dev/null &
load_pid=$!
"$directory/generator" $scenario --report "$directory/LiveKit" --url ws://127.0.0.1:17880 --server-pid $server_pid "$@" >/dev/null
wait $load_pid || echo "Steadycall's run failed or is invalid"
for server in Steadycall LiveKit; do
  jq --raw-output --arg server $server '"\($server): \(.cost.participants_per_core | round) participants a core, " +
    "\(.cost.cpu_ns_per_packet | round) ns a packet, \(.cost.packets_per_second | round) packets a second, " +
    "\(.cost.rss_bytes_per_participant / 1e3 | round) kB each, stall \(.video_stall.mean * 1e5 | round / 1e3)%, " +
    "quality \(.links.good.quality_mean * 100 | round)%, delay p95 \(.links.good.delay_p95_ms) ms, generator behind: \(.generator.fell_behind)"' "$directory/$server"
done
