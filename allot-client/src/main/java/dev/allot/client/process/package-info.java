/** The process for which a command runs, which need not be the JVM that runs it. */
package dev.allot.client.process;
