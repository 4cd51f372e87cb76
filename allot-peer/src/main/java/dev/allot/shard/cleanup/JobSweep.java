package dev.allot.shard.cleanup;

import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.lane.Lane;
import dev.allot.shard.ShardState;
import dev.allot.shard.job.JobProgress;
import dev.allot.shard.job.JobRef;
import dev.allot.shard.job.JobRows;
import dev.allot.shard.job.Remains;
import dev.allot.shard.store.QueueRow;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the counts of expired jobs. A shard's part of a job may have ended long before the rest,
 * so it first asks the job's other shards, and keeps its counts unless all of them answer.
 */
public final class JobSweep {
  private static final int STEP_BYTES = 128 << 10;
  private static final int STEP_ROWS = 1_000;
  private static final int JOBS_PER_QUESTION = 250;
  private static final int RESTS_PER_SWEEP = 20;

  /** Adds up jobs over all their shards. The answer is null if one of those gave none. */
  public interface Asker {
    void ask(Collection<JobRef> jobs, Consumer<@Nullable Map<JobRef, JobProgress>> onAnswer);
  }

  /** Counts whose results have expired, with the other lanes in which their job may have tasks. */
  private record Candidate(Store.Row row, QueueRow counts, JobRef job, List<JobRef> elsewhere) {}

  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows jobs;
  private Asker asker = (_, onAnswer) -> onAnswer.accept(null);
  private final List<Candidate> candidates = new ArrayList<>();
  private boolean asking;
  private @Nullable Map<JobRef, JobProgress> answer;
  private byte[] from = firstQueue();
  private long sweptToBlock;
  private long beganAgeMs = -1;
  private long nextAgeMs;

  JobSweep(ShardState state, ShardBatch batch, JobRows jobs) {
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
  }

  public void askBy(Asker newAsker) {
    asker = newAsker;
  }

  /** A page of the jobs' counts, which are in order of name and so must all be looked at. */
  void tick(long leastRestMs, long longestRestMs) {
    if (asking) {
      return;
    }
    if (!candidates.isEmpty()) {
      // The next page waits for a batch that these deletions are not in.
      candidates.forEach(this::settle);
      candidates.clear();
      answer = null;
      return;
    }
    if (beganAgeMs < 0) {
      boolean anyMayGo = state.firstBlock > sweptToBlock || jobs.anyOutlastResults;
      if (!anyMayGo || state.ageMs < nextAgeMs) {
        return;
      }
      beganAgeMs = state.ageMs;
      sweptToBlock = state.firstBlock;
      jobs.anyOutlastResults = false;
    }
    if (!readPage()) {
      from = firstQueue();
      long tookMs = state.ageMs - beganAgeMs;
      nextAgeMs = state.ageMs + Math.clamp(RESTS_PER_SWEEP * tookMs, leastRestMs, longestRestMs);
      beganAgeMs = -1;
    }
  }

  /** Returns whether there were any rows left. */
  private boolean readPage() {
    List<Store.Row> rows =
        batch.scan(from, RowKeys.afterQueuesOf(Integer.MAX_VALUE), STEP_ROWS, STEP_BYTES);
    Set<JobRef> question = new LinkedHashSet<>();
    for (Store.Row row : rows) {
      from = Arrays.copyOf(row.key(), row.key().length + 1);
      QueueRow counts = Codec.PLAIN.decode(row.value(), QueueRow.class);
      if (jobs.remainsOf(counts).kept()) {
        jobs.anyOutlastResults |= counts.lastBlock() < state.firstBlock;
      } else if (counts.key().job().isEmpty()) {
        batch.delete(row);
      } else {
        Candidate candidate = candidateOf(row, counts);
        candidates.add(candidate);
        question.add(candidate.job());
        question.addAll(candidate.elsewhere());
        if (question.size() >= JOBS_PER_QUESTION) {
          break;
        }
      }
    }
    if (!question.isEmpty()) {
      asking = true;
      asker.ask(
          question,
          sums -> {
            answer = sums;
            asking = false;
          });
    }
    return !rows.isEmpty();
  }

  private Candidate candidateOf(Store.Row row, QueueRow counts) {
    String job = counts.key().job();
    List<Lane> others = counts.notes().lanes() > 1 ? state.lanes.leavesWithin("") : List.of();
    return new Candidate(
        row,
        counts,
        JobRef.of(state.lanes.get(counts.key().lane()), job),
        others.stream().map(lane -> JobRef.of(lane, job)).toList());
  }

  private void settle(Candidate candidate) {
    if (answer != null
        && remainsOfJob(candidate, answer).compareTo(jobs.remainsOf(candidate.counts())) <= 0
        && !jobs.remainsOf(candidate.counts()).kept()
        && candidate.counts().equals(batch.get(candidate.row().key(), QueueRow.class))) {
      batch.delete(candidate.row());
    } else {
      jobs.anyOutlastResults = true;
    }
  }

  private static Remains remainsOfJob(Candidate candidate, Map<JobRef, JobProgress> sums) {
    return candidate.elsewhere().stream()
        .map(job -> sums.getOrDefault(job, JobProgress.NONE))
        .filter(JobProgress::spansLanes)
        .map(JobProgress::remains)
        .reduce(sums.getOrDefault(candidate.job(), JobProgress.NONE).remains(), Remains::plus);
  }

  private static byte[] firstQueue() {
    return RowKeys.queue(0, "", 0);
  }
}
