package dev.allot.shard.model;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import dev.allot.api.Attempt;
import dev.allot.api.Built;
import dev.allot.api.Since;
import dev.allot.env.Credential;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import dev.allot.task.TaskRef;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.List;
import org.immutables.value.Value;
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
 *
 * RUNNING --has run long, and its worker is removed--> PARKED --timeout, cancel--> WAITING or closed
 *    ^------------adopted by that worker's successor------'
 * </pre>
 *
 * <p>Its {@link #state} is stored as {@code worker}, {@code stopAsked}, {@code stopping} and {@code
 * absence}.
 *
 * @param number names this grant; only an outcome that bears it counts
 * @param worker null while the task waits; while it is parked, the one that was removed
 * @param attempts the peer of each attempt, the present one included
 * @param chargedMs what failed attempts were charged
 * @param allowanceMs its escrow: all that its worker may spend on it
 * @param grantedAtMs when it was granted, or came back to wait
 * @param stopping the task has been recorded as cancelled, but may still hold its slots
 * @param slots those that it takes on its worker; 0 in data format 1, which has no allowance either
 * @param host its worker's, which the view forgets when it removes the worker
 * @param ends how the last few attempts ended; null if none has
 * @param stopAsked the task is cancelled, and its worker is to end it within its grace period. From
 *     level 8 on a parked claim may have it, while its heir is expected.
 * @param cpuMs the CPU time of the attempts that were charged
 * @param evictions the attempts that were killed for what others use
 * @param custody null while the task waits, and before level 7
 * @param absence null unless it is parked
 * @param gang null unless it is with several workers. Then {@code worker} is the first, {@code
 *     host} lists them all, and its slots and allowance are those of all together.
 */
