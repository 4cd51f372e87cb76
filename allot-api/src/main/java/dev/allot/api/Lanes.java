package dev.allot.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The weight tree as users write it: the lane file, and the body of {@code /v1/lanes}.
 *
 * @param retention how long results and keys are kept, as {@link Times} reads it. Left out, it
 *     stays as it is; the pool leaves it out while it is {@link #DEFAULT_RETENTION}.
 * @param partial true if this is only the part that a team's token may see, which cannot be applied
 */
public record Lanes(
    Map<String, Node> lanes, @Nullable String retention, @Nullable Boolean partial) {
  public static final Duration DEFAULT_RETENTION = Duration.ofDays(7);

  public Lanes(Map<String, Node> lanes) {
    this(lanes, null);
  }

  public Lanes(Map<String, Node> lanes, @Nullable String retention) {
    this(lanes, retention, null);
  }

  /**
   * A lane, or a group of lanes if it has children.
   *
   * @param weight its share among its siblings
   * @param cap the most slots that it and everything under it may use
   * @param paused nothing under it starts
   * @param shards how many shards the lane has at least
   * @param maxWaiting the most tasks that may wait in a lane
   * @param account the Unix account that tasks under it run as, unless a lane below names another
   * @param timeLimit the longest that tasks under it may run, unless a lane below says otherwise,
   *     as {@link Times} reads it
   * @param suspend false if the tasks under it are never slowed or paused, though they may borrow
   * @param preemptible the tasks under it may be evicted, unless a lane below says otherwise
   * @param fileQuota the most that each lane under it keeps in the file store, unless a lane below
   *     says otherwise, as {@link ByteSizes} reads it
   * @param lostAfter the longest that a task under it waits for its silent worker, unless a lane
   *     below says otherwise, as {@link Times} reads it
   * @param jobsMaySubmit whether the token of a job under it works in the job's whole lane, unless
   *     a lane below says otherwise. If none says, it does except on a worker that joined by token.
   */
  @JsonFormat(
      shape = JsonFormat.Shape.OBJECT) // Jackson cannot read a recursive record as an array.
  @Value.Builder
  @Built
  public record Node(
      double weight,
      @Nullable Integer cap,
      @Nullable Boolean paused,
      @Nullable Integer shards,
      @Nullable Map<String, Node> lanes,
      @Nullable Long maxWaiting,
      @Nullable String account,
      @Nullable String timeLimit,
      @Nullable Boolean suspend,
      @Nullable Boolean preemptible,
      @Nullable String fileQuota,
      @Since(7) @Nullable String lostAfter,
      @Since(7) @Nullable Boolean jobsMaySubmit) {
    public Node(
        double weight,
        @Nullable Integer cap,
        @Nullable Boolean paused,
        @Nullable Integer shards,
        @Nullable Map<String, Node> lanes,
        @Nullable Long maxWaiting) {
      this(
          weight, cap, paused, shards, lanes, maxWaiting, null, null, null, null, null, null, null);
    }

    public Node(
        double weight,
        @Nullable Integer cap,
        @Nullable Boolean paused,
        @Nullable Integer shards,
        @Nullable Map<String, Node> lanes) {
      this(weight, cap, paused, shards, lanes, null);
    }

    /** A leaf with no limits. */
    public static Node of(double weight) {
      return new Node(weight, null, null, null, null);
    }

    /** A group with no limits. */
    public static Node group(double weight, Map<String, Node> children) {
      return of(weight).withChildren(children);
    }

    /** The same node over these children; with none, a leaf. */
    public Node withChildren(Map<String, Node> children) {
      return copy().lanes(children.isEmpty() ? null : children).build();
    }

    public Node withAccount(@Nullable String name) {
      return copy().account(name).build();
    }

    public Node withTimeLimit(@Nullable String time) {
      return copy().timeLimit(time).build();
    }

    public Node withSuspend(@Nullable Boolean allowed) {
      return copy().suspend(allowed).build();
    }

    public Node withPreemptible(@Nullable Boolean allowed) {
      return copy().preemptible(allowed).build();
    }

    public Node withFileQuota(@Nullable String size) {
      return copy().fileQuota(size).build();
    }

    public Node withLostAfter(@Nullable String time) {
      return copy().lostAfter(time).build();
    }

    /** Those that are set, by their names in the lane file. */
    public Map<String, Object> settings() {
      Map<String, Object> set = new LinkedHashMap<>();
      set.put("weight", BigDecimal.valueOf(weight).stripTrailingZeros().toPlainString());
      set.compute("cap", (_, _) -> cap);
      set.compute("paused", (_, _) -> paused);
      set.compute("shards", (_, _) -> shards);
      set.compute("max_waiting", (_, _) -> maxWaiting);
      set.compute("account", (_, _) -> account);
      set.compute("time_limit", (_, _) -> timeLimit);
      set.compute("suspend", (_, _) -> suspend);
      set.compute("preemptible", (_, _) -> preemptible);
      set.compute("file_quota", (_, _) -> fileQuota);
      set.compute("lost_after", (_, _) -> lostAfter);
      set.compute("jobs_may_submit", (_, _) -> jobsMaySubmit);
      return set;
    }

    /** Empty for a leaf. */
    public Map<String, Node> children() {
      return requireNonNullElse(lanes, Map.of());
    }

    @JsonIgnore
    public boolean isLeaf() {
      return children().isEmpty();
    }

    private NodeBuilder copy() {
      return new NodeBuilder().from(this);
    }
  }
}
