/** The workload file: its records, which check themselves, and its parser. */
package dev.allot.workload.format;
