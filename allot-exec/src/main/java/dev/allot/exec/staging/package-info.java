/** Puts a task's files in its cell, and takes out those that it collects. */
package dev.allot.exec.staging;
