/** What users type and save: lane files, job sources and durations. */
package dev.allot.cli.input;
