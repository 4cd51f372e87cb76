/**
 * The commands that run workloads, on real processes or in simulated time. {@code allot} finds them
 * as services, and has them on its class path only to run or list them.
 */
package dev.allot.lab;
