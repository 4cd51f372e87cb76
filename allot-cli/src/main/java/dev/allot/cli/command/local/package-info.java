/** The commands that start and stop a pool on one machine. */
package dev.allot.cli.command.local;
