/** Cells, each of which runs one task at a time, and the calls that start a task in one. */
package dev.allot.exec.cell;
