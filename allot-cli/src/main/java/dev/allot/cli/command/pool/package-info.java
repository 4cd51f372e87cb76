/** The commands that show the pool and its lanes. */
package dev.allot.cli.command.pool;
