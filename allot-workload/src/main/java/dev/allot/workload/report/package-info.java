/** What a run found, for programs and for people. */
package dev.allot.workload.report;
