/**
 * The records of the public interface. Their JSON names are their components in snake case.
 *
 * <p>Peers also store some of them by position, so a new component goes last and is nullable.
 */
package dev.allot.api;
