package dev.allot.shard.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import dev.allot.codec.Codec;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.queue.LaneQueues;
import dev.allot.shard.queue.ParkedCounts;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.task.Shape;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps only some of a lane's queues in memory, so that it can hold any number of jobs. The others
 * are parked in rows. They come back when a verdict or a cancel reaches them, or when their turn is
 * near, which goes by priority and then by age.
 *
 * <p>A parked queue's counts are on its job's shelf. Queues are parked only just before a batch is
 * appended, so a scan always sees them.
 */
public final class Parking {
  /** These also bound a snapshot, and so the time to write one or to take the shard over. */
  private static final int BYTES_PER_SHARD = 16 << 20;

  private static final int BYTES_PER_LANE = 1 << 20;

  /** Queues come back while those in line take less than this part of the lane's room. */
  private static final int PARTS_OF_ROOM = 4;

  private static final int ROWS_PER_PAGE = 100;

  /** A few things let a queue be parked and do not move it, such as its job's loss of its order. */
  private static final long LOOK_AGAIN_MS = 30_000;

  /**
   * Queues in order of id, in memory or not. The parked ones may only be read.
   *
   * @param next the first id that it leaves out, if there are more
   */
  public record Page(List<TaskQueue> queues, @Nullable Long next) {}

  private record Place(int priority, long queue) implements Comparable<Place> {
    static final Place FIRST = new Place(Integer.MAX_VALUE, 0);
    static final Place LAST = new Place(Integer.MIN_VALUE, Long.MAX_VALUE);

    static Place of(TaskQueue queue) {
      return new Place(queue.priority(), queue.id);
    }

    @Override
    public int compareTo(Place other) {
      return priority != other.priority
          ? Integer.compare(other.priority, priority)
          : Long.compare(queue, other.queue);
    }
  }

  /** All on which a lane's last balancing went, and whether that was the second on just these. */
  private record Balanced(long moves, long room, Room disk, long period, boolean twice) {
    Balanced once() {
      return new Balanced(moves, room, disk, period, false);
    }
  }

  /** What a row of either index holds. */
  private record Entry(int priority, long queue) {}

  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows jobs;

  /** By the line's number: no ready queue is parked before this place. */
  private final Map<Long, Place> fronts = new HashMap<>();

  private final Map<Integer, Balanced> balanced = new HashMap<>();
  private final Set<LanePart> unsaved = new LinkedHashSet<>();
  private Consumer<TaskQueue> onLoaded = _ -> {};

  public Parking(ShardState state, ShardBatch batch, JobRows jobs) {
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
    state.limits.follow(() -> state.level, state.laneParts.values(), this::loadPage);
    for (LanePart lanePart : state.laneParts.values()) {
      ParkedCounts.Row row =
          batch.get(RowKeys.parkedCounts(lanePart.lane()), ParkedCounts.Row.class);
      if (row != null) {
        lanePart.waiting().parked().restore(row);
      }
    }
  }

  /** Brings a queue into memory, if it is parked. Null if it is shelved. */
  public @Nullable TaskQueue load(long id) {
    TaskQueue open = state.queues.get(id);
    QueueRow row = open != null ? null : batch.get(RowKeys.parked(id), QueueRow.class);
    if (row == null) {
      return open;
    }
    long line = count(row, -1);
    batch.delete(RowKeys.parked(id));
    batch.delete(RowKeys.parkedOfJob(row.key().lane(), row.key().job(), id));
    if (row.ready() > 0) {
      batch.delete(RowKeys.parkedInLine(line, row.priority(), id));
    }
    jobs.takeOffShelf(row);
    TaskQueue queue = state.addQueue(row);
    state.control(queue, JobRows.control(batch, queue.job()));
    onLoaded.accept(queue);
    return queue;
  }

  /** Stores a parked queue's gate, which must still hold it back. */
  public void rewrite(TaskQueue parked) {
    batch.put(RowKeys.parked(parked.id), parked.row());
  }

  public void onLoaded(Consumer<TaskQueue> action) {
    onLoaded = action;
  }

  /** Loads a page of a job's queues from this one on. Gives the next, or null. */
  public @Nullable Long loadPage(JobRef job, long fromId) {
    LanePart lanePart = state.laneParts.get(job.lane());
    List<Long> ids =
        lanePart == null || lanePart.waiting().parked().isEmpty()
            ? List.of()
            : parkedOf(job.lane(), job.job(), fromId);
    ids.forEach(this::load);
    return ids.size() < ROWS_PER_PAGE ? null : Long.valueOf(ids.getLast() + 1);
  }

