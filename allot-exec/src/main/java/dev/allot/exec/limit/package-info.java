/** Meters and limits tasks' CPU, memory, processes and scratch space. */
package dev.allot.exec.limit;
