# shellcheck shell=bash
# Sourced after common.sh. Three machines on a bridge, of which the last is a spare.
unset LANDFALL_SILENCE
mount -t tmpfs none /run && ip link add switch up type bridge || exit 2
for machine in 0 1 2; do
  ip netns add "m$machine" &&
    ip link add "port$machine" up master switch type veth peer name wire netns "m$machine" &&
    ip -n "m$machine" address add "10.20.30.$((machine + 1))/24" dev wire &&
    ip -n "m$machine" link set wire up && ip -n "m$machine" link set lo up || exit 2
done

# boot COMMAND...
boot() {
  for machine in 0 1 2; do
    MACHINE=$machine ip netns exec "m$machine" landfall run --nodes 2 --spare-nodes 1 --max-restarts 3 \
      --node-rank "$machine" --rendezvous 10.20.30.1:7400 -- "$@" >> log 2>&1 &
  done
}

# await TEXT FILE
await() {
  for _ in {1..1200}; do
    grep -qs "$1" "$2" && return
    sleep 0.1
  done
  return 1
}