  /** Loads a page of the queues of a job, or of any if it is null. Answers whether it had any. */
  public boolean loadSome(LanePart lanePart, @Nullable String job) {
    if (lanePart.waiting().parked().isEmpty()) {
      return false;
    }
    List<Long> ids = parkedOf(lanePart.lane(), job, 0);
    ids.forEach(this::load);
    return !ids.isEmpty();
  }

  /** It may name some that the open batch has loaded. */
  private List<Long> parkedOf(int lane, @Nullable String job, long fromId) {
    byte[] from = RowKeys.parkedOfJob(lane, requireNonNullElse(job, ""), fromId);
    byte[] to =
        job == null
            ? RowKeys.parkedOfJob(lane + 1, "", 0)
            : RowKeys.parkedOfJob(lane, job, Long.MAX_VALUE);
    return idsIn(from, to);
  }

  private List<Long> idsIn(byte[] from, byte[] to) {
    return batch.scan(from, to, ROWS_PER_PAGE, Integer.MAX_VALUE).stream()
        .map(row -> RowKeys.numberOf(row.key()))
        .toList();
  }

  public Page page(long fromId) {
    return page(fromId, _ -> true, null);
  }

  /** It has at least the queues of these lanes and of this job, or of any if that is null. */
  public Page page(long fromId, IntPredicate lanes, @Nullable String job) {
    List<Integer> searched =
        state.laneParts.values().stream()
            .filter(part -> !part.waiting().parked().isEmpty() && lanes.test(part.lane()))
            .map(LanePart::lane)
            .toList();
    List<Long> parked =
        job == null && !searched.isEmpty()
            ? idsIn(RowKeys.parked(fromId), RowKeys.parked(Long.MAX_VALUE))
            : searched.stream()
                .flatMap(lane -> parkedOf(lane, job, fromId).stream())
                .collect(Comparators.least(ROWS_PER_PAGE, Long::compare));
    long last = parked.size() < ROWS_PER_PAGE ? Long.MAX_VALUE : parked.getLast();
    List<TaskQueue> queues =
        Stream.concat(
                parked.stream(),
                state.queues.keySet().stream().filter(id -> id >= fromId && id <= last))
            .distinct()
            .sorted()
            .map(state::findQueue)
            .filter(Objects::nonNull)
            .toList();
    return new Page(queues, last == Long.MAX_VALUE ? null : Long.valueOf(last + 1));
  }

  /** Call it last before the batch is appended. Answers whether any queue has come back. */
  public boolean balance(Collection<LanePart> laneParts) {
    long room = Math.min(BYTES_PER_LANE, BYTES_PER_SHARD / Math.max(1, state.laneParts.size()));
    boolean loaded = false;
    for (LanePart lanePart : laneParts) {
      LaneQueues queues = lanePart.waiting();
      if (queues.parked().isEmpty() && queues.heapBytes() <= room) {
        balanced.remove(lanePart.lane());
        continue;
      }
      Balanced now =
          new Balanced(queues.moves(), room, batch.room(), state.ageMs / LOOK_AGAIN_MS, true);
      Balanced last = balanced.get(lanePart.lane());
      if (!now.equals(last)) {
        loaded |= balance(queues, room);
        // A queue that has just taken tasks can be parked only in the next batch.
        balanced.put(lanePart.lane(), now.once().equals(last) ? now : now.once());
      }
    }
    return loaded;
  }

  /** Puts the sums in the batch, which is about to be appended. */
  public void seal() {
    for (LanePart lanePart : unsaved) {
      ParkedCounts counts = lanePart.waiting().parked();
      if (counts.isEmpty()) {
        batch.delete(RowKeys.parkedCounts(lanePart.lane()));
      } else {
        batch.put(RowKeys.parkedCounts(lanePart.lane()), counts.row());
      }
    }
    unsaved.clear();
  }

