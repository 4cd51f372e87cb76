package dev.allot.api;

import java.util.List;
import java.util.stream.Collectors;

/** Words for shards that did not answer, the same in every error and report. */
public final class Outage {
  private static final int MAX_NAMED = 8;

  private Outage() {}

  /** A clause such as "part of the task store (shards 3, 9) is out of reach". */
  public static String describe(List<Integer> shards) {
    String named =
        shards.stream().limit(MAX_NAMED).map(String::valueOf).collect(Collectors.joining(", "));
    String rest = shards.size() > MAX_NAMED ? " and " + (shards.size() - MAX_NAMED) + " more" : "";
    return "part of the task store (%s %s%s) is out of reach"
        .formatted(shards.size() == 1 ? "shard" : "shards", named, rest);
  }

  /** The same, and what to do about it. */
  public static String ofShards(List<Integer> shards) {
    return withAdvice(describe(shards));
  }

  public static String withAdvice(String cause) {
    return cause + "; try again, and if it lasts, see `allot status`";
  }
}
