/** Keeps a task from seeing or touching other tasks, and the peer's secrets. */
package dev.allot.exec.isolation;