  private boolean balance(LaneQueues queues, long room) {
    List<TaskQueue> awaiting = new ArrayList<>();
    ListMultimap<Shape, TaskQueue> inLine =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (TaskQueue queue : queues.all()) {
      if (queue.keptBack()) {
        awaiting.add(queue);
      } else if (queue.inLine()) {
        inLine.put(queue.key().shape(), queue);
      }
    }
    Set<Shape> shapes = Sets.union(inLine.keySet(), queues.parked().lines().keySet());
    long least = room / PARTS_OF_ROOM / Math.max(1, shapes.size());
    boolean loaded = false;
    for (ParkedCounts.Line line : List.copyOf(queues.parked().lines().values())) {
      loaded |= line.readyQueues() > 0 && refill(line, inLine.get(line.shape()), least);
    }
    if (!batch.room().atLeast(Room.SHORT)) {
      return loaded;
    }
    while (queues.heapBytes() > room && queues.longestIdle() != null) {
      jobs.shelve(requireNonNull(queues.longestIdle()));
    }
    for (int i = 0; i < awaiting.size() && queues.heapBytes() > room; i++) {
      parkIfStill(awaiting.get(i));
    }
    boolean crowded = queues.heapBytes() > room;
    for (Shape shape : inLine.keySet()) {
      trim(queues, inLine.get(shape), crowded ? 2 * least : Long.MAX_VALUE);
    }
    return loaded;
  }

  /** Loads the next in line, until enough are in memory that rank no lower than they do. */
  private boolean refill(ParkedCounts.Line line, List<TaskQueue> open, long leastBytes) {
    Place front = fronts.getOrDefault(line.number(), Place.FIRST);
    long bytes =
        open.stream()
            .filter(queue -> Place.of(queue).compareTo(front) < 0)
            .mapToLong(queue -> queue.key().heapBytes())
            .sum();
    if (bytes > leastBytes) {
      return false;
    }
    List<Store.Row> rows =
        batch.scan(
            RowKeys.parkedInLine(line.number(), front.priority(), front.queue()),
            RowKeys.parkedInLine(line.number(), Place.LAST.priority(), Place.LAST.queue()),
            ROWS_PER_PAGE,
            Integer.MAX_VALUE);
    for (Store.Row row : rows) {
      Entry entry = Codec.PLAIN.decode(row.value(), Entry.class);
      if (bytes > 2 * leastBytes) {
        fronts.put(line.number(), new Place(entry.priority(), entry.queue()));
        break;
      }
      fronts.put(line.number(), new Place(entry.priority(), entry.queue() + 1));
      TaskQueue queue = load(entry.queue());
      bytes += queue == null ? 0 : queue.key().heapBytes();
    }
    return !rows.isEmpty();
  }

  /** Parks those that rank behind a parked queue, and the last of them beyond this size. */
  private void trim(LaneQueues queues, List<TaskQueue> open, long mostBytes) {
    ParkedCounts.Line line = queues.parked().lines().get(open.getFirst().key().shape());
    Place front =
        line == null || line.readyQueues() == 0
            ? Place.LAST
            : fronts.getOrDefault(line.number(), Place.FIRST);
    if (mostBytes < Long.MAX_VALUE) {
      open.sort(Comparator.comparing(Place::of));
    }
    long bytes = 0;
    for (TaskQueue queue : open) {
      if (bytes > mostBytes || Place.of(queue).compareTo(front) >= 0) {
        parkIfStill(queue);
      }
      bytes += queue.key().heapBytes();
    }
  }

  private void parkIfStill(TaskQueue queue) {
    if (!queue.still()) {
      return;
    }
    queue.dropCache();
    QueueRow row = queue.row();
    ParkedCounts.Line before = queue.lanePart.waiting().parked().lines().get(row.key().shape());
    long line = count(row, 1);
    Entry entry = new Entry(row.priority(), row.id());
    batch.insert(RowKeys.parked(row.id()), row);
    batch.insert(RowKeys.parkedOfJob(row.key().lane(), row.key().job(), row.id()), entry);
    if (row.ready() > 0) {
      batch.insert(RowKeys.parkedInLine(line, entry.priority(), entry.queue()), entry);
      Place front =
          before == null || before.readyQueues() == 0
              ? Place.LAST
              : fronts.getOrDefault(line, Place.FIRST);
      fronts.put(line, Comparators.min(front, Place.of(queue)));
    }
    jobs.shelve(queue);
  }

  private long count(QueueRow row, int sign) {
    LanePart lanePart = state.lanePart(row.key().lane());
    unsaved.add(lanePart);
    ParkedCounts counts = lanePart.waiting().parked();
    long line = counts.count(row, sign);
    if (!counts.lines().containsKey(row.key().shape())) {
      fronts.remove(line);
    }
    return line;
  }
}
