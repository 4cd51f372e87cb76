package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * An operator's word that a pool which has gone back in time may start tasks again.
 *
 * @param pause the id of the {@link Pause} that the operator has seen
 * @param firstJobId a number above every job id that the pool has ever given. Ids go on from there,
 *     and not from their leap.
 * @param minFence the least {@code ALLOT_FENCE} for the tasks that went back
 */
public record Resume(@Nullable Long pause, @Nullable Long firstJobId, @Nullable Integer minFence) {
  public static Resume of(Pause seen) {
    return new Resume(seen.id(), null, null);
  }
}
