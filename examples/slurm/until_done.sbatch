#!/bin/bash
# A run that is longer than the time limit. Shortly before that, the job writes its last checkpoint
# to disk and queues itself again, until the program has finished:
#
#   sbatch until_done.sbatch brinewave --steps 10000000 --checkpoint-every 10000
#
# A job that fails is not queued again. To go on from its checkpoint, use `scontrol requeue`, or
# submit the same line with LANDFALL_CHECKPOINT_DIR set to its folder.

#SBATCH --job-name=landfall
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=16
#SBATCH --time=00:30:00
#SBATCH --exclusive
#SBATCH --requeue
#SBATCH --open-mode=append
# These seconds must be enough to write one checkpoint.
#SBATCH --signal=B:USR1@120

# A job that is queued again keeps its id. All nodes must share the folder.
export LANDFALL_CHECKPOINT_DIR=${LANDFALL_CHECKPOINT_DIR:-$PWD/checkpoints-$SLURM_JOB_ID}
# A program that never reaches a checkpoint would otherwise be queued for ever.
most_allocations=${MOST_ALLOCATIONS:-20}

time_is_up=
trap 'time_is_up=yes; scancel --signal=TERM "$SLURM_JOB_ID"' USR1

# In the background, since a shell runs no trap while it waits for a command.
srun --input=0 --mpi=pmix --cpu-bind=none --kill-on-bad-exit=0 "$@" <&0 &
step=$!
while kill -0 $step 2> /dev/null; do wait $step; done
wait $step
status=$?

if [[ $status != 0 && $time_is_up ]] && ((${SLURM_RESTART_COUNT:-0} + 1 < most_allocations)); then
  scontrol requeue "$SLURM_JOB_ID"
fi
exit $status
