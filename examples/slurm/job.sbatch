#!/bin/bash
# Runs a Landfall program under Slurm, with one engine on each node:
#
#   sbatch job.sbatch ./model input.nc
#
# Options for sbatch override the lines below, such as: sbatch --nodes 64 job.sbatch ./model

#SBATCH --job-name=landfall
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=16
#SBATCH --time=00:30:00
# Engines need cores too, and take those that waiting ranks leave.
#SBATCH --exclusive

export LANDFALL_HEAP=${LANDFALL_HEAP:-256MiB}

# Each rank opens a large input itself. srun stops copying it once a rank that does not read is full.
input=$(find "$(readlink /proc/$$/fd/0)" -maxdepth 0 -type f -size +100k \
  -exec srun --mpi=none --input=none test -r {} \; -print 2> /dev/null)
if [[ $input ]]; then
  # shellcheck disable=SC2016 # Each rank's shell expands these.
  set -- sh -c 'exec "$@" < "$0"' "$input" "$@"
  exec < /dev/null
fi

# With --kill-on-bad-exit=0, survivors of a failure have time to handle their error.
srun --mpi=pmix --cpu-bind=none --kill-on-bad-exit=0 "$@"
