/** What the commands print for people: tables, numbers with units, and progress. */
package dev.allot.cli.output;
