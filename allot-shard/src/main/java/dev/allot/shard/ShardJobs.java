package dev.allot.shard;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.Context;
import dev.allot.env.Loop;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.shard.audit.AuditRows;
import dev.allot.shard.claim.Cancellations;
import dev.allot.shard.cleanup.KeptRows;
import dev.allot.shard.job.BeginTimes;
import dev.allot.shard.job.Controls;
import dev.allot.shard.job.Gates;
import dev.allot.shard.job.ItemWaits;
import dev.allot.shard.job.ItemWatches;
import dev.allot.shard.job.JobMail;
import dev.allot.shard.job.JobReports;
import dev.allot.shard.job.Singletons;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.Letter;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.record.ChangeScope;
import dev.allot.shard.record.JobCounts;
import dev.allot.shard.record.JobHome;
import dev.allot.shard.record.JobNotices;
import dev.allot.shard.record.JobRecord;
import dev.allot.shard.record.JobTraces;
import dev.allot.shard.record.RecordRow;
import dev.allot.shard.record.RestoreChecks;
import dev.allot.shard.result.Results;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.Parking;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.Pace;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.shard.upgrade.LaneImport;
import dev.allot.shard.upgrade.OldRows;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Joins a shard's two sides of jobs: it has tasks of some, and is the home of some. */
public final class ShardJobs {
  /**
   * Verdicts wait while this many jobs are being cancelled or are yet to ask for their items, as
   * each holds its queues in memory.
   */
  private static final int MOST_CANCELS = 1_000;

  private static final long NEVER = -1;

  /**
   * A shard that has a journal and no mark is from before data format 5.
   *
   * @param era the last one in which it has asked again for all that a forced recovery may lose
   * @param toImport the lanes whose older jobs are still to get their records here
   */
  private record Mark(long era, List<Integer> toImport) {}

  public final JobMail mail;

  public final JobHome home;
  public final JobCounts counts;
  public final OldRows oldRows;
  final KeptRows kept;
  public final Controls controls;
  public final AuditRows auditRows;
  public final RestoreChecks restoreChecks;
  public final JobTraces traces;
  final BeginTimes beginTimes;
  final JobReports reports;
  final Gates gates;
  final Singletons singletons;
  final ItemWaits items;
  private final ItemWatches watches;

  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows rows;
  private final Cancellations cancellations;
  private final RandomGenerator random;
  private final Loop loop;
  private final Store ownStore;
  private final Map<Integer, LaneImport> imports = new TreeMap<>();
  Consumer<JobRef> onItemsFell = _ -> {};
  private Mark mark;
  private @Nullable Recovery recovery;

  /**
   * After a restart, which may have left level 5, the next queue that may lack an early question.
   */
  private @Nullable Long unaskedFrom;

