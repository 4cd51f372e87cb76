package dev.allot.workload.history;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.allot.workload.format.Fault;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.Workload;
import dev.allot.workload.report.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** All that the load saw in one run. Its times are microseconds from the first submission. */
public final class History {
  /** A fault on one machine, or with an empty address on the whole pool. */
  public record Strike(Fault.Kind kind, String address, Span span) {}

  /** From this time on, the machine had a live peer like those of the group, or had none. */
  public record Liveness(long atMicros, String address, Workload.Group group, boolean live) {}

  /** From this time on, these were the weights. */
  public record Weights(long atMicros, Map<String, Double> lanes) {}

  /** The CPU time of all peers in the window, and their memory at its end. */
  public record Usage(double cpuMs, Report.Memory rssMb) {}

  private final Workload workload;
  private final String keyPrefix;
  private final TaskLog tasks;
  private final Members members = new Members();
  private final Audits audits = new Audits();
  private final Findings findings = new Findings();
  private final List<Strike> strikes = new ArrayList<>();
  private final List<Liveness> liveness = new ArrayList<>();
  private final List<Weights> weights = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private long originMicros;
  private long endedAt;
  private @Nullable Usage usage;
  private @Nullable InsideView insideView;
  private @Nullable Long clockUncertaintyMicros;

  @JsonCreator
  public History(
      @JsonProperty("workload") Workload workload, @JsonProperty("key_prefix") String keyPrefix) {
    this.workload = workload;
    this.keyPrefix = keyPrefix;
    this.tasks = new TaskLog(keyPrefix);
  }

  public static String seconds(long micros) {
    return String.format(Locale.ROOT, "%.3f s", micros / 1e6);
  }

  public Workload workload() {
    return workload;
  }

  public String keyPrefix() {
    return keyPrefix;
  }

  public TaskLog tasks() {
    return tasks;
  }

  public Members members() {
    return members;
  }

  public Audits audits() {
    return audits;
  }

  /** What the driver saw go wrong on the machines, which no client can. */
  public Findings findings() {
    return findings;
  }

  public List<Strike> strikes() {
    return strikes;
  }

  /** Otherwise a peer may have lost touch, and frozen all its tasks. */
  public boolean undisturbed() {
    return clockUncertaintyMicros == null
        && strikes.stream().allMatch(strike -> strike.kind() == Fault.Kind.REWEIGHT);
  }

  /** In order, from the peers with which the run began. */
  public List<Liveness> liveness() {
    return liveness;
  }

  /** The reweights that took effect, in order. */
  public List<Weights> weights() {
    return weights;
  }

  public List<String> notes() {
    return notes;
  }

  /** Why the run could not do all that it had to. */
  public List<String> failures() {
    return failures;
  }

  /** The driver's time at the first submission. */
  public long originMicros() {
    return originMicros;
  }

  public void setOriginMicros(long micros) {
    originMicros = micros;
  }

  public long endedAt() {
    return endedAt;
  }

  public void setEndedAt(long micros) {
    endedAt = micros;
  }

  /** Null on real peers. */
  public @Nullable InsideView insideView() {
    return insideView;
  }

  public void setInsideView(InsideView seen) {
    insideView = seen;
  }

  public @Nullable Usage usage() {
    return usage;
  }

  public void setUsage(Usage measured) {
    usage = measured;
  }

  /** Null if the load and the peers share a clock. */
  public @Nullable Long clockUncertaintyMicros() {
    return clockUncertaintyMicros;
  }

  public void setClockUncertaintyMicros(long micros) {
    clockUncertaintyMicros = micros;
  }
}
