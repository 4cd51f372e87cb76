/** The commands that run workloads, on real processes or in simulated time. */
package dev.allot.cli.command.measure;
