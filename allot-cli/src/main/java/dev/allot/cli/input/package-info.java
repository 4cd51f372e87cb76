/** What users type and save: lane files, other files and durations. */
package dev.allot.cli.input;
