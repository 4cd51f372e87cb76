/** Keeps what tasks print, while they run and after. */
package dev.allot.exec.output;
