#!/bin/bash
# A run that is longer than the time limit. Shortly before that, the job is told to end and queues
# itself again, until the program has finished:
#
#   sbatch until_done.sbatch brinewave --steps 10000000 --checkpoint-every 10000
#
# A program that stops of its own accord, with mark_unfinished, is queued again too. One that fails
# is not: `scontrol requeue` lets it go on. The command `landfall` must be on the PATH.

#SBATCH --job-name=landfall
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=16
#SBATCH --time=00:30:00
#SBATCH --exclusive
#SBATCH --requeue
#SBATCH --open-mode=append
# These seconds must be enough to write one checkpoint.
#SBATCH --signal=B:USR1@120

# A job that is queued again keeps its id. All nodes must share the folder. A program that names
# its own jobs needs the folder for itself.
export LANDFALL_CHECKPOINT_DIR=${LANDFALL_CHECKPOINT_DIR:-$PWD/checkpoints-$SLURM_JOB_ID}
export LANDFALL_JOB=${LANDFALL_JOB:-model}
run=$LANDFALL_CHECKPOINT_DIR/$LANDFALL_JOB
if landfall finished "$run" 2> /dev/null; then
  # Slurm may queue a job again just as it ends. A new one may have new input, and is no success.
  ((${SLURM_RESTART_COUNT:-0} > 0)) && exit
  echo "$run has finished before. For a new run, choose another name or folder" >&2
  exit 73
fi

# The number of an array's last member names the whole array.
job=$SLURM_JOB_ID
[[ $job == "$SLURM_ARRAY_JOB_ID" ]] && job+=_$SLURM_ARRAY_TASK_ID
trap 'time_is_up=yes; scancel --signal=TERM "$job"' USR1

# In the background, since a shell runs no trap while it waits for a command.
# With --export=ALL, ranks get the variables above, also under `sbatch --export`.
time_is_up=
srun --export=ALL --input=0 --mpi=pmix --cpu-bind=none --kill-on-bad-exit=0 "$@" <&0 &
step=$!
while kill -0 $step 2> /dev/null; do wait $step; done
wait $step
status=$?

# A program that was told to end may exit with 0 before it has finished.
if [[ ! $time_is_up ]]; then
  [[ -e $run ]] || run=$LANDFALL_CHECKPOINT_DIR
  [[ $status == 0 && -e $run ]] || exit $status
  landfall finish "$run"
  status=$?
  ((status == 75)) || exit $status
fi
# A program that never reaches a checkpoint would otherwise be queued for ever.
if ((${SLURM_RESTART_COUNT:-0} + 1 < ${MOST_ALLOCATIONS:=20})); then
  scontrol requeue "$job"
else
  echo "the run has not finished in $MOST_ALLOCATIONS allocations (MOST_ALLOCATIONS)" >&2
fi
exit 75
