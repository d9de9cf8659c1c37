#!/usr/bin/env bash
# Runs the steps of README.md on this machine, with a network namespace for each of 13 machines. Needs iproute2 and nftables.
# Usage: bench/fleet/rehearse.sh DIRECTORY
set -euo pipefail
directory=$(realpath -m "$1")
if (($$ != 1)); then
  (cd "$(dirname "$0")/../.." && go build -o "$directory/bin/" ./cmd/steadycall ./bench/fleet)
  # Every process ends with the PID namespace.
  exec unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc "$0" "$directory"
fi
fleet=$directory/bin/fleet layout=$directory/layout
machines=(store/us store/us store/eu gateway/us gateway/eu sfu/us sfu/us sfu/us sfu/us sfu/eu generator/none generator/none generator/none)

mount -t tmpfs tmpfs /run
ip link add switch up type bridge
ip address add 192.0.2.254/24 dev switch
hosts=()
for index in "${!machines[@]}"; do
  host=192.0.2.$((index + 1))
  hosts+=("$host")
  ip netns add "$host"
  ip link add "port$index" up master switch type veth peer name eth0 netns "$host"
  ip -n "$host" -batch - <<<"link set lo up"$'\n'"link set eth0 up"$'\n'"address add $host/24 dev eth0"
  ip netns exec "$host" "$fleet" serve "$host" "$directory/$host" &
done
# Europe's machine has two nodes.
machines+=(sfu/eu) hosts+=("${hosts[9]}.second")
ip netns exec "${hosts[9]}" "$fleet" serve "${hosts[-1]}" "$directory/${hosts[-1]}" &

# Runs the fleet command $1 on every machine. Further arguments follow the machine's directory.
run_everywhere() {
  local pids=()
  for host in "${hosts[@]}"; do
    ip netns exec "${host%.second}" "$fleet" "$1" "$host" "$layout" "$directory/$host" "${@:2}" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
}

# The machines share their cores, so they are probed in turn.
for index in "${!machines[@]}"; do
  IFS=/ read -r role region <<<"${machines[index]}"
  ip netns exec "${hosts[index]%.second}" "$fleet" probe --duration 200ms "${hosts[index]}" "$role" "$region" "${hosts[@]}" >"$directory/$index.probe"
done
"$fleet" plan "$(dirname "$0")/rehearsal.yaml" "$layout" "$directory"/*.probe --participants-per-generator 120
run_everywhere start
run_everywhere run $(($(date +%s) + 8))
run_everywhere stop
"$fleet" collect "$layout" "$directory/results"
"$fleet" report "$layout" "$directory/results" "$directory/report.json"
