# Shared by the benchmarks that drive a local cluster from several generator processes. Source it in the repository's root.
directory=$(mktemp -d)
binary=${BINARY:-$directory/steadycall}
[ -n "${BINARY:-}" ] || go build -o "$binary" ./cmd/steadycall

# Starts "steadycall dev" with the given options, until the script exits.
start_cluster() {
  "$binary" dev --json --log-directory "$directory/logs" "$@" >"$directory/cluster.json" &
  dev_pid=$!
  trap 'kill $dev_pid; wait $dev_pid; rm -r "$directory"' EXIT
  until [ -s "$directory/cluster.json" ]; do
    kill -0 $dev_pid
    sleep 0.1
  done
}

read_cluster() { jq -r "$1" "$directory/cluster.json"; }

# Starts $1 generators at Unix time $2, with the scenario and options that follow, and sets shard_pids.
start_shards() {
  shard_pids=()
  for shard in $(seq "$1"); do
    "$binary" load "${@:3}" --url "$(read_cluster '.gatewayUrls | join(",")')" --secrets.token-key-files "$(read_cluster .tokenKeyFile)" \
      --shard "$shard/$1" --start-at "$2" --records "$directory/$shard.records" >/dev/null &
    shard_pids+=($!)
  done
}

sleep_until() { sleep "$(jq -n "[0, $1 - now] | max")"; }