  ShardJobs(
      ShardState state,
      ShardBatch batch,
      JobRows rows,
      Parking parking,
      Results results,
      Cancellations cancellations,
      AuditRows auditRows,
      long term,
      int shardCount,
      Runnable flush,
      Pace pace,
      Context context) {
    this.state = state;
    this.batch = batch;
    this.rows = rows;
    this.cancellations = cancellations;

    random = context.random();
    loop = context.loop();
    ownStore = context.store();
    mail = new JobMail(term, () -> state.level, batch, context.loop());
    home =
        new JobHome(
            state,
            batch,
            mail,
            new JobNotices(state, batch, flush, context),
            shardCount,
            flush,
            pace,
            context.loop());
    this.auditRows = auditRows;

    counts = new JobCounts(state, batch, rows, home.records, results, context.loop());
    oldRows = new OldRows(state, batch, rows, flush, home::retentionMs);
    kept = new KeptRows(state, batch, rows, mail, flush, home::retentionMs);
    reports = new JobReports(state, batch, rows, mail);
    items = new ItemWaits(state, batch, parking, mail, cancellations);
    watches = new ItemWatches(state, batch, parking, rows, results, mail);
    singletons = new Singletons(state, parking, mail, loop);
    gates = new Gates(state, parking, mail, cancellations, items, singletons);
    controls = new Controls(state, batch, parking, mail);
    restoreChecks = new RestoreChecks(state, batch, home, rows, controls, random);
    traces = restoreChecks.traces;
    beginTimes = new BeginTimes(state, batch, parking, context.loop());
    results.onFinish(
        (queue, task) -> {
          reports.finished(queue, task);
          gates.finished(queue);
          watches.finished(queue, task);
        });
    state.onStopped(
        queue -> {
          reports.stopped(queue);
          singletons.leaveIfOver(queue);
        });
    state.onGranted(reports::granted);
    parking.onLoaded(gates::checkAgainIfDue);
    state.onForgottenCancel(cancellations::repeat);
    Mark stored = batch.get(RowKeys.jobsMark(), Mark.class);
    mark = stored != null ? stored : firstMark();
    if (stored == null) {
      batch.insert(RowKeys.jobsMark(), mark);
    }
    if (state.restarted) {
      unaskedFrom = 0L;
      home.records.skipIds(random);
    }
  }

  private Mark firstMark() {
    long era = LaneTree.eraOf(state.lanes.version());
    if (era > 0) {
      home.records.drawIds(random);
    }
    List<Integer> lanes =
        state.lanes.leavesWithin("").stream()
            .filter(lane -> lane.firstShards().contains(state.shard))
            .map(Lane::id)
            .toList();
    return state.isNew ? new Mark(era, List.of()) : new Mark(NEVER, lanes);
  }

  public List<Integer> lanesToImport() {
    return mark.toImport();
  }

  public void startImport(LaneTree lanes, int lane, LaneImport.Source source) {
    var work = new LaneImport(home, lanes, lanes.get(lane), source, () -> imported(lane));
    imports.put(lane, work);
    work.start();
  }

  /** A full disk's reserve is for cancels, and can spare only a lane's first page. */
  public boolean hasRoomToImport(boolean firstPage) {
    Room least = firstPage ? Room.RESERVE : Room.SCARCE;
    // So soon after a start, the view may not show yet that a disk is full.
    return batch.room().atLeast(least) && ownStore.room().atLeast(least);
  }

  private void imported(int lane) {
    imports.remove(lane);
    setMark(mark.era(), mark.toImport().stream().filter(each -> each != lane).toList());
  }

  private void setMark(long era, List<Integer> toImport) {
    mark = new Mark(era, toImport);
    batch.put(RowKeys.jobsMark(), mark);
  }

  /** Whether it could handle this now. Until a lane is imported, its records may be missing. */
  public boolean canTake(Letter letter) {
    return batch.room().atLeast(Room.SCARCE)
        && switch (letter) {
          case Letter.Report report -> mayJudge(report.job().lane());
          case Letter.Follow follow -> mayJudge(follow.on().lane());
          case Letter.MayExpire question -> mayJudge(question.sibling().lane());
          case Letter.Notify notify -> restoreChecks.allowsVerdicts(notify.job().lane());
          case Letter.Verdict _ ->
              cancellations.jobsUnderWay() + items.queuesToAsk() < MOST_CANCELS;
          default -> true;
        };
  }

  /** Whether that job of the lane, or with null any, has the record here that it is due. */
  public boolean hasRecordOf(int lane, @Nullable String job) {
    LaneImport work = imports.get(lane);
    return restoreChecks.allowsReads(lane)
        && (!mark.toImport().contains(lane)
            || (job != null && work != null && (!isHomeOf(lane, job) || work.isDoneWith(job))));
  }

  public boolean hasAllRecords() {
    return (restoreChecks.done() && mark.toImport().isEmpty())
        || state.lanes.leavesWithin("").stream().allMatch(lane -> hasRecordOf(lane.id(), null));
  }

