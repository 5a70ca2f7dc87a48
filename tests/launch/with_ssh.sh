#!/bin/bash
# Runs a command beside three machines with an sshd each, which are network namespaces. They have
# keys of their own, nothing else can reach them, and they end with the command.
set -euo pipefail

if [[ $$ != 1 ]]; then
  exec unshare --net --pid --mount-proc --kill-child bash "$0" "$@"
fi

mount -t tmpfs -o mode=755 tmpfs /run
mount -t tmpfs -o mode=755 tmpfs /etc/ssh
mount -t tmpfs tmpfs /dev/shm
mkdir /run/sshd /run/home
for key in host user; do ssh-keygen -q -t ed25519 -N '' -f /etc/ssh/$key; done
echo "* $(cat /etc/ssh/host.pub)" >/etc/ssh/ssh_known_hosts
cat >/etc/ssh/ssh_config <<END
IdentityFile /etc/ssh/user
IdentityAgent none
KexAlgorithms curve25519-sha256
Host alias
  HostName one
END
cat >/etc/ssh/sshd_config <<END
HostKey /etc/ssh/host
AuthorizedKeysFile /etc/ssh/user.pub
AllowUsers root
END

# With a home of their own, ssh and its shells read none of the user's files.
awk -F: -v OFS=: '$1 == "root" { $2 = "*"; $6 = "/run/home" } 1' /etc/passwd >/run/passwd
echo "hosts: files" >/run/nsswitch.conf
echo "127.0.0.1 localhost" >/run/hosts
for file in passwd nsswitch.conf hosts; do mount --bind /run/$file /etc/$file; done

ip link add fabric up type bridge
ip address add 10.20.30.254/24 dev fabric
number=0
for host in one two three; do
  address=10.20.30.$((++number))
  echo "$address $host" >>/etc/hosts
  ip netns add $host
  ip link add $host up master fabric type veth peer name wire netns $host
  ip -n $host address add "$address/24" dev wire
  ip -n $host link set wire up
  ip -n $host link set lo up
  ip netns exec $host /usr/sbin/sshd -o PidFile=/run/$host.pid
  until [[ -s /run/$host.pid ]]; do sleep 0.01; done
done

# The shell stays, as process 1, to reap orphans.
"$@"
exit
