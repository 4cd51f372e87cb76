/**
 * A JVM that stays, and runs short commands for their launchers. {@code lib/call-resident.sh} is
 * the other side.
 */
package dev.allot.cli.resident;
