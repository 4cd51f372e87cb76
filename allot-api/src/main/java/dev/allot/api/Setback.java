package dev.allot.api;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One way in which a pool has gone back in time.
 *
 * @param shards those that went back; empty if the cause concerns the whole pool
 * @param sinceMs where the lost span begins; null if the pool cannot tell
 * @param atMs where it ends
 */
@Since(7)
public record Setback(Cause cause, List<Integer> shards, @Nullable Long sinceMs, long atMs) {
  @Since(7)
  public enum Cause {
    RESTORE,
    REFILL,
    REFOUND,
    RECOVER,
    RECOVER_SHARD
  }

  /** What happened, and what the pool may have forgotten by it. */
  public String describe() {
    String which =
        (shards.size() == 1 ? "Shard " : "Shards ")
            + shards.stream().map(String::valueOf).collect(Collectors.joining(", "))
            + (shards.size() == 1 ? " was" : " were");
    String all = "tasks, results, cancels and holds, and changes of lanes, tokens and cordons";
    String inShards = "tasks, results, cancels and holds";
    return switch (cause) {
      case RESTORE -> "The pool was restored from a backup." + lost(all, "that backup");
      case REFILL -> which + " refilled from a backup." + lost(inShards, "that backup");
      case REFOUND -> "The pool was refounded on copied folders." + lost(all, "those copies");
      case RECOVER ->
          "The pool was recovered by force."
              + lost("changes of lanes, tokens and cordons", "its last view");
      case RECOVER_SHARD -> which + " recovered by force." + lost(inShards, "the last copy");
    };
  }

  private String lost(String what, String origin) {
    return " From %s until %s, %s may be forgotten."
        .formatted(sinceMs == null ? "the time of " + origin : date(sinceMs), date(atMs), what);
  }

  private static String date(long ms) {
    return LocalDateTime.ofEpochSecond(ms / 1000, 0, ZoneOffset.UTC) + " UTC";
  }
}
