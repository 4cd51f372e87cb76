/** Brings decided views to every peer, and installs them. */
package dev.allot.membership.spread;
