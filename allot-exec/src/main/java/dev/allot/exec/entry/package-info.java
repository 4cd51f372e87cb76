/** Further commands inside running tasks, as {@code allot exec} starts them. */
package dev.allot.exec.entry;
