/** The calls about jobs, and the waits of one job for another. */
package dev.allot.gateway.job;
