# shellcheck shell=bash
# Sourced by a script of bugs/. It goes on in a scratch folder and in namespaces of its own, so that it
# sees only its own processes and ports, and leaves none behind.
prefix=$(realpath "${1:?usage: $0 INSTALL_PREFIX}") || exit 2
if (($$ != 1)); then
  isolate=(unshare --net --pid --mount-proc --kill-child)
  "${isolate[@]}" true && TMPDIR=$(mktemp -d) || exit 2
  export TMPDIR
  trap 'rm -rf "$TMPDIR"' EXIT
  timeout -k 5 380 "${isolate[@]}" "$0" "$@" < /dev/null
  exit
fi
export PATH=$prefix/bin:$PATH:/usr/sbin PKG_CONFIG_PATH=$prefix/lib/pkgconfig
export LANDFALL_TOKEN=only-for-this-test-0123456789 LANDFALL_RUN_ID=test LANDFALL_JOB=sea
export LANDFALL_NO_CHECKPOINT_DIR=on
# A busy machine must not end a job.
export LANDFALL_SILENCE=1h LANDFALL_STARTUP_TIMEOUT=1h
export OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,vader OMPI_MCA_oob_tcp_if_include=lo OMPI_MCA_mpi_yield_when_idle=1
cd "$TMPDIR" && ip link set lo up && mount -t tmpfs none /dev/shm && : > log || exit 2

# Anything but the bug, or its absence, ends here.
broken() {
  cat log
  echo "Line ${BASH_LINENO[0]} did not expect that."
  exit 2
}

# compile COMPILER ARGUMENT...: makes ./a.
compile() {
  local flags
  read -ra flags < <(pkg-config --cflags --libs landfall)
  "$@" -o a "${flags[@]}" > log 2>&1
}

mpirun() { mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none "$@"; }

# thin_disk NAME: mounts a disk there that loses what is written beyond the room of NAME-pool.
thin_disk() {
  mkdir "$1" "$1-pool" && mount -t tmpfs -o size=16m none "$1-pool" && truncate -s 64M "$1-pool/image" &&
    mkfs.ext4 -q -b4096 -N64 -O^has_journal -econtinue -Elazy_itable_init=0,nodiscard "$1-pool/image" &&
    fallocate -l6M "$1-pool/image" && mount -o loop "$1-pool/image" "$1"
}

# lose_a_write NAME: only the file's own fsync is told, and the disk is sound again afterwards.
lose_a_write() {
  head -c 20M /dev/zero > "$1/snapshot"
  ! sync "$1/snapshot" 2> /dev/null && mount -o remount,size=80m "$1-pool"
}
