/**
 * The control law: what each lane is due, which task starts on which peer, and how it stands there.
 * It knows no shard, log or link. {@code docs/scheduling.md} explains it.
 */
@NullMarked
package dev.allot.scheduler;

import org.jspecify.annotations.NullMarked;
