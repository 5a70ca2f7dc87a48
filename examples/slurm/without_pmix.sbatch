#!/bin/bash
# For a Slurm without PMIx (see `srun --mpi=list`). `landfall run` starts a rank for each task.
#
#   sbatch without_pmix.sbatch ./model input.nc

#SBATCH --job-name=landfall
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=16
#SBATCH --time=00:30:00
#SBATCH --exclusive

exec landfall run -- "$@"
