package dev.allot.workload.format;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Something that goes wrong, or changes, during a run.
 *
 * @param forS how long until it is undone; null for never
 * @param overS the time over which its peers are spread
 * @param ageS for a rollback: how old the disk is that comes back
 * @param oneWay for a split: only what the picked peers send is lost
 * @param ms the gossip's lag, or the clock's move
 * @param lanes for a reweight: new weights and new lanes
 */
public record Fault(
    @JsonProperty(required = true) double atS,
    @JsonProperty("do") Kind kind,
    @Nullable Integer count,
    @Nullable Double fraction,
    @Nullable String zone,
    @Nullable Double forS,
    double overS,
    @Nullable Double everyS,
    @Nullable Integer times,
    @Nullable Double ageS,
    boolean oneWay,
    @Nullable Long ms,
    Map<String, Double> lanes) {

  /** What a fault does. */
  public enum Kind {
    KILL,
    WIPE,
    ROLLBACK,
    PAUSE,
    SPLIT,
    LEAVE,
    JOIN,
    GOSSIP_LAG,
    CLOCK,
    REWEIGHT;

    public boolean picksPeers() {
      return this != GOSSIP_LAG && this != REWEIGHT;
    }

    /** The process dies without warning. */
    public boolean crashes() {
      return this == KILL || this == WIPE || this == ROLLBACK;
    }

    /** The peer does no work until the fault is undone. */
    public boolean stopsPeer() {
      return crashes() || this == PAUSE || this == LEAVE;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Fault {
    checkArgument(kind != null, "do is missing");
    checkArgument(atS >= 0, "at_s must not be negative");
    long pickers = Stream.of(count, fraction, zone).filter(Objects::nonNull).count();
    if (kind.picksPeers()) {
      checkArgument(pickers == 1, "%s takes exactly one of count, fraction and zone", kind);
    } else {
      checkArgument(pickers == 0 && overS == 0, "%s picks no peers", kind);
    }
    checkArgument(kind != Kind.JOIN || count != null, "join takes count");
    checkArgument(count == null || count > 0, "count must be 1 or more");
    checkArgument(
        fraction == null || (fraction > 0 && fraction <= 1), "fraction must be over 0, up to 1");
    checkArgument(forS == null || forS >= 0, "for_s must not be negative");
    checkArgument(overS >= 0, "over_s must not be negative");
    checkArgument((everyS == null) == (times == null), "every_s and times go together");
    checkArgument(everyS == null || everyS > 0, "every_s must be more than 0");
    checkArgument(times == null || (times > 0 && times <= 100_000), "times must be 1 to 100,000");
    checkArgument((ageS != null) == (kind == Kind.ROLLBACK), "age_s and rollback go together");
    checkArgument(ageS == null || ageS > 0, "age_s must be more than 0");
    checkArgument(!oneWay || kind == Kind.SPLIT, "one_way is for a split");
    checkArgument(
        (ms != null) == (kind == Kind.GOSSIP_LAG || kind == Kind.CLOCK),
        "gossip_lag and clock take ms, and no other fault does");
    checkArgument(kind != Kind.GOSSIP_LAG || ms == null || ms > 0, "ms must be more than 0");
    lanes = Collections.unmodifiableMap(new LinkedHashMap<>(requireNonNullElse(lanes, Map.of())));
    checkArgument(lanes.isEmpty() != (kind == Kind.REWEIGHT), "lanes and reweight go together");
  }
}
