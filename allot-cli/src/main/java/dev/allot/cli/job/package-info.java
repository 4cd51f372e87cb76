/** Jobs: many tasks from one command, sent in bounded memory, with keys that make a rerun safe. */
package dev.allot.cli.job;
