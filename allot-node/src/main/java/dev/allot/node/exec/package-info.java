/** Runs tasks' commands as isolated processes, and keeps their output. */
package dev.allot.node.exec;
