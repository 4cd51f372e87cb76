/** Gets new incarnations admitted to the pool. */
package dev.allot.membership.join;
