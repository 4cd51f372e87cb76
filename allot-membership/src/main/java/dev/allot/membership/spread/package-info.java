/** Brings decided views to every peer. */
package dev.allot.membership.spread;
