/** Runs a job's tasks again, with the jobs that waited for it. */
package dev.allot.gateway.rerun;
