package dev.allot.shard.record;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Since;
import dev.allot.codec.Codec;
import dev.allot.shard.job.JobMail;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The lines in which singletons wait for their turns. A line's name hashes to its home as a job's
 * does. A job stands in it from its first queue's {@link Letter.Follow} until the last has left, so
 * one that stored nothing never does, and one that is cancelled lets none pass those before it.
 */
public final class SingletonLines {
  private static final int PER_PAGE = 200;

  /** {@code turn} is the place whose queues are told that they may start. */
  @Since(8)
  private record Head(long nextPlace, long turn, long jobs) {}

  @Since(8)
  private record Place(long number, long queues) {}

  @Since(8)
  private record Waiter(long place, int shard, Letter.Follow asked) {}

  private final ShardState state;
  private final ShardBatch batch;
  private final RecordStore records;
  private final JobMail mail;

  /** The lines for which this owner has a {@link Letter.NextInLine} on its way. */
  private final Set<JobRef> due = new HashSet<>();

  SingletonLines(ShardState state, ShardBatch batch, RecordStore records, JobMail mail) {
    this.state = state;
    this.batch = batch;
    this.records = records;
    this.mail = mail;
  }

  public void receive(int shard, Letter.Follow follow) {
    JobRef line = follow.on().ref();
    byte[] placeKey = RowKeys.placeInLine(line, follow.follower().id());
    Head head = requireNonNullElse(batch.get(RowKeys.line(line), Head.class), new Head(0, 0, 0));
    Place place = batch.get(placeKey, Place.class);
    if (place == null) {
      place = new Place(head.nextPlace, 0);
      batch.put(RowKeys.line(line), new Head(head.nextPlace + 1, head.turn, head.jobs + 1));
    }
    byte[] key = RowKeys.queueInLine(line, place.number, shard, follow.queue());
    Waiter known = batch.get(key, Waiter.class);
    if (known == null) {
      batch.put(placeKey, new Place(place.number, place.queues + 1));
    }
    if (known == null || follow.supersedes(known.asked)) {
      batch.put(key, new Waiter(place.number, shard, follow));
    }
    if (place.number == head.turn) {
      tell(shard, follow);
    } else {
      lookAtFirst(line);
    }
  }

  public void receive(int shard, Letter.LeaveLine leave) {
    JobRef line = leave.line();
    byte[] placeKey = RowKeys.placeInLine(line, leave.jobId());
    Head head = batch.get(RowKeys.line(line), Head.class);
    Place place = batch.get(placeKey, Place.class);
    if (head == null || place == null) {
      return;
    }
    byte[] key = RowKeys.queueInLine(line, place.number, shard, leave.queue());
    Waiter known = batch.get(key, Waiter.class);
    if (known != null && known.asked.tasks() <= leave.tasks()) {
      batch.delete(key);
      if (place.queues > 1) {
        batch.put(placeKey, new Place(place.number, place.queues - 1));
      } else if (head.jobs > 1) {
        batch.delete(placeKey);
        batch.put(RowKeys.line(line), new Head(head.nextPlace, head.turn, head.jobs - 1));
      } else {
        batch.delete(placeKey);
        batch.delete(RowKeys.line(line));
        return;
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
   * Gives the turn to the first job. If that has it already, one of its queues is told again, and
   * leaves if it has ended. So a shard that has gone back in time blocks no line.
   */
  public void receive(Letter.NextInLine next) {
    JobRef line = next.line();
    Letter.NextInLine.Cursor from = next.from();
    if (from == null) {
      due.remove(line);
    }
    Head head = batch.get(RowKeys.line(line), Head.class);
    if (head == null) {
      return;
    }
    List<Waiter> page =
        records
            .scan(
                from == null
                    ? RowKeys.queueInLine(line, 0, 0, 0)
                    : RowKeys.queueInLine(line, head.turn, from.shard(), from.queue()),
                RowKeys.queueInLine(line, from == null ? Long.MAX_VALUE : head.turn + 1, 0, 0),
                PER_PAGE)
            .stream()
            .map(row -> Codec.PLAIN.decode(row.value(), Waiter.class))
            .toList();
    if (page.isEmpty()) {
      return;
    }
    long turn = page.getFirst().place;
    if (from == null && turn == head.turn) {
      tell(page.getFirst().shard, page.getFirst().asked);
      return;
    }
    batch.put(RowKeys.line(line), new Head(head.nextPlace, turn, head.jobs));
    page.stream().filter(each -> each.place == turn).forEach(each -> tell(each.shard, each.asked));
    Waiter last = page.getLast();
    if (page.size() == PER_PAGE && last.place == turn) {
      var rest = new Letter.NextInLine.Cursor(last.shard, last.asked.queue() + 1);
      mail.post(state.shard, new Letter.NextInLine(line, rest));
    }
  }

  private void tell(int shard, Letter.Follow asked) {
    mail.post(shard, new Letter.Verdict(asked, null, false, null));
  }
}
