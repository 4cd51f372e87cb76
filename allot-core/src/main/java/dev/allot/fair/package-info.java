/**
 * Fair order: EEVDF against the fluid shares of the whole weight tree. {@link
 * dev.allot.fair.Shares} gives each lane's rate, {@link dev.allot.fair.Lag} what it is owed, and
 * {@link dev.allot.fair.Standing} who is eligible and whose deadline is earliest.
 */
package dev.allot.fair;
