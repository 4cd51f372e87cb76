package dev.allot.shard.record;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import dev.allot.api.Job;
import dev.allot.codec.Codec;
import dev.allot.env.Loop;
import dev.allot.env.Store;
import dev.allot.shard.job.JobMail;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.Pace;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard as the home of jobs. It takes their letters, and deletes their records in the end. */
public final class JobHome {
  private static final int RECORDS_PER_STEP = 100;
  private static final int SWEEPS_PER_RETENTION = 8;

  /** Each letter rewrites a record that lists them all, so the bytes grow by the cube. */
  private static final int MOST_SIBLINGS_TOLD = 16;

  public final RecordStore records;
  public final Registry registry;
  public final WaitGraph waits;
  public final Successors successors;
  public final Followers followers;
  public final SingletonLines lines;

  private final ShardState state;
  private final ShardBatch batch;
  private final JobMail mail;
  private final GapChecks checks;
  private final Pace.Sweep paced;

  private long retentionMs = Long.MAX_VALUE;
  private long sweptAtAgeMs;
  private byte @Nullable [] sweepFrom;

  public JobHome(
      ShardState state,
      ShardBatch batch,
      JobMail mail,
      JobNotices notices,
      int shardCount,
      Runnable flush,
      Pace pace,
      Loop loop) {
    paced = pace.sweep();
    this.state = state;
    this.batch = batch;
    this.mail = mail;
    records = new RecordStore(state, batch, mail, notices, shardCount, flush, loop);
    waits = new WaitGraph(batch, records);
    checks = new GapChecks(state, batch, records, mail, loop);
    registry = new Registry(state, batch, records, waits, checks);
    successors = new Successors(batch, records);
    followers = new Followers(state, batch, records, successors, mail);
    lines = new SingletonLines(state, batch, records, mail, shardCount);
    sweptAtAgeMs = state.ageMs;
  }

  public void receive(int shard, Letter.Report report) {
    JobRecord record = registry.receive(shard, report);
    // A report may be older than the census, so it only prompts the question again.
    if (record != null
        && record.census != null
        && record.census.awaited().contains(shard)
        && report.tally().unfinished() == 0) {
      mail.post(shard, new Letter.Census(record.ref, record.census.endings()));
    }
    if (record == null && report.tally().expired()) {
      mail.post(shard, new Letter.Forget(report.job()));
    } else if (record != null) {
      expireIfDue(record);
    }
  }

  public void receive(int shard, Letter.MayExpire question) {
    JobRecord sibling = records.named(question.sibling());
    if (sibling == null || hasExpired(sibling)) {
      if (sibling != null && siblingsInTheWay(sibling).isEmpty()) {
        // It must not outlast a lane that has failed, even for a moment.
        expireIfDue(sibling);
      }
      mail.post(shard, new Letter.SiblingExpired(question.job(), question.sibling()));
    }
  }

  /** A job's followers take the files of its reruns too. */
  public void receive(int shard, Letter.MayDrop question) {
    JobRecord record = records.find(question.job());
    while (record != null && record.followers == 0 && isRerunOfAJobThatStays(record)) {
      record = records.find(requireNonNull(record.origin));
    }
    // A follower seals its job before it is accepted, and may be slow to say that it follows.
    boolean unfollowed = record != null && record.followers == 0 && !record.sealed;
    if (unfollowed && question.era() == state.era()) {
      mail.post(shard, new Letter.Drop(question));
    }
  }

  public void receive(Letter.News news) {
    JobRecord record = records.find(news.job());
    if (record != null) {
      records.notices.hear(record, news.failure());
      records.save(record);
    }
  }

  public void receive(Letter.SiblingExpired answer) {
    JobRecord record = records.find(answer.job());
    if (record != null && record.siblings.expired.add(answer.sibling())) {
      records.save(record);
      if (hasExpired(record) && siblingsInTheWay(record).isEmpty()) {
        expireIfDue(record);
      }
    }
  }

  public void receive(Letter.SiblingLeft news) {
    JobRecord record = records.named(news.job());
    if (record != null && record.siblings.jointSum(news.expired()) == news.jointSum()) {
      record.siblings.endJointRequests(news.expired());
      records.save(record);
    }
  }

  public void receive(int shard, Letter.CensusReturn answer) {
    JobRecord record = records.find(answer.of().job());
    if (record != null) {
      record.count(shard, answer.tally());
      if (record.census != null && answer.tally().unfinished() == 0) {
        record.census = record.census.answeredBy(shard, answer.of().endings());
      }
      if (record.recount != null) {
        record.recount = record.recount.answeredBy(shard, answer.of().endings());
      }
      records.save(record);
    }
  }

  public void receive(Letter.Notify notify) {
    followers.receive(notify);
    if (records.find(notify.job()) == null
        && !(waits.deleteSome(notify.job())
            && successors.deleteSome(notify.job())
            && records.deleteSomeClosedParts(notify.job()))) {
      mail.post(state.shard, notify);
    }
  }

  /**
   * Sets a job's control if it is still at that version, so a late copy of the call changes
   * nothing. Answers with the one that it then has, or null if the job is gone.
   */
  public @Nullable JobControl setControl(JobRef job, long expected, JobControl next) {
    JobRecord record = job.livesIn(state.lanes) ? records.find(job) : null;
    if (record != null && record.control.version() == expected) {
      record.control = next;
      // The upgrade may have finished between the steps of a cancel.
      record.cancelled |= next.closed() != null;
      record.sealed |= next.closed() != null;
      record.noneSentHeld |= next.releasedIn() == next.version();
      records.save(record);
      spreadControl(record);
    }
    return record == null ? null : record.control;
  }