  private boolean isHomeOf(int lane, String name) {
    JobRef job = JobRef.named(state.lanes.get(lane), name);
    return job.livesIn(state.lanes) && job.homeIn(state.lanes) == state.shard;
  }

  /** Whether the lane's records may say that a job has ended. */
  private boolean mayJudge(int lane) {
    return hasRecordOf(lane, null) && restoreChecks.allowsVerdicts(lane);
  }

  /**
   * By id, the versions of the controls of the jobs of this name that a cancel would change here.
   * It leaves out what is being cancelled already.
   */
  public Map<Long, Long> cancellable(JobRef name) {
    Multiset<Long> stopping = HashMultiset.create();
    state.claims.values().stream()
        .filter(claim -> claim.state() == Claim.State.CANCELLING)
        .forEach(claim -> stopping.add(claim.task().queue()));
    Map<Long, Long> versions = new TreeMap<>();
    for (QueueRow queue : rows.of(List.of(name.lane()), name.job()).nextPage()) {
      long spared = queue.cancelling() ? queue.running() : queue.unfinished();
      if (spared > Math.min(queue.running(), stopping.count(queue.id()))) {
        versions.computeIfAbsent(
            queue.key().jobId(), id -> JobRows.control(batch, name.withId(id)).version());
      }
    }
    JobRecord record = home.records.named(name);
    if (record != null && record.awaitsTasks()) {
      versions.merge(record.ref.id(), record.control().version(), Math::max);
    }
    return versions;
  }

  /** Whether a change has come late, and would touch what was sent since. */
  public boolean hasOutgrown(@Nullable ChangeScope scope) {
    if (scope == null) {
      return false;
    }
    JobRecord record = home.records.named(scope.job());
    return !scope.covers(
        record != null ? record.contents() : rows.tallyOf(scope.job()).tasks(), loop.wallMs());
  }

  /** The opening of a new job may not have been committed, and have gone with the last owner. */
  boolean hasLostOpening(JobRef job) {
    if (!job.livesIn(state.lanes) || job.homeIn(state.lanes) != state.shard) {
      return false;
    }
    RecordRow record = home.records.rowNamed(job);
    return record == null || !record.ref().equals(job);
  }

  public long ageMs() {
    return state.ageMs;
  }

  /** For a rehearsal: the rows that most work on these jobs reads. */
  public void readRowsOf(Collection<JobRef> jobs) {
    List<byte[]> keys = new ArrayList<>();
    List<JobRef> own = new ArrayList<>();
    for (JobRef job : jobs) {
      if (job.livesIn(state.lanes)) {
        if (job.id() > 0) {
          keys.add(RowKeys.shelf(job.lane(), job.job(), job.id()));
          keys.add(RowKeys.control(job));
        }
        if (job.homeIn(state.lanes) == state.shard) {
          own.add(job);
        }
      }
    }
    batch.cold.forEach(
        List.<Runnable>of(
            () -> batch.cold.forEach(keys, batch::read),
            () -> batch.cold.forEach(own, home.records::readRowsOf)),
        Runnable::run);
  }

  public int countQueuesOf(JobRef job) {
    return rows.countQueuesOf(job.lane(), job.job());
  }

  public List<JobTally> talliesOf(List<JobRef> jobs) {
    return jobs.stream().map(rows::tallyOf).toList();
  }

  public int laneOf(Letter letter) {
    TaskQueue asker =
        letter instanceof Letter.ItemsEnded ended ? state.queues.get(ended.queue()) : null;
    return asker != null ? asker.key().lane() : Letter.laneOf(letter);
  }

  /** Answers false if it has only taken a step toward handling the letter. */
  public boolean receiveOrPrepare(int from, Letter letter) {
    if (letter instanceof Letter.Report report
        && !report.found().isEmpty()
        && !home.registry.prepare(report.job())) {
      return false;
    }
    receive(from, letter);
    return true;
  }

