#!/bin/bash
# A job that outlives a failed node: one `landfall run` on each, and the last node waits as a spare.
#
#   sbatch with_spare.sbatch brinewave --checkpoint-every 100
#
# Slurm itself ends the job if the first node fails, since this script runs there.

#SBATCH --job-name=landfall
#SBATCH --nodes=5
#SBATCH --ntasks-per-node=16
#SBATCH --time=00:30:00
#SBATCH --exclusive
#SBATCH --no-kill

spares=${SPARE_NODES:-1}
LANDFALL_TOKEN=$(head -c 24 /dev/urandom | base64)
export LANDFALL_TOKEN
# A launcher that a further srun starts with this id joins the job as a spare.
export LANDFALL_RUN_ID=slurm-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}
first_node=$(scontrol show hostnames | head -n 1)
port=$((20000 + SLURM_JOB_ID % 10000))
# srun fails if it loses any launcher, but the job has succeeded if any launcher says so.
export SUCCEEDED=$PWD/landfall-$SLURM_JOB_ID.succeeded

# Each node opens a large input itself. srun stops copying it once a node that does not read is full.
JOB_INPUT_FILE=$(find "$(readlink /proc/$$/fd/0)" -maxdepth 0 -type f -size +100k \
  -exec srun --mpi=none --input=none test -r {} \; -print 2> /dev/null)
export JOB_INPUT_FILE
[[ $JOB_INPUT_FILE ]] && exec < /dev/null

# shellcheck disable=SC2016 # Each node's shell expands its own SLURM_NODEID.
srun --mpi=none --ntasks="$SLURM_JOB_NUM_NODES" --ntasks-per-node=1 --cpu-bind=none \
  --no-kill --kill-on-bad-exit=0 --wait=0 \
  sh -c 'trap : INT TERM HUP USR1 USR2  # Slurm signals this shell too.
    [ -z "$JOB_INPUT_FILE" ] || exec < "$JOB_INPUT_FILE"
    landfall run --node-rank "$SLURM_NODEID" "$@" && touch "$SUCCEEDED"' sh \
  --nodes $((SLURM_JOB_NUM_NODES - spares)) --spare-nodes "$spares" --max-restarts 3 \
  --ranks-per-node "$SLURM_NTASKS_PER_NODE" --rendezvous "$first_node:$port" -- "$@" ||
  [[ -e $SUCCEEDED ]]
status=$?
rm -f "$SUCCEEDED"
exit $status
