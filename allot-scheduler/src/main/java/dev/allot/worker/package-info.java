/**
 * Every peer's other job: lending its slots, and running and metering the tasks that it is given.
 */
package dev.allot.worker;
