#!/bin/bash
# A job that outlives a failed node. The last node waits as a spare.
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

exec landfall run --spare-nodes "${SPARE_NODES:-1}" --max-restarts 3 -- "$@"
