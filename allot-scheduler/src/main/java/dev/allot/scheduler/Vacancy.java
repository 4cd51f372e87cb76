package dev.allot.scheduler;

import dev.allot.env.PeerId;

/** A worker's free slots, as it last told its home. It is only a hint. */
public record Vacancy(PeerId worker, int slots) {}
