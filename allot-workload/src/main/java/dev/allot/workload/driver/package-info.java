/** What a workload needs from the world that it runs in: the simulator, or real processes. */
package dev.allot.workload.driver;
