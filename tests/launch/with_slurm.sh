#!/bin/bash
# Runs a command beside a private Slurm of three nodes, all on this machine. The daemons live in
# their own network and process namespaces, so nothing else can reach them and they end with it.
set -euo pipefail

if [[ $$ != 1 ]]; then
  exec unshare --net --uts --pid --mount-proc --kill-child bash "$0" "$@"
fi

hostname sandbox
ip link set lo up
# Slurm resolves no name, not even localhost, while loopback is the only address.
ip link add inner type veth peer name inner-peer
ip address add 10.20.30.1/24 dev inner
ip link set inner up
ip link set inner-peer up

state=$PWD/slurm
mkdir -p "$state"/{control,one,two,three}
echo "127.0.0.1 localhost sandbox one two three" >"$state/hosts"
mount --bind "$state/hosts" /etc/hosts
export SLURM_CONF=$state/slurm.conf
cat >"$SLURM_CONF" <<END
ClusterName=sandbox
SlurmctldHost=sandbox(127.0.0.1)
SlurmUser=root
AuthType=auth/none
CredType=cred/none
MpiDefault=none
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SlurmdParameters=config_overrides
StateSaveLocation=$state/control
SlurmctldPidFile=$state/control.pid
SlurmdSpoolDir=$state/%n
SlurmdPidFile=$state/%n.pid
TmpFS=$state/%n
NodeName=one NodeHostname=sandbox NodeAddr=127.0.0.1 Port=7001 CPUs=16
NodeName=two NodeHostname=sandbox NodeAddr=127.0.0.1 Port=7002 CPUs=16
NodeName=three NodeHostname=sandbox NodeAddr=127.0.0.1 Port=7003 CPUs=16
PartitionName=all Nodes=one,two,three Default=YES
END
slurmctld -D >"$state/control.log" 2>&1 &
for node in one two three; do slurmd -D -N "$node" >"$state/$node.log" 2>&1 & done
for _ in {1..300}; do
  [[ $(sinfo --noheader --format='%D %t' 2>/dev/null) == "3 idle" ]] && break
  sleep 0.1
done

# The shell stays, as process 1, to reap orphans.
"$@"
exit
