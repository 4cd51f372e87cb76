/** Slurm's commands, translated into calls to a pool. They keep no state. */
package dev.allot.slurm;
