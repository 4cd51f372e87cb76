/** Connects a command inside a task to this process's own terminal and signals. */
package dev.allot.client.terminal;
