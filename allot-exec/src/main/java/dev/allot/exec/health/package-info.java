/** Finds out whether this machine is fit for tasks. */
package dev.allot.exec.health;
