/** squeue, sacct, sinfo and sacctmgr. */
package dev.allot.slurm.report;
