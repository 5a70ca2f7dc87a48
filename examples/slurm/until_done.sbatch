#!/bin/bash
# A run that is longer than the time limit. Shortly before that, the job writes its last checkpoint
# to disk and queues itself again, until the program has finished:
#
#   sbatch until_done.sbatch brinewave --steps 10000000 --checkpoint-every 10000
#
# A program that stops of its own accord, with mark_unfinished, is queued again too. The command
# `landfall` must be on the PATH.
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

# The last allocation may have ended as the program wrote its results, after it had left its job.
((${SLURM_RESTART_COUNT:-0} > 0)) && export LANDFALL_RERUN=on

# The number of an array's last member names the whole array.
job=$SLURM_JOB_ID
[[ $job == "$SLURM_ARRAY_JOB_ID" ]] && job+=_$SLURM_ARRAY_TASK_ID

# The folder may also hold what earlier tries have left under other names, so this asks only about
# the jobs that have claimed it in this allocation. It gives the status of `landfall finished`.
claims() {
  timeout 60 find "$LANDFALL_CHECKPOINT_DIR/" -regextype egrep \
    -regex '.*/claim-[0-9]{6,}/(lease|released|finished|taken-by-[^/]*)' 2> /dev/null | sort
}
old_claims=$(claims)
has_finished() {
  local claim folder folders=()
  while IFS= read -r claim; do
    # Once the step is over, a lease that is locked is that of a job which runs beside this one.
    [[ $status ]] && { flock -sn -E 9 0 < "$claim"; (($? == 9)); } && continue
    folders+=("${claim%/claim-*}")
  done < <(claims | comm -13 <(echo "$old_claims") -)
  for folder in "${folders[@]:-$LANDFALL_CHECKPOINT_DIR}"; do
    landfall finished --after-success "$folder" || return
  done
}

status=
time_is_up=
had_left=
trap 'time_is_up=yes
  timeout 10 bash <<< "$(declare -p old_claims; declare -f); has_finished" 2> /dev/null && had_left=yes
  scancel --signal=TERM "$job"' USR1

# In the background, since a shell runs no trap while it waits for a command.
# With --export=ALL, ranks get the variables above, also under `sbatch --export`.
srun --export=ALL --input=0 --mpi=pmix --cpu-bind=none --kill-on-bad-exit=0 "$@" <&0 &
step=$!
while kill -0 $step 2> /dev/null; do wait $step; done
wait $step
status=$?

# A run that was told to end before it left its job has not finished, even if it exited with 0.
if [[ ! $time_is_up || ($had_left && $status == 0) ]]; then
  [[ $status == 0 && -e $LANDFALL_CHECKPOINT_DIR ]] || exit $status
  found=$(set -o pipefail; claims) && [[ ! $found ]] && exit 0
  has_finished
  status=$?
  ((status == 1)) || exit $status
fi
if ((${SLURM_RESTART_COUNT:-0} + 1 < most_allocations)); then
  scontrol requeue "$job"
else
  echo "the run has not finished in $most_allocations allocations (MOST_ALLOCATIONS)" >&2
fi
exit $((status == 0 ? 1 : status))
