package dev.allot.shard.record;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import dev.allot.env.Countdown;
import dev.allot.lane.Lane;
import dev.allot.shard.model.JobRange;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.view.PoolConfig;
import dev.allot.view.ShardRestore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a home's records into line with shards that were saved at other moments. Until a lane's
 * have been checked, nobody reads them and they give no verdict.
 *
 * <p>A job that has the tasks that its record counted goes on from the state of those tasks. A job
 * with fewer or more was being sent meanwhile, and the backup may have any part of that, so it is
 * marked as damaged. So is one whose part in another lane is missing, or has had other requests.
 */
public final class RestoreChecks {
  private static final int RECORDS_PER_STEP = 100;

  /** Asks a shard, until it answers or this shard closes. */
  public interface Source {
    void tallies(int shard, List<JobRef> jobs, Consumer<List<JobTally>> then);

    void records(int shard, List<JobRef> names, Consumer<List<RecordRow>> then);
  }

  /** The lanes that are still to be checked, since these shards were restored up to that era. */
  private record Mark(long era, List<Integer> shards, List<Integer> lanes) {}

  private final ShardState state;
  private final ShardBatch batch;
  private final RecordStore records;
  private final RandomGenerator random;
  private Mark mark;
  private long retentionMs;
  private @Nullable Source source;

  public RestoreChecks(
      ShardState state, ShardBatch batch, RecordStore records, RandomGenerator random) {
    this.state = state;
    this.batch = batch;
    this.records = records;
    this.random = random;
    mark =
        requireNonNullElse(
            batch.get(RowKeys.restoreChecks(), Mark.class), new Mark(0, List.of(), List.of()));
  }

  public boolean awaited(int lane) {
    return mark.lanes().contains(lane);
  }

  public boolean anyAwaited() {
    return !mark.lanes().isEmpty();
  }

  public void askBy(Source shards) {
    source = shards;
    start();
  }

  public void follow(PoolConfig poolConfig) {
    retentionMs = poolConfig.retentionMs();
    List<ShardRestore> news =
        poolConfig.restores().stream().filter(each -> each.era() > mark.era()).toList();
    if (news.isEmpty()) {
      return;
    }
    Set<Integer> shards = new TreeSet<>(anyAwaited() ? mark.shards() : List.of());
    news.forEach(restore -> shards.add(restore.shard()));
    if (shards.contains(state.shard)) {
      records.leapIds(random);
    }
    setMark(
        new Mark(
            news.stream().mapToLong(ShardRestore::era).max().orElseThrow(),
            List.copyOf(shards),
            state.lanes.leavesWithin("").stream()
                .filter(lane -> lane.firstShards().contains(state.shard))
                .map(Lane::id)
                .toList()));
    start();
  }

  private void start() {
    if (source != null) {
      long era = mark.era();
      mark.lanes().forEach(lane -> batch.afterCommit(() -> check(era, lane, null)));
    }
  }

  private void check(long era, int lane, @Nullable String after) {
    if (era != mark.era()) {
      return;
    }
    List<RecordRow> page = records.page(lane, JobRange.ALL, after, RECORDS_PER_STEP);
    List<JobRef> jobs = page.stream().map(RecordRow::ref).toList();
    if (jobs.isEmpty() || !state.lanes.has(lane)) {
      setMark(
          new Mark(
              era, mark.shards(), mark.lanes().stream().filter(each -> each != lane).toList()));
      return;
    }
    List<Integer> shards =
        state.lanes.get(lane).shards().stream()
            .filter(shard -> homeRestored() || mark.shards().contains(shard))
            .toList();
    Map<Integer, List<JobTally>> found = new TreeMap<>();
    Map<Integer, List<JobRef>> siblingsByHome =
        page.stream()
            .flatMap(row -> siblingsToCompare(new JobRecord(row)))
            .distinct()
            .collect(
                Collectors.groupingBy(
                    sibling -> sibling.homeIn(state.lanes), TreeMap::new, Collectors.toList()));
    Map<JobRef, JobRecord> siblings = new HashMap<>();
    Countdown answers =
        new Countdown(
            shards.size() + siblingsByHome.size(),
            () -> {
              for (int i = 0; i < jobs.size() && era == mark.era(); i++) {
                int place = i;
                correct(
                    jobs.get(i),
                    Maps.transformValues(found, tallies -> tallies.get(place)),
                    siblings);
              }
              batch.afterCommit(() -> check(era, lane, jobs.getLast().job()));
            });
    siblingsByHome.forEach(
        (home, names) ->
            requireNonNull(source)
                .records(
                    home,
                    names,
                    rows -> {
                      rows.forEach(row -> siblings.put(row.ref().name(), new JobRecord(row)));
                      answers.done();
                    }));
    for (int shard : shards) {
      requireNonNull(source)
          .tallies(
              shard,
              jobs,
              tallies -> {
                found.put(shard, tallies);
                answers.done();
              });
    }
  }

  private Stream<JobRef> siblingsToCompare(JobRecord record) {
    return record.siblings.stream()
        .filter(job -> job.livesIn(state.lanes) && !record.expiredSiblings.contains(job))
        .filter(job -> homeRestored() || mark.shards().contains(job.homeIn(state.lanes)))
        .map(JobRef::name);
  }

  private boolean disagree(JobRecord record, @Nullable JobRecord sibling) {
    JobRef name = record.ref.name();
    if (sibling != null && sibling.siblings.contains(name)) {
      return sibling.jointSum(name) != record.jointSum(sibling.ref.name());
    }
    // The sibling of an old job may just have expired.
    return state.ageMs - record.sentAtAgeMs < retentionMs / 2;
  }

  private void correct(JobRef job, Map<Integer, JobTally> found, Map<JobRef, JobRecord> siblings) {
    JobRecord record = job.livesIn(state.lanes) ? records.find(job) : null;
    if (record == null) {
      return;
    }
    // A gap explains more tasks only if no tally has counted any, as those may have been its own.
    long uncounted =
        record.total().tasks() > 0
            ? 0
            : record.gaps.values().stream().mapToLong(RecordRow.Gap::tasks).sum();
    boolean grown =
        homeRestored()
            && found.values().stream().mapToLong(JobTally::tasks).sum()
                > record.total().tasks() + uncounted;
    boolean halved =
        (record.total().tasks() > 0 || found.values().stream().anyMatch(tally -> tally.tasks() > 0))
            && siblingsToCompare(record).anyMatch(name -> disagree(record, siblings.get(name)));
    if (found.isEmpty()) {
      if (!halved) {
        return;
      }
      record.tallies.replaceAll((_, tally) -> tally.asDamaged());
    }
    found.forEach(
        (shard, tally) -> {
          JobTally known = record.tallies.getOrDefault(shard, JobTally.NONE);
          if (grown || halved || known.damaged() || tally.tasks() < known.tasks()) {
            record.count(shard, tally.asDamaged());
          } else {
            // Tasks that ended after their shard was saved run again, so these counts may fall.
            record.tallies.remove(shard);
            record.count(shard, tally);
          }
        });
    record.census = null;
    records.save(record);
  }

  private boolean homeRestored() {
    return mark.shards().contains(state.shard);
  }

  private void setMark(Mark next) {
    mark = next;
    batch.put(RowKeys.restoreChecks(), mark);
  }
}
