#!/bin/bash
# For a Slurm without PMIx (see `srun --mpi=list`): one `landfall run` on each node starts the ranks.
#
#   sbatch without_pmix.sbatch ./model input.nc

#SBATCH --job-name=landfall
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=16
#SBATCH --time=00:30:00
#SBATCH --exclusive

LANDFALL_TOKEN=$(head -c 24 /dev/urandom | base64)
export LANDFALL_TOKEN
first_node=$(scontrol show hostnames | head -n 1)
port=$((20000 + SLURM_JOB_ID % 10000))

# Each node opens a large input itself. srun stops copying it once a node that does not read is full.
JOB_INPUT_FILE=$(find "$(readlink /proc/$$/fd/0)" -maxdepth 0 -type f -size +100k \
  -exec srun --mpi=none --input=none test -r {} \; -print 2> /dev/null)
export JOB_INPUT_FILE
[[ $JOB_INPUT_FILE ]] && exec < /dev/null

# With `exec` the launcher is the task itself, and takes its run id from the job step.
# shellcheck disable=SC2016 # Each node's shell expands its own SLURM_NODEID.
srun --mpi=none --ntasks="$SLURM_JOB_NUM_NODES" --ntasks-per-node=1 --cpu-bind=none \
  sh -c '[ -z "$JOB_INPUT_FILE" ] || exec < "$JOB_INPUT_FILE"
    exec landfall run --node-rank "$SLURM_NODEID" "$@"' sh \
  --nodes "$SLURM_JOB_NUM_NODES" --ranks-per-node "$SLURM_NTASKS_PER_NODE" \
  --rendezvous "$first_node:$port" -- "$@"
