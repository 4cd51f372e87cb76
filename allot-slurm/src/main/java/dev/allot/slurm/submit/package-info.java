/** sbatch and srun. */
package dev.allot.slurm.submit;
