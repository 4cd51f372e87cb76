package dev.allot.scheduler;

import dev.allot.env.PeerId;

/**
 * A worker's free slots, as it last told its home. It is only a hint.
 *
 * @param unwanted a full pool has declined them, so they fit none of the tasks that wait
 */
public record Vacancy(PeerId worker, int slots, boolean unwanted) {}
