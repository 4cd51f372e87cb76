package dev.allot.workload.history;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.workload.report.Violation.Promise;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Every task that the load made, by number, and what the pool said about it. */
public final class TaskLog {
  /** The time of something that has not happened. */
  public static final long NEVER = Long.MAX_VALUE;

  public static final String SECOND_RESULT = "a task had more than one result";

  private static final int NONE = -1;

  private final String keyPrefix;
  private final Findings findings = new Findings();
  private final NameTable peers = new NameTable();
  private final Map<Integer, Long> abandonedAt = new HashMap<>();

  private final Map<Integer, Long> reportedStartAt = new HashMap<>();
  private final IntArrayList stream = new IntArrayList();
  private final IntArrayList durationMs = new IntArrayList();
  private final LongArrayList meantAt = new LongArrayList();
  private final LongArrayList storedAt = new LongArrayList();
  private final LongArrayList acceptedAt = new LongArrayList();
  private final LongArrayList idPrint = new LongArrayList();
  private final LongArrayList resultAt = new LongArrayList();
  private final List<Task.State> state = new ArrayList<>();
  private final IntArrayList peer = new IntArrayList();
  private final IntArrayList attempt = new IntArrayList();
  private final LongArrayList chargedMs = new LongArrayList();

  @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
  TaskLog(@JsonProperty("key_prefix") String keyPrefix) {
    this.keyPrefix = keyPrefix;
  }

  /** Adds a task that the client means to send at that time, and returns its number. */
  public int add(int streamIndex, int sleepMs, long meantAtMicros) {
    stream.add(streamIndex);
    durationMs.add(sleepMs);
    meantAt.add(meantAtMicros);
    storedAt.add(NEVER);
    acceptedAt.add(NEVER);
    idPrint.add(0);
    resultAt.add(NEVER);
    state.add(Task.State.WAITING);
    peer.add(NONE);
    attempt.add(0);
    chargedMs.add(0);
    return size() - 1;
  }

  /** A request sent at {@code sentAt} was answered with the task's id. True if that is news. */
  public boolean accept(int task, String id, long sentAt, long now) {
    storedAt.set(task, Math.min(sentAt, storedAt.getLong(task)));
    long print = NameTable.fingerprint(id);
    if (isAccepted(task)) {
      if (print != idPrint.getLong(task)) {
        findings.add(
            Promise.ONE_RESULT, "one key got two ids", () -> key(task) + " is now also " + id);
      }
      return false;
    }
    if (!abandonedAt.isEmpty() && abandonedAt.containsKey(task)) {
      findings.add(
          Promise.DURABILITY, "a refused task was stored", () -> key(task) + " has id " + id);
    }
    acceptedAt.set(task, now);
    idPrint.set(task, print);
    return true;
  }

  /** The load gave up on a task for which every answer was a refusal. */
  public void abandonRefused(int task, long now) {
    abandonedAt.put(task, now);
  }

  public long abandonedBefore(long micros) {
    return abandonedAt.values().stream().filter(at -> at < micros).count();
  }

  /** When the load stopped sending the task, or {@link #NEVER}. */
  public long answeredAt(int task) {
    return isAccepted(task) ? acceptedAt(task) : abandonedAt.getOrDefault(task, NEVER);
  }

  /** The feed yielded a task that is known to be accepted. True if it is its first result. */
  public boolean finish(int task, Task finished, long now) {
    if (isFinished(task)) {
      findings.add(
          Promise.ONE_RESULT, SECOND_RESULT, () -> describe(task) + ", and then " + finished);
      return false;
    }
    Result result = requireNonNull(finished.result(), "the feed gave a task with no result");
    resultAt.set(task, now);
    state.set(task, finished.state());
    peer.set(task, result.peer() == null ? NONE : peers.numberOf(result.peer()));
    attempt.set(task, result.attempt());
    chargedMs.set(task, result.chargedMs());
    Long printed = Longs.tryParse(result.output().strip());
    if (printed != null) {
      reportedStartAt.put(task, printed);
    }
    return true;
  }

  /**
   * When the recorded run's command said that it ran, on the driver's clock; null if it did not.
   */
  public @Nullable Long reportedStartAt(int task) {
    return reportedStartAt.isEmpty() ? null : reportedStartAt.get(task);
  }

  /** Moves those times from the clocks of the peers that ran the commands. */
  public void correctReportedStarts(BiFunction<String, Long, Long> correction) {
    reportedStartAt.replaceAll(
        (task, micros) -> correction.apply(requireNonNull(resultPeer(task)), micros));
  }

  public String key(int task) {
    return keyPrefix + task;
  }

  /** The number of the task with that key, or -1 if it is somebody else's. */
  public int numberOf(@Nullable String key) {
    if (key == null || !key.startsWith(keyPrefix)) {
      return NONE;
    }
    Integer task = Ints.tryParse(key.substring(keyPrefix.length()));
    return task != null && task >= 0 && task < size() ? task : NONE;
  }

  public String describe(int task) {
    String known = "task " + key(task) + " of " + durationMs(task) + " ms";
    if (isAccepted(task)) {
      known += ", accepted at " + History.seconds(acceptedAt(task));
    }
    if (isFinished(task)) {
      known +=
          ", read as %s at %s (peer %s, attempt %s, charged %s)"
              .formatted(
                  state(task),
                  History.seconds(resultAt(task)),
                  resultPeer(task),
                  attempt(task),
                  chargedMs(task));
    }
    return known;
  }

  /** The contradictions among the pool's answers. */
  public Findings findings() {
    return findings;
  }

  public int size() {
    return stream.size();
  }

  public int stream(int task) {
    return stream.getInt(task);
  }

  public int durationMs(int task) {
    return durationMs.getInt(task);
  }

  public long meantAt(int task) {
    return meantAt.getLong(task);
  }

  /** When the request that stored it was sent. A batch's answer can come long after that. */
  public long storedAt(int task) {
    return storedAt.getLong(task);
  }

  public long acceptedAt(int task) {
    return acceptedAt.getLong(task);
  }

  public boolean isAccepted(int task) {
    return acceptedAt(task) != NEVER;
  }

  public long idPrint(int task) {
    return idPrint.getLong(task);
  }

  public long resultAt(int task) {
    return resultAt.getLong(task);
  }

  public boolean isFinished(int task) {
    return resultAt(task) != NEVER;
  }

  public Task.State state(int task) {
    return state.get(task);
  }

  public @Nullable String resultPeer(int task) {
    return peer.getInt(task) == NONE ? null : peers.name(peer.getInt(task));
  }

  public int attempt(int task) {
    return attempt.getInt(task);
  }

  public long chargedMs(int task) {
    return chargedMs.getLong(task);
  }
}
