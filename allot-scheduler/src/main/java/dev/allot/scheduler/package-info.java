/**
 * What deciders and budgets rest on: the dues, the ring, and their view of a shard's tasks. It
 * knows no shard, log or link.
 */
@NullMarked
package dev.allot.scheduler;

import org.jspecify.annotations.NullMarked;
