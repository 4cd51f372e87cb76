package dev.allot.shard.record;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Since;
import dev.allot.codec.Codec;
import dev.allot.lane.Lane;
import dev.allot.shard.job.JobMail;
import dev.allot.shard.job.Singletons;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The lines in which singletons wait for their turns. A job stands in one from its first queue's
 * {@link Letter.JoinLine} until the last has left, so one that stored nothing never does, and one
 * that is cancelled lets none pass those before it.
 *
 * <p>Each queue stores its place. In a new era any shard may have gone back in time, so no turn
 * stands or is given until all have joined again.
 */
public final class SingletonLines {
  private static final int PER_PAGE = 200;

  /** Its head has the last place that was given, and the last era in which all have joined. */
  private static final JobRef ALL = named("");

  /** The place whose queues may start, in that era. */
  @Since(8)
  private record Head(long place, long era) {}

  @Since(8)
  private record Place(long number, long queues) {}

  @Since(8)
  private record Waiter(long place, int shard, Letter.Follow asked) {}

  private final ShardState state;
  private final ShardBatch batch;
  private final RecordStore records;
  private final JobMail mail;
  private final int shardCount;

  /** The lines for which a {@link Letter.NextInLine} is on its way, or awaits the roll call. */
  private final Set<JobRef> due = new LinkedHashSet<>();

  private final Set<Integer> present = new HashSet<>();
  private long calledInEra;

  SingletonLines(
      ShardState state, ShardBatch batch, RecordStore records, JobMail mail, int shardCount) {
    this.state = state;
    this.batch = batch;
    this.records = records;
    this.mail = mail;
    this.shardCount = shardCount;
  }

  public void receive(int shard, Letter.JoinLine join) {
    Letter.Follow asked = join.asked();
    JobRef line = named(asked.on().job());
    byte[] placeKey = RowKeys.placeInLine(line, asked.follower().id());
    Place place = batch.get(placeKey, Place.class);
    if (place == null) {
      place = new Place(join.place() != null ? join.place() : nextPlace(), 0);
    }
    byte[] key = RowKeys.queueInLine(line, place.number, shard, asked.queue());
    Waiter known = batch.get(key, Waiter.class);
    if (known == null) {
      batch.put(placeKey, new Place(place.number, place.queues + 1));
    }
    if (known == null || asked.supersedes(known.asked)) {
      batch.put(key, new Waiter(place.number, shard, asked));
    }
    if (join.place() == null) {
      mail.post(shard, new Letter.Placed(asked, place.number));
    }
    if (join.running() && mayLackJobs()) {
      batch.put(RowKeys.line(line), new Head(place.number, state.era()));
    }
    if (place.number == turnIn(line) && !mayLackJobs()) {
      tell(shard, asked);
    } else {
      lookAtFirst(line);
    }
  }

  /** A line's name has its scope. The lane in a letter says only whose work that is. */
  private static JobRef named(String line) {
    return new JobRef(Lane.ROOT, 0, line, JobRef.UNNUMBERED);
  }

  private long nextPlace() {
    Head all = headOf(ALL);
    long place = Math.max(all.place, state.era()) + 1;
    batch.put(RowKeys.line(ALL), new Head(place, all.era));
    return place;
  }

  private Head headOf(JobRef line) {
    return requireNonNullElse(batch.get(RowKeys.line(line), Head.class), new Head(0, 0));
  }

  /** 0 if no job has it. */
  private long turnIn(JobRef line) {
    Head head = headOf(line);
    return head.era < state.era() ? 0 : head.place;
  }

  private boolean mayLackJobs() {
    return state.era() > 0 && headOf(ALL).era < state.era();
  }

  void tick() {
    if (state.shard == Singletons.HOME
        && state.level >= 8
        && calledInEra < state.era()
        && mayLackJobs()) {
      calledInEra = state.era();
      present.clear();
      IntStream.range(0, shardCount)
          .forEach(shard -> mail.post(shard, new Letter.RollCall(calledInEra, 0)));
    }
  }

  public void receive(int shard, Letter.AllJoined answer) {
    if (answer.era() == calledInEra && present.add(shard) && present.size() == shardCount) {
      batch.put(RowKeys.line(ALL), new Head(headOf(ALL).place, calledInEra));
      for (JobRef line : due) {
        // No queue of a job that has kept its turn was told meanwhile.
        mail.post(state.shard, new Letter.NextInLine(line, new Letter.NextInLine.Cursor(0, 0)));
        mail.post(state.shard, new Letter.NextInLine(line, null));
      }
    }
  }

  public void receive(int shard, Letter.LeaveLine leave) {
    JobRef line = named(leave.line().job());
    byte[] placeKey = RowKeys.placeInLine(line, leave.jobId());
    Place place = batch.get(placeKey, Place.class);
    if (place == null) {
      return;
    }
    byte[] key = RowKeys.queueInLine(line, place.number, shard, leave.queue());
    Waiter known = batch.get(key, Waiter.class);
    if (known != null && known.asked.tasks() <= leave.tasks()) {
      batch.delete(key);
      if (place.queues > 1) {
        batch.put(placeKey, new Place(place.number, place.queues - 1));
      } else {
        batch.delete(placeKey);
      }
    }
    lookAtFirst(line);
  }

  private void lookAtFirst(JobRef line) {
    if (due.add(line)) {
      mail.post(state.shard, new Letter.NextInLine(line, null));
    }
  }

  /**
   * Gives the turn to the first job. If one has it already, one of its queues is told again, and
   * leaves if it has ended. So a shard that has gone back in time blocks no line.
   */
  public void receive(Letter.NextInLine next) {
    JobRef line = next.line();
    if (mayLackJobs()) {
      due.add(line);
      return;
    }
    long turn = turnIn(line);
    Letter.NextInLine.Cursor from = next.from();
    if (from != null) {
      tellAll(line, turn, from.shard(), from.queue());
      return;
    }
    due.remove(line);
    List<Waiter> holder = waiters(line, turn, 0, 0, turn + 1, 1);
    List<Waiter> first = holder.isEmpty() ? waiters(line, 0, 0, 0, Long.MAX_VALUE, 1) : holder;
    if (first.isEmpty()) {
      batch.delete(RowKeys.line(line));
    } else if (holder.isEmpty()) {
      batch.put(RowKeys.line(line), new Head(first.getFirst().place, state.era()));
      tellAll(line, first.getFirst().place, 0, 0);
    } else {
      tell(holder.getFirst().shard, holder.getFirst().asked);
    }
  }

  private void tellAll(JobRef line, long place, int fromShard, long fromQueue) {
    List<Waiter> page = waiters(line, place, fromShard, fromQueue, place + 1, PER_PAGE);
    page.forEach(each -> tell(each.shard, each.asked));
    if (page.size() == PER_PAGE) {
      Waiter last = page.getLast();
      var rest = new Letter.NextInLine.Cursor(last.shard, last.asked.queue() + 1);
      mail.post(state.shard, new Letter.NextInLine(line, rest));
    }
  }

  private List<Waiter> waiters(
      JobRef line, long place, int shard, long queue, long untilPlace, int most) {
    return records
        .scan(
            RowKeys.queueInLine(line, place, shard, queue),
            RowKeys.queueInLine(line, untilPlace, 0, 0),
            most)
        .stream()
        .map(row -> Codec.PLAIN.decode(row.value(), Waiter.class))
        .toList();
  }

  private void tell(int shard, Letter.Follow asked) {
    mail.post(shard, new Letter.Verdict(asked, null, false, null));
  }
}
