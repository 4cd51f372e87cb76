package dev.allot.shard.record;

import dev.allot.api.Job;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.state.ShardState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings one record into line with what other shards have of its job.
 *
 * <p>A job that has the tasks that its record counted goes on from the state of those tasks. With
 * fewer or more, any part of a request may be lost, so it is marked as damaged. So is one that has
 * lost its record, or whose part in another lane is missing or has had other requests.
 *
 * @param restored the shards that came from a backup. Any other may have been forced.
 * @param absent the shards that cannot be asked
 * @param intact whether this home has lost nothing since its last check
 */
record RecordRepair(
    ShardState state,
    JobHome home,
    List<Integer> restored,
    Set<Integer> absent,
    long retentionMs,
    boolean intact) {

  /** Call it for a job of which that shard has tasks or results. */
  void adopt(JobRef job, int shard) {
    JobRecord record = home.records.named(job);
    if (!job.livesIn(state.lanes) || (record != null && record.ref.equals(job))) {
      return;
    }
    if (intact && record != null && record.ref.id() > job.id()) {
      // It had expired, or its name would not have been free.
      return;
    }
    // Ids rise, and the later job keeps the name.
    if (record == null || record.ref.id() < job.id()) {
      record = home.records.recreate(job);
    }
    record.count(shard, JobTally.NONE.asDamaged());
    home.records.save(record);
  }

  void correct(JobRecord record, Map<Integer, JobTrace> found, Map<JobRef, JobRecord> siblings) {
    boolean halved =
        (record.total().tasks() > 0
                || found.values().stream().anyMatch(trace -> trace.tally().tasks() > 0))
            && siblingsToCompare(record)
                .anyMatch(name -> disagree(record, name, siblings.get(name)));
    boolean torn = halved || hasGrown(record, found);
    boolean hadSucceeded = record.state() == Job.State.SUCCEEDED;
    boolean otherFailures = false;
    for (Map.Entry<Integer, JobTrace> entry : found.entrySet()) {
      JobTrace trace = entry.getValue();
      JobTally tally = trace.tally();
      JobTally known = record.tallies.getOrDefault(entry.getKey(), JobTally.NONE);
      if (torn || known.damaged() || tally.tasks() < known.tasks()) {
        record.count(entry.getKey(), tally.asDamaged());
      } else {
        // Tasks whose results were forgotten run again, so these counts may fall.
        record.tallies.remove(entry.getKey());
        record.count(entry.getKey(), tally);
      }
      otherFailures |= tally.unsuccessful() < known.unsuccessful() || trace.failedInEra();
      if (trace.control().version() > record.control.version()) {
        record.control = trace.control();
        record.noneSentHeld = false;
      }
    }
    // A rerun stands for particular tasks, though the record has only their number.
    if (record.mend != null
        && (otherFailures
            || record.total().unsuccessful() + record.total().skipped() < record.mend.tasks())) {
      JobRecord rerun = home.records.find(record.mend.rerun());
      if (rerun != null) {
        rerun.doubtful = Math.max(rerun.total().tasks(), record.mend.tasks());
        home.records.save(rerun);
      }
      record.mend = null;
    }
    record.successUndone |= hadSucceeded && !record.state().ended();
    // Letters may be lost too.
    record.census = null;
    if (record.recounting()) {
      home.records.recount(record);
    }
    home.records.save(record);
    home.spreadControl(record);
  }

  /** Whether shards have tasks of a request that the record has forgotten. */
  private boolean hasGrown(JobRecord record, Map<Integer, JobTrace> found) {
    long more =
        found.entrySet().stream()
            .mapToLong(each -> each.getValue().tally().tasks() - record.tasksOn(each.getKey()))
            .sum();
    long inGaps = record.gaps.values().stream().mapToLong(RecordRow.Gap::tasks).sum();
    if (restored.contains(state.shard)) {
      // A gap explains more tasks only if no tally has counted any, as those may have been its own.
      return more > (record.total().tasks() > 0 ? 0 : inGaps);
    }
    // This home may have lost nothing, and have requests under way.
    return more > inGaps + record.unlisted && !record.recounting();
  }

  Stream<JobRef> siblingsToCompare(JobRecord record) {
    return record.siblings.all.stream()
        .filter(job -> job.livesIn(state.lanes) && !record.siblings.expired.contains(job))
        .filter(job -> !absent.contains(job.homeIn(state.lanes)))
        .map(JobRef::name);
  }

  private boolean disagree(JobRecord record, JobRef name, @Nullable JobRecord sibling) {
    boolean anyRestored =
        restored.contains(state.shard) || restored.contains(name.homeIn(state.lanes));
    JobRef own = record.ref.name();
    if (sibling != null && sibling.siblings.all.contains(own)) {
      return sibling.siblings.jointSum(own) != record.siblings.jointSum(name)
          && (anyRestored || !(isBeingSent(record) || isBeingSent(sibling)));
    }
    boolean yetToOpen = !anyRestored && isBeingSent(record) && record.newSiblings().contains(name);
    boolean mayHaveExpired = state.ageMs - record.sentAtAgeMs >= retentionMs;
    return !yetToOpen && !mayHaveExpired && !record.siblings.jointRequestsHaveEnded(name);
  }

  private static boolean isBeingSent(JobRecord record) {
    return record.gaps.values().stream().anyMatch(gap -> !gap.stage().settled());
  }
}
