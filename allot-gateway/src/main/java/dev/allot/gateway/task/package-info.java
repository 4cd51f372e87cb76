/** Reads and cancels tasks, and reads their output and the feed of results. */
package dev.allot.gateway.task;
