package dev.allot.worker;

import dev.allot.task.Offer;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import dev.allot.task.TaskRef;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A worker's dealings with one shard: which claims it has, and the outcomes that the shard has not
 * yet recorded.
 */
final class ShardLink {
  /** It doubles while outcomes stay overdue, or a slow disk would get ever more to write. */
  private static final long RESEND_MS = 1_000;

  private static final long MAX_RESEND_MS = 8_000;
  private static final int MAX_OUTCOMES_RESENT = 1_024;

  final int shard;
  final Map<Long, Execution> executions = new LinkedHashMap<>();

  /** See {@link OwnerMessage.Report#chronic}. */
  final List<TaskRef> chronic = new ArrayList<>(0);

  private final Map<Long, Unrecorded> unrecorded = new LinkedHashMap<>();
  private final Set<Long> abandoned = new HashSet<>();

  /** Claims of an earlier incarnation. Their outcomes are held until the shard has answered. */
  private final Set<Long> orphans = new LinkedHashSet<>();

  private long highestClaim;
  private long term;
  private long resendAfterMs = RESEND_MS;
  private long resentAtMs = Long.MIN_VALUE / 2;
  private List<Outcome> outcomes = new ArrayList<>();
  private List<OwnerMessage.Progress> progress = new ArrayList<>();

  /** The slots that its tasks have freed in this turn. */
  int freed;

  /** The widest of those tasks. */
  @Nullable Tenant freedBy;

  private record Unrecorded(Outcome outcome, long sinceMs) {}

  ShardLink(int shard, long term) {
    this.shard = shard;
    this.term = term;
  }

  boolean knows(long claim) {
    return executions.containsKey(claim)
        || unrecorded.containsKey(claim)
        || abandoned.contains(claim);
  }

  @Nullable Execution runOf(TaskRef task) {
    for (Execution execution : executions.values()) {
      if (execution.started() && execution.assignment.task().equals(task)) {
        return execution;
      }
    }
    return null;
  }

  /** Reports nothing of a run, yet keeps its claim: an unknown one is given back as unstarted. */
  void abandon(long claim) {
    executions.remove(claim);
    abandoned.add(claim);
  }

  /**
   * Whether a claim is later than any heard of. Only such a claim may start, so a repeated or late
   * assignment never runs a task twice, nor one that was given back.
   */
  boolean advanceTo(long claim) {
    boolean later = claim > highestClaim;
    highestClaim = Math.max(highestClaim, claim);
    return later;
  }

  void ended(Outcome outcome, long nowMs) {
    executions.remove(outcome.claim());
    abandoned.remove(outcome.claim());
    unrecorded.put(outcome.claim(), new Unrecorded(outcome, nowMs));
    if (!orphans.contains(outcome.claim())) {
      outcomes.add(outcome);
    }
  }

  void inherit(Execution run) {
    orphans.add(run.assignment.claim());
    executions.put(run.assignment.claim(), run);
  }

  void inherit(Outcome outcome, long nowMs) {
    orphans.add(outcome.claim());
    ended(outcome, nowMs);
  }

  boolean awaitsAdoption(long claim) {
    return orphans.contains(claim);
  }

  /** Lets its outcome go, which the shard drops if it has refused the claim. */
  void answered(long claim) {
    orphans.remove(claim);
    Unrecorded held = unrecorded.get(claim);
    if (held != null) {
      outcomes.add(held.outcome());
    }
  }

  /** Null if there is nothing to ask for. */
  OwnerMessage.@Nullable Adopt adoptionRequest() {
    List<OwnerMessage.Orphan> wanted = new ArrayList<>(0);
    for (long claim : orphans) {
      Execution run = executions.get(claim);
      Unrecorded held = unrecorded.get(claim);
      if (run != null) {
        wanted.add(
            new OwnerMessage.Orphan(
                run.assignment.task(), claim, run.usedMs(), run.run().vacated()));
      } else if (held != null) {
        wanted.add(
            new OwnerMessage.Orphan(
                held.outcome().task(), claim, held.outcome().meteredMs(), true));
      }
    }
    return wanted.isEmpty() ? null : new OwnerMessage.Adopt(shard, wanted);
  }

  List<Outcome> unrecordedOutcomes() {
    return unrecorded.values().stream().map(Unrecorded::outcome).toList();
  }

  void report(OwnerMessage.Progress news) {
    progress.add(news);
  }

  void recorded(long claim) {
    unrecorded.remove(claim);
  }

  boolean allRecorded() {
    return unrecorded.isEmpty();
  }

  boolean idle() {
    return executions.isEmpty() && unrecorded.isEmpty();
  }

  /** Repeats outcomes that are overdue, or all of them if the shard has a new term. */
  void resend(long presentTerm, long nowMs) {
    boolean moved = presentTerm != term;
    term = presentTerm;
    if (moved || !anyOlderThan(nowMs - RESEND_MS)) {
      resendAfterMs = RESEND_MS;
    }
    long overdueMs = nowMs - resendAfterMs;
    if (!moved && resentAtMs > overdueMs) {
      return;
    }
    List<Outcome> again =
        unrecorded.values().stream()
            .takeWhile(entry -> moved || entry.sinceMs() <= overdueMs)
            .map(Unrecorded::outcome)
            .filter(outcome -> !orphans.contains(outcome.claim()))
            .limit(MAX_OUTCOMES_RESENT)
            .toList();
    if (!again.isEmpty()) {
      outcomes.addAll(again);
      resentAtMs = nowMs;
      resendAfterMs = moved ? RESEND_MS : Math.min(MAX_RESEND_MS, 2 * resendAfterMs);
    }
  }

  private boolean anyOlderThan(long ms) {
    return !unrecorded.isEmpty() && unrecorded.values().iterator().next().sinceMs() <= ms;
  }

  OwnerMessage.@Nullable Report takeReport(@Nullable Offer offer) {
    if (outcomes.isEmpty() && progress.isEmpty()) {
      return null;
    }
    OwnerMessage.Report report =
        new OwnerMessage.Report(shard, outcomes, progress, offer, List.copyOf(chronic));
    chronic.clear();
    outcomes = new ArrayList<>();
    progress = new ArrayList<>();
    return report;
  }
}
