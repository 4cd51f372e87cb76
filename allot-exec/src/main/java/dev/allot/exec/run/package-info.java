/** One attempt at a command, from its start until none of its processes is left. */
package dev.allot.exec.run;
