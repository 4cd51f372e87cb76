/** Decides which account a task runs as, and gives that account its name. */
package dev.allot.exec.account;
