/** scancel and scontrol. */
package dev.allot.slurm.control;
