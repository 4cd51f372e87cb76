/** The steps of Slurm jobs, whose ranks the peer starts. See journal/steps-in-the-peer.md. */
package dev.allot.exec.step;
