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
 * @param workerOnly if set, it picks only among the worker-only peers, or only among the others
 * @param forS how long until it is undone; null for never
 * @param overS the time over which its peers are spread
 * @param ageS for a rollback: how old the disk is that comes back
 * @param oneWay for a split: only what the picked peers send is lost
 * @param ms the gossip's lag, the clock's move, or what is added to each sync or packet
 * @param loss for a slow network: the fraction of the packets sent that are dropped
 * @param lanes for a reweight: new weights and new lanes
 * @param aimed it picks the proposing voter and the owners of the watched lanes first
 */
public record Fault(
    @JsonProperty(required = true) double atS,
    @JsonProperty("do") Kind kind,
    @Nullable Integer count,
    @Nullable Double fraction,
    @Nullable String zone,
    @Nullable Boolean workerOnly,
    @Nullable Double forS,
    double overS,
    @Nullable Double everyS,
    @Nullable Integer times,
    @Nullable Double ageS,
    boolean oneWay,
    @Nullable Long ms,
    @Nullable Double loss,
    Map<String, Double> lanes,
    boolean aimed) {

  private static final long MOST_DELAY_MS = 86_400_000;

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
    SLOW_DISK,
    SLOW_NETWORK,
    CLOCK,
    REWEIGHT;

    public boolean picksPeers() {
      return this != GOSSIP_LAG && this != REWEIGHT;
    }

    /** It delays something or moves a clock, which a real peer must do to itself. */
    public boolean takesMs() {
      return this == GOSSIP_LAG || this == SLOW_DISK || this == SLOW_NETWORK || this == CLOCK;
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
    checkArgument(
        !aimed || (kind != Kind.JOIN && (count != null || fraction != null)),
        "aimed picks running peers by count or fraction");
    checkArgument(
        workerOnly == null || (kind.picksPeers() && kind != Kind.JOIN),
        "%s takes no worker_only",
        kind);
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
    checkArgument(loss == null || kind == Kind.SLOW_NETWORK, "loss is for slow_network");
    checkArgument(loss == null || (loss > 0 && loss < 1), "loss must be over 0, and under 1");
    checkArgument(ms == null || kind.takesMs(), "%s takes no ms", kind);
    checkArgument(ms != null || loss != null || !kind.takesMs(), "%s takes ms", kind);
    checkArgument(
        ms == null || kind == Kind.CLOCK || (ms >= (loss == null ? 1 : 0) && ms <= MOST_DELAY_MS),
        "ms must be more than 0, and at most a day");
    lanes = Collections.unmodifiableMap(new LinkedHashMap<>(requireNonNullElse(lanes, Map.of())));
    checkArgument(lanes.isEmpty() != (kind == Kind.REWEIGHT), "lanes and reweight go together");
  }

  public boolean mayPick(Workload.Group group) {
    return workerOnly == null || workerOnly == group.workerOnly();
  }
}
