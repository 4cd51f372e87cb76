/** Tells a failed peer from a slow one, and decides whom to suspect and whom to remove. */
package dev.allot.membership.detector;