  private void receive(int from, Letter letter) {
    switch (letter) {
      case Letter.Report report -> home.receive(from, report);
      case Letter.JoinLine join -> home.lines.receive(from, join);
      case Letter.Placed placed -> singletons.receive(placed);
      case Letter.RollCall call -> singletons.receive(call);
      case Letter.AllJoined answer -> home.lines.receive(from, answer);
      case Letter.LeaveLine leave -> home.lines.receive(from, leave);
      case Letter.NextInLine next -> home.lines.receive(next);
      case Letter.Follow follow -> home.followers.receive(from, follow);
      case Letter.Unfollow unfollow -> home.followers.receive(from, unfollow);
      case Letter.Notify notify -> home.receive(notify);
      case Letter.MayExpire question -> home.receive(from, question);
      case Letter.SiblingExpired answer -> home.receive(answer);
      case Letter.TaskCancelled news -> auditRows.addCopy(news.entry());
      case Letter.SiblingLeft news -> home.receive(news);
      case Letter.FindTasks question -> reports.receive(question);
      case Letter.Forget forget -> {
        rows.forget(forget.job());
        controls.forget(forget.job());
      }
      case Letter.MayDrop question -> {
        if (mayJudge(question.job().lane())) {
          home.receive(from, question);
        }
      }
      case Letter.News news -> home.receive(news);
      case Letter.Drop answer -> kept.receive(answer);
      case Letter.Control(JobRef job, JobControl control) -> controls.apply(job, control);
      case Letter.ItemsFell news -> onItemsFell.accept(news.job().name());
      case Letter.Unpark unpark -> controls.receive(unpark);
      case Letter.Verdict verdict -> gates.receive(verdict);
      case Letter.AskItems asked -> watches.receive(asked);
      case Letter.TellWatchers page -> watches.receive(page);
      case Letter.ItemsEnded ended -> items.receive(ended);
      case Letter.Census census -> reports.receive(census);
      case Letter.CensusReturn answer -> home.receive(from, answer);
    }
  }

  void opened(TaskQueue queue) {
    controls.opened(queue);
    beginTimes.opened(queue);
  }

  /** Runs once all that the shard now knows is committed, and it is still the owner. */
  public void afterCommit(Runnable answer) {
    batch.afterCommit(answer);
  }

  void viewChanged(View view) {
    restoreChecks.follow(view, state.isNew ? NEVER : mark.era());
    if (state.era() > mark.era() && (recovery == null || recovery.era < state.era())) {
      recovery = new Recovery();
      if (state.era() > 0) {
        home.records.skipIds(random);
        List.copyOf(state.queues.values()).forEach(gates::checkAgainIfDue);
        recover();
      }
    }
    resetIds();
  }

  /** Only once every job has its record again, and the era has made its leaps. */
  private void resetIds() {
    if (state.firstJobId != null
        && restoreChecks.done()
        && mark.era() >= state.era()
        && mark.toImport().isEmpty()
        && batch.writable()) {
      home.records.resetIds(state.firstJobId);
    }
  }

  void tick(long retentionMs) {
    beginTimes.tick();
    if (unaskedFrom != null && batch.room().atLeast(Room.SCARCE)) {
      unaskedFrom = gates.askEarlyFrom(unaskedFrom);
    }
    items.askSome();
    home.tick(retentionMs);
    recover();
    resetIds();
  }

  private void recover() {
    if (recovery != null && recovery.step()) {
      setMark(recovery.era, mark.toImport());
      recovery = null;
    }
  }

  void seal() {
    restoreChecks.seal();
    reports.seal();
    watches.seal();
    mail.seal();
  }

  /** A home may have lost its followers, so every queue follows its jobs again. */
  private final class Recovery {
    final long era = state.era();
    private long nextQueue;

    /** Answers whether it has ended. */
    boolean step() {
      Long next = gates.followAgain(nextQueue);
      if (next != null) {
        nextQueue = next;
      }
      return next == null;
    }
  }
}
