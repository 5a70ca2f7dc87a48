#!/bin/bash
# Runs the same `landfall run` line in three network namespaces that a bridge joins, and prints the
# bytes that each sent on the bridge. Each also has a decoy interface with the default route.
#
#   unshare --net --mount on_a_bridge.sh LANDFALL COMMAND [ARGUMENT...]
set -euo pipefail
landfall=$1 command=$2
shift 2

mount -t tmpfs tmpfs /run
ip link add fabric type bridge
ip link set fabric up
for node in 0 1 2; do
  ip netns add "node$node"
  ip link add "port$node" type veth peer name wire netns "node$node"
  ip link set "port$node" master fabric up
  ip -n "node$node" -batch - <<END
link set lo up
link add decoy type veth peer name decoy-peer
address add 10.99.0.1/24 dev decoy
link set decoy up
link set decoy-peer up
route add default dev decoy
address add 10.20.30.$((node + 1))/24 dev wire
link set wire up
END
done

launchers=()
for node in 2 1 0; do
  LANDFALL_TOKEN=on-a-bridge ip netns exec "node$node" "$landfall" "$command" --nodes 3 --run-id bridge \
    --ranks-per-node 2 --node-rank "$node" --rendezvous 10.20.30.1:7400 "$@" &
  launchers+=($!)
done
for launcher in "${launchers[@]}"; do wait "$launcher"; done
for node in 0 1 2; do
  echo "sent $(ip netns exec "node$node" cat /sys/class/net/wire/statistics/tx_bytes)"
done
