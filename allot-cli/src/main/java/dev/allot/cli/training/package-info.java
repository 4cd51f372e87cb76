/** What a build runs to make the JVM's ahead-of-time caches. */
package dev.allot.cli.training;
