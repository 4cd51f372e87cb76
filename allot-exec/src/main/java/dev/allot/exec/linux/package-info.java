/**
 * System calls, in the peer and in other processes.
 *
 * <p>Some calls must be made by a process with one thread, or between its fork and its exec, where
 * no JVM can run. So the peer writes them down as a {@code CallList}, and a {@code Proxy} process
 * makes them and sends back their results. Nothing here knows of tasks.
 */
package dev.allot.exec.linux;
