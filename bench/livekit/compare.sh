#!/usr/bin/env bash
# Runs scenarios/node-cost.yaml against LiveKit and Steadycall at the same time, on loopback. Needs Linux.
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
curl --silent --show-error --retry 10 --retry-connrefused --retry-delay 1 --output /dev/null http://127.0.0.1:17880/

scenario=../../scenarios/node-cost.yaml
"$binary" load $scenario "$@" >"$directory/Steadycall" 2>&1 &
load_pid=$!
"$directory/generator" $scenario --url ws://127.0.0.1:17880 --server-pid $server_pid "$@" >"$directory/LiveKit" 2>&1 || true
wait $load_pid || true
for server in Steadycall LiveKit; do
  echo "== $server"
  grep -E '^good  |^Cost|^Generator.*true|^FAIL|^Error' "$directory/$server" | tr -s ' '
done