  void spreadControl(JobRecord record) {
    if (record.control.version() > 0) {
      shardsOf(record.ref)
          .forEach(shard -> mail.post(shard, new Letter.Control(record.ref, record.control)));
    }
  }

  /** All to which a request that has been opened here can send tasks without asking again. */
  public List<Integer> shardsOf(JobRef job) {
    return job.livesIn(state.lanes) ? state.lanes.get(job.lane()).shards() : List.of();
  }

  public long retentionMs() {
    return retentionMs;
  }

  /** Most records go when their last shard reports. The sweep is for those that have none. */
  public void tick(long poolsRetentionMs) {
    retentionMs = poolsRetentionMs;
    checks.tick();
    lines.tick();
    records.notices.tick();
    records.index.enterOlder();
    // It goes by the shard's age, so that new owners neither repeat it nor put it off.
    long everyMs = Math.max(1, retentionMs / SWEEPS_PER_RETENTION);
    if (sweepFrom != null || state.ageMs / everyMs > sweptAtAgeMs / everyMs) {
      paced.stepUnlessResting(this::sweepOn);
    }
  }

  private void sweepOn() {
    if (!batch.cold.inMemory(
        () -> batch.cold.forEach(page(sweepFrom), row -> batch.read(row.key())))) {
      return;
    }
    sweptAtAgeMs = state.ageMs;
    sweepFrom =
        visit(
            sweepFrom,
            record -> {
              if (record.ref.livesIn(state.lanes)) {
                if (record.followers > 0 && record.over() && resultsAreGone(record)) {
                  // A letter that came late may have left the row of a taker that has ended.
                  mail.post(state.shard, new Letter.Notify(record.ref, 0, 0));
                }
                expireIfDue(record);
              } else {
                records.delete(record);
              }
            });
  }

  private byte @Nullable [] visit(byte @Nullable [] from, Consumer<JobRecord> action) {
    List<Store.Row> rows = page(from);
    for (Store.Row row : rows) {
      // An earlier one may have changed it, as its rerun.
      JobRecord record = records.find(Codec.PLAIN.decode(row.value(), RecordRow.class).ref());
      if (record != null) {
        action.accept(record);
      }
    }
    return rows.size() < RECORDS_PER_STEP ? null : RowKeys.justAfter(rows.getLast().key());
  }

  private List<Store.Row> page(byte @Nullable [] from) {
    return records.scan(
        requireNonNullElse(from, RowKeys.jobRecord(0, "")),
        RowKeys.jobRecord(Integer.MAX_VALUE, ""),
        RECORDS_PER_STEP);
  }

  /** Its reruns may have stayed only for its sake. */
  private void expireIfDue(JobRecord first) {
    for (JobRecord record = first; record != null && expireOne(record); ) {
      record = record.mend == null ? null : records.find(record.mend.rerun());
    }
  }

  private boolean expireOne(JobRecord record) {
    if (!hasExpired(record)) {
      return false;
    }
    List<JobRef> siblings = siblingsInTheWay(record);
    siblings.forEach(
        sibling ->
            mail.post(sibling.homeIn(state.lanes), new Letter.MayExpire(record.ref, sibling)));
    if (siblings.isEmpty()) {
      records.delete(record);
      takeLeaveOfSiblings(record);
    }
    return siblings.isEmpty();
  }

  private void takeLeaveOfSiblings(JobRecord record) {
    if (record.siblings.all.size() <= MOST_SIBLINGS_TOLD) {
      for (JobRef sibling : record.siblings.all) {
        if (sibling.livesIn(state.lanes) && record.siblings.jointSum(sibling) != 0) {
          mail.post(
              sibling.homeIn(state.lanes),
              new Letter.SiblingLeft(
                  sibling, record.ref.name(), record.siblings.jointSum(sibling)));
        }
      }
    }
  }

  /** A job that has not succeeded must hold back whatever comes to follow its siblings. */
  private List<JobRef> siblingsInTheWay(JobRecord record) {
    return record.state() == Job.State.SUCCEEDED
        ? List.of()
        : Sets.difference(record.siblings.all, record.siblings.expired).stream()
            .filter(sibling -> sibling.livesIn(state.lanes))
            .toList();
  }

  private static boolean resultsAreGone(JobRecord record) {
    return record.tallies.values().stream().allMatch(tally -> tally.expired() || tally.damaged());
  }

  /** A job that lacks tasks stays for as long as anything waits for it. */
  private boolean hasExpired(JobRecord record) {
    boolean resting = state.ageMs - record.sentAtAgeMs >= retentionMs;

    boolean settled = record.whole() && record.total().tasks() > 0 && !record.total().damaged();
    return resultsAreGone(record)
        && (settled || resting)
        && record.followers == 0
        && (!records.lostWritesOf(record) || record.over())
        && !RecordImport.awaitsFollowers(record, state.ageMs)
        && (record.mend == null || record.mend.over())
        && !isRerunOfAJobThatStays(record);
  }

  /** A job's state and files depend on its whole line of reruns. */
  private boolean isRerunOfAJobThatStays(JobRecord rerun) {
    JobRecord origin = rerun.origin == null ? null : records.find(rerun.origin);
    return origin != null && rerun.ref.equals(origin.ownRerun());
  }
}
