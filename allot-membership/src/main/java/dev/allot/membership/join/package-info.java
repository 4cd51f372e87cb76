/** Founds a pool, and gets new incarnations admitted to it. */
package dev.allot.membership.join;
