/** Takes a run's figures from its history and the peers' records, and checks the promises. */
package dev.allot.workload.judge;
