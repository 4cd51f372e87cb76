/** Cells, each of which runs one task at a time, and the processes that they are forked from. */
package dev.allot.exec.cell;