@Value.Builder
@Built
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
    int evictions,
    @Since(7) @Nullable Custody custody,
    @Since(7) @Nullable Absence absence,
    @Since(7) @Nullable List<Berth> gang) {
  private static final int MAX_ENDS_KEPT = 10;

  /**
   * Who may adopt the claim. The view forgets a worker when it removes it.
   *
   * @param era the shard's at the grant, so that no run is adopted across a restore
   * @param adopted an earlier incarnation started it, so it can never be given back
   * @param grantedAtAgeMs the shard's age at the grant, which rests on no date
   */
  @Since(7)
  public record Custody(
      long disk,
      @Nullable NodeId node,
      long era,
      boolean adopted,
      @Nullable Credential credential,
      long grantedAtAgeMs) {}

  /**
   * Since when a parked claim waits for its worker, by the pool's date.
   *
   * @param ranMs from its grant until its worker fell silent
   * @param owedMs what it is presumed to have used, which the shard's root keeps for it
   */
  @Since(7)
  public record Absence(long sinceMs, long ranMs, long owedMs, Heir heir) {}

  /** What was known of a worker's heir when the worker was removed. */
  @Since(7)
  public enum Heir {
    /** Nothing, as it fell silent. */
    UNKNOWN,
    /** A successor has joined, so asking it costs no wait. */
    PRESENT,
    /** It has left in order to be started again. */
    EXPECTED
  }

  /**
   * One member of a gang.
   *
   * @param disk its worker's, by which an heir is known
   * @param goneAtMs when its worker was removed; null unless the gang has since waited for an heir
   */
  @Since(7)
  public record Berth(PeerId worker, String host, int slots, long disk, @Nullable Long goneAtMs) {
    public static Berth on(Member peer, int slots) {
      return new Berth(peer.id(), peer.host(), slots, peer.disk(), null);
    }
  }

  /** Each but the first two holds slots on a worker. */
  public enum State {
    WAITING,
    /**
     * Its worker was removed, and may still have it, frozen. It has no escrow and none of its
     * lane's permits. It keeps its job's, or a later item would run in the middle of it.
     */
    PARKED,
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
    if (absence != null) {
      return State.PARKED;
    }
    return stopping ? State.CANCELLED : stopAsked ? State.CANCELLING : State.RUNNING;
  }

  /** Whether a worker has the task, and its outcome still counts. */
  public boolean awaitsOutcome() {
    return state() == State.RUNNING || state() == State.CANCELLING;
  }

  public boolean holdsSlots() {
    return worker != null && absence == null;
  }

  /** False only if no worker can have started this attempt. */
  public boolean mayHaveStarted() {
    return allowanceMs > 0 || absence != null;
  }

  public boolean wasAdopted() {
    return custody != null && custody.adopted();
  }

  public long owedMs() {
    return absence == null ? 0 : absence.owedMs();
  }

  public static Claim first(TaskRef task) {
    return new Claim(
        task, 0, null, List.of(), 0, 0, 0, 0, 0, false, 0, null, null, false, 0, 0, null, null,
        null);
  }

  public Claim granted(
      long newNumber, PeerId to, @Nullable String toHost, int width, long allowance, long nowMs) {
    List<PeerId> more = new ArrayList<>(attempts);
    more.add(to);
    return released()
        .number(newNumber)
        .worker(to)
        .attempts(List.copyOf(more))
        .allowanceMs(allowance)
        .grantedAtMs(nowMs)
        .slots(width)
        .host(toHost)
        .build();
  }

  public Claim inCustodyOf(Member member, long era, long grantedAtAgeMs) {
    var kept =
        new Custody(member.disk(), member.node(), era, false, member.credential(), grantedAtAgeMs);
    return copy().custody(kept).absence(null).build();
  }

  /** Its first member's heir becomes its worker. */
  public Claim among(List<Berth> members) {
    List<PeerId> peers = new ArrayList<>(attempts);
    peers.set(peers.size() - 1, members.getFirst().worker());
    return copy()
        .worker(peers.getLast())
        .attempts(List.copyOf(peers))
        .host(members.stream().map(Berth::host).collect(joining(",")))
        .gang(List.copyOf(members))
        .build();
  }

  /** Those that have it. */
  public List<PeerId> workers() {
    return gang != null
        ? gang.stream().map(Berth::worker).toList()
        : worker == null ? List.of() : List.of(worker);
  }

  /** A member's part of its allowance. */
  public long allowanceOf(Berth member) {
    return allowanceMs * member.slots() / slots;
  }

  public Claim parked(Absence since) {
    return copy().allowanceMs(0).absence(since).build();
  }

  /** It stays the same attempt, with the same number and start. */
  public Claim adoptedBy(Member heir, long allowance) {
    List<PeerId> peers = new ArrayList<>(attempts);
    peers.set(peers.size() - 1, heir.id());
    Custody last = requireNonNull(custody);
    Custody next =
        new Custody(
            heir.disk(), heir.node(), last.era(), true, heir.credential(), last.grantedAtAgeMs());
    return copy()
        .worker(heir.id())
        .attempts(List.copyOf(peers))
        .allowanceMs(allowance)
        .custody(next)
        .absence(null)
        .build();
  }

  /** The attempt never started, so it does not count. */
  public Claim givenBack() {
    return released().attempts(List.copyOf(attempts.subList(0, attempts.size() - 1))).build();
  }

  public boolean workerTriedBefore() {
    return attempts.indexOf(worker) < attempts.size() - 1;
  }

  /** The attempt counts, but toward no limit. */
  public Claim blameless() {
    return released().build();
  }

  public Claim evicted() {
    return released().evictions(evictions + 1).build();
  }

  public Claim peerFault() {
    return released().peerFaults(peerFaults + 1).build();
  }

  public Claim failed(long chargeMs, long usedCpuMs) {
    return released()
        .failures(failures + 1)
        .chargedMs(chargedMs + chargeMs)
        .cpuMs(cpuMs + usedCpuMs)
        .build();
  }

  public Claim holding(long allowance, int width) {
    return copy().allowanceMs(allowance).slots(width).build();
  }

  public Claim askedToStop() {
    return copy().stopAsked(true).stopping(false).build();
  }

  public Claim stopped() {
    return copy().stopAsked(true).stopping(true).build();
  }

  /** {@code end} is null if the attempt never started. */
  public Claim waitingSince(long nowMs, @Nullable Attempt end) {
    List<Attempt> kept = ends;
    if (end != null) {
      kept = new ArrayList<>(requireNonNullElse(ends, List.of()));
      kept.add(end);
      kept = List.copyOf(kept.subList(Math.max(0, kept.size() - MAX_ENDS_KEPT), kept.size()));
    }
    return released().grantedAtMs(nowMs).ends(kept).build();
  }

  /** With the history of its attempts, and nothing of the last grant. */
  private ClaimBuilder released() {
    return first(task)
        .copy()
        .attempts(attempts)
        .failures(failures)
        .peerFaults(peerFaults)
        .chargedMs(chargedMs)
        .ends(ends)
        .cpuMs(cpuMs)
        .evictions(evictions);
  }

  /** The most slot-time that is believed of this peer. One that joined by token may lie. */
  public long mostUseMs(PeerId reporter, long wallMs) {
    return reporter.joinedByToken()
        ? Math.max(allowanceMs, slots * Math.abs(wallMs - grantedAtMs))
        : Long.MAX_VALUE;
  }

  private ClaimBuilder copy() {
    return new ClaimBuilder().from(this);
  }
}
