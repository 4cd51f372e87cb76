/** What all the commands share: their caller, Slurm's spellings, and jobs as Slurm shows them. */
package dev.allot.slurm.common;
