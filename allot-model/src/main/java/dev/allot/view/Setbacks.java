package dev.allot.view;

import dev.allot.api.Setback;
import dev.allot.api.Since;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the pool has gone back in time, and what its operator has said to that.
 *
 * @param unconfirmed at most one of each cause. The pool starts nothing while there is any.
 * @param attemptsSkipped at least this much is added to {@code ALLOT_FENCE}; see {@link
 *     ShardRestore}
 * @param firstJobId where job ids go on, until the pool goes back again
 * @param restoredAtMs when the pool was founded on a backup. It knows no peer from before.
 */
@Since(7)
public record Setbacks(
    List<Setback> unconfirmed,
    int attemptsSkipped,
    @Nullable FirstJobId firstJobId,
    @Since(8) @Nullable Long restoredAtMs) {
  public static final Setbacks NONE = new Setbacks(List.of(), 0, null, null);

  /** A shard takes it once, and only in that era. */
  @Since(7)
  public record FirstJobId(long id, long era) {}

  public Setbacks plus(Setback later) {
    Setback merged =
        unconfirmed.stream()
            .filter(each -> each.cause() == later.cause())
            .findFirst()
            .map(earlier -> spanning(earlier, later))
            .orElse(later);
    return new Setbacks(
        Stream.concat(
                unconfirmed.stream().filter(each -> each.cause() != later.cause()),
                Stream.of(merged))
            .toList(),
        attemptsSkipped,
        null,
        restoredAtMs);
  }

  public Setbacks restoredAt(@Nullable Long wallMs) {
    return new Setbacks(unconfirmed, attemptsSkipped, firstJobId, wallMs);
  }

  private static Setback spanning(Setback earlier, Setback later) {
    return new Setback(
        later.cause(),
        Stream.concat(earlier.shards().stream(), later.shards().stream())
            .distinct()
            .sorted()
            .toList(),
        earlier.sinceMs() == null || later.sinceMs() == null
            ? null
            : Long.valueOf(Math.min(earlier.sinceMs(), later.sinceMs())),
        later.atMs());
  }

  /** For a shard that was to be refilled, and goes on from what it has. */
  public Setbacks withoutRefillOf(int shard) {
    return new Setbacks(
        unconfirmed.stream()
            .filter(
                each ->
                    each.cause() != Setback.Cause.REFILL || !each.shards().equals(List.of(shard)))
            .map(
                each ->
                    each.cause() != Setback.Cause.REFILL
                        ? each
                        : new Setback(
                            each.cause(),
                            each.shards().stream().filter(other -> other != shard).toList(),
                            each.sinceMs(),
                            each.atMs()))
            .toList(),
        attemptsSkipped,
        firstJobId,
        restoredAtMs);
  }

  public Setbacks skippingAtLeast(int attempts) {
    return new Setbacks(unconfirmed, Math.max(attemptsSkipped, attempts), firstJobId, restoredAtMs);
  }

  public Setbacks confirmed(@Nullable FirstJobId first) {
    return new Setbacks(List.of(), attemptsSkipped, first, restoredAtMs);
  }
}
