/** A team's commands: submitting tasks and jobs, and following them. */
package dev.allot.cli.command.task;
