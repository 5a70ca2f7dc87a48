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

# With --kill-on-bad-exit=0, survivors of a failure have time to handle their error.
# With --input=0, only rank 0 gets the input. srun stops copying once a rank that does not read is full.
# With --export=ALL, ranks get the variable above, also under `sbatch --export`.
srun --export=ALL --input=0 --mpi=pmix --cpu-bind=none --kill-on-bad-exit=0 "$@"
