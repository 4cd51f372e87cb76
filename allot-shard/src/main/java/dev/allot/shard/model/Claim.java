package dev.allot.shard.model;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Attempt;
import dev.allot.env.PeerId;
import dev.allot.task.TaskRef;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An unfinished task that has left its place in the queue: it is with a worker, or waits for its
 * next one.
 *
 * <pre>
 * WAITING --grant--> RUNNING --cancel--> CANCELLING --no answer--> CANCELLED
 *    ^                  |                    |                         |
 *    '--given back, ----+--result--> closed <+--its worker answers, ---'
 *       failed, or its worker removed           or is removed
 * </pre>
 *
 * <p>Its {@link #state} is stored as {@code worker}, {@code stopAsked} and {@code stopping}.
 *
 * @param number names this grant; only an outcome that bears it counts
 * @param worker null while the task waits
 * @param attempts the peer of each attempt, the present one included
 * @param chargedMs what failed attempts were charged
 * @param allowanceMs its escrow: all that its worker may spend on it
 * @param grantedAtMs when it was granted, or came back to wait
 * @param stopping the task has been recorded as cancelled, but may still hold its slots
 * @param slots those that it takes on its worker; 0 in data format 1, which has no allowance either
 * @param host its worker's, which the view forgets when it removes the worker
 * @param ends how the last few attempts ended; null if none has
 * @param stopAsked the task is cancelled, and its worker is to end it within its grace period
 * @param cpuMs the CPU time of the attempts that were charged
 * @param evictions the attempts that were killed for what others use
 */
public record Claim(
    TaskRef task,
    long number,
    @Nullable PeerId worker,
    List<PeerId> attempts,
    int failures,
    int peerFaults,
    long chargedMs,
    long allowanceMs,
    long grantedAtMs,
    boolean stopping,
    int slots,
    @Nullable String host,
    @Nullable List<Attempt> ends,
    boolean stopAsked,
    long cpuMs,
    int evictions) {
  private static final int MAX_ENDS_KEPT = 10;

  /** Each but the first holds slots on a worker. */
  public enum State {
    WAITING,
    RUNNING,
    /** Its worker is to end it within its grace period. */
    CANCELLING,
    /** Its result is recorded, but its processes may live on. */
    CANCELLED
  }

  public State state() {
    if (worker == null) {
      return State.WAITING;
    }
    return stopping ? State.CANCELLED : stopAsked ? State.CANCELLING : State.RUNNING;
  }

  /** Whether a worker has the task, and its outcome still counts. */
  public boolean awaitsOutcome() {
    return state() == State.RUNNING || state() == State.CANCELLING;
  }

  public static Claim first(TaskRef task) {
    return new Claim(task, 0, null, List.of(), 0, 0, 0, 0, 0, false, 0, null, null, false, 0, 0);
  }

  public Claim granted(
      long newNumber, PeerId to, @Nullable String toHost, int width, long allowance, long nowMs) {
    List<PeerId> more = new ArrayList<>(attempts);
    more.add(to);
    return new Claim(
        task,
        newNumber,
        to,
        List.copyOf(more),
        failures,
        peerFaults,
        chargedMs,
        allowance,
        nowMs,
        false,
        width,
        toHost,
        ends,
        false,
        cpuMs,
        evictions);
  }

  /** The attempt never started, so it does not count. */
  public Claim givenBack() {
    return waiting(
        List.copyOf(attempts.subList(0, attempts.size() - 1)),
        failures,
        peerFaults,
        chargedMs,
        cpuMs);
  }

  public boolean workerTriedBefore() {
    return attempts.indexOf(worker) < attempts.size() - 1;
  }

  /** The attempt counts, but toward no limit. */
  public Claim blameless() {
    return waiting(attempts, failures, peerFaults, chargedMs, cpuMs);
  }

  public Claim evicted() {
    return new Claim(
        task,
        0,
        null,
        attempts,
        failures,
        peerFaults,
        chargedMs,
        0,
        0,
        false,
        0,
        null,
        ends,
        false,
        cpuMs,
        evictions + 1);
  }

  public Claim peerFault() {
    return waiting(attempts, failures, peerFaults + 1, chargedMs, cpuMs);
  }

  public Claim failed(long chargeMs, long usedCpuMs) {
    return waiting(attempts, failures + 1, peerFaults, chargedMs + chargeMs, cpuMs + usedCpuMs);
  }

  public Claim holding(long allowance, int width) {
    return new Claim(
        task,
        number,
        worker,
        attempts,
        failures,
        peerFaults,
        chargedMs,
        allowance,
        grantedAtMs,
        stopping,
        width,
        host,
        ends,
        stopAsked,
        cpuMs,
        evictions);
  }

  public Claim askedToStop() {
    return withStop(false);
  }

  public Claim stopped() {
    return withStop(true);
  }

  private Claim withStop(boolean recorded) {
    return new Claim(
        task,
        number,
        worker,
        attempts,
        failures,
        peerFaults,
        chargedMs,
        allowanceMs,
        grantedAtMs,
        recorded,
        slots,
        host,
        ends,
        true,
        cpuMs,
        evictions);
  }

  /** {@code end} is null if the attempt never started. */
  public Claim waitingSince(long nowMs, @Nullable Attempt end) {
    List<Attempt> kept = ends;
    if (end != null) {
      kept = new ArrayList<>(requireNonNullElse(ends, List.of()));
      kept.add(end);
      kept = List.copyOf(kept.subList(Math.max(0, kept.size() - MAX_ENDS_KEPT), kept.size()));
    }
    return new Claim(
        task,
        0,
        null,
        attempts,
        failures,
        peerFaults,
        chargedMs,
        0,
        nowMs,
        false,
        0,
        null,
        kept,
        false,
        cpuMs,
        evictions);
  }

  private Claim waiting(List<PeerId> made, int failed, int faults, long charged, long cpu) {
    return new Claim(
        task, 0, null, made, failed, faults, charged, 0, 0, false, 0, null, ends, false, cpu,
        evictions);
  }
}
