/**
 * A shard's side of a lane's decider: it starts tasks within its budget, carries out grants, and
 * reports.
 */
@NullMarked
package dev.allot.scheduler.budget;

import org.jspecify.annotations.NullMarked;
