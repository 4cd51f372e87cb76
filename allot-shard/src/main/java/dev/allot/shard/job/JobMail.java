package dev.allot.shard.job;

import com.google.common.collect.Lists;
import dev.allot.codec.Codec;
import dev.allot.env.Loop;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.shard.model.Letter;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * A shard's outbox. A letter is stored in the batch that causes it, and sent until its receiver has
 * committed it, by this owner or a later one. Each lane's letters to a shard have a line of their
 * own, and keep their order.
 */
public final class JobMail {
  private static final int LETTERS_PER_ROW = 100;
  private static final int ROWS_PER_CALL = 100;

  /** The receiver handles a call in one turn of its loop. */
  private static final int BYTES_PER_CALL = 8 << 10;

  private static final long RETRY_MS = 250;

  /** Takes letters to a shard, and says whether it has committed them. */
  public interface Courier {
    void deliver(int shard, List<Letter> letters, Consumer<Boolean> onAnswer);
  }

  private record Bundle(List<Letter> letters) {}

  /** Below level 8 all lanes share this line. Its letters are older, and go first. */
  private static final int SHARED = -1;

  private record Line(int shard, int lane) {
    static final Comparator<Line> ORDER =
        Comparator.comparingInt(Line::shard).thenComparingInt(Line::lane);

    byte[] key(long term, long number) {
      return lane == SHARED
          ? RowKeys.mail(shard, term, number)
          : RowKeys.laneMail(shard, lane, term, number);
    }
  }

  private final long term;
  private final IntSupplier level;
  private final ShardBatch batch;
  private final Loop loop;
  private final Map<Line, List<Letter>> unsealed = new TreeMap<>(Line.ORDER);
  private final NavigableMap<Line, Route> routes = new TreeMap<>(Line.ORDER);
  private Courier courier = (_, _, onAnswer) -> onAnswer.accept(false);
  private long nextRow;
  private long committedUpTo;

  public JobMail(long term, IntSupplier level, ShardBatch batch, Loop loop) {
    this.level = level;
    this.term = term;
    this.batch = batch;
    this.loop = loop;
  }

  /** Call it in the turn in which the shard opens. It sends what earlier owners left. */
  public void sendBy(Courier newCourier) {
    courier = newCourier;
    resumeFrom(new Line(0, SHARED));
    resumeFrom(new Line(0, 0));
  }

  private void resumeFrom(Line first) {
    byte[] end = new Line(Integer.MAX_VALUE, first.lane).key(0, 0);
    for (byte[] from = first.key(0, 0); ; ) {
      List<Store.Row> rows = batch.scan(from, end, 1, 1);
      if (rows.isEmpty()) {
        return;
      }
      byte[] key = rows.getFirst().key();
      Line line =
          new Line(
              RowKeys.firstIntOf(key), first.lane == SHARED ? SHARED : RowKeys.laneOfMail(key));
      loop.afterMicros(0, routeOf(line)::sendNext);
      from = line.key(Long.MAX_VALUE, 0);
    }
  }

  public void post(int shard, Letter letter) {
    post(shard, Letter.laneOf(letter), letter);
  }

  private Line lineOf(int shard, int lane) {
    return new Line(shard, level.getAsInt() >= 8 ? lane : SHARED);
  }

  /** For a letter that names no job. */
  void post(int shard, int lane, Letter letter) {
    unsealed.computeIfAbsent(lineOf(shard, lane), _ -> new ArrayList<>()).add(letter);
    batch.use();
  }

  /** Puts the new letters in the batch, which is about to be appended. */
  public void seal() {
    if (unsealed.isEmpty()) {
      return;
    }
    unsealed.forEach(
        (line, letters) ->
            Lists.partition(letters, LETTERS_PER_ROW)
                .forEach(some -> batch.insert(line.key(term, nextRow++), new Bundle(some))));
    List<Route> due = unsealed.keySet().stream().map(this::routeOf).toList();
    unsealed.clear();
    long upTo = nextRow;
    batch.afterCommit(
        () -> {
          committedUpTo = upTo;
          due.forEach(Route::sendNext);
        });
  }

  private Route routeOf(Line line) {
    return routes.computeIfAbsent(line, Route::new);
  }

  /** The letters of one line, of which one call at a time is under way. */
  private final class Route {
    private final Line line;
    private byte[] from;
    private boolean busy;

    Route(Line line) {
      this.line = line;
      from = line.key(0, 0);
    }

    void sendNext() {
      Route older = routes.get(new Line(line.shard, SHARED));
      if (!busy && (older == null || !older.busy)) {
        batch.guarded(this::send);
      }
    }

    private void send() {
      byte[] end = line.key(term, committedUpTo);
      List<Store.Row> rows =
          Arrays.compareUnsigned(from, end) < 0
              ? batch.scan(from, end, ROWS_PER_CALL, BYTES_PER_CALL)
              : List.of();
      busy = !rows.isEmpty();
      if (busy) {
        List<Letter> letters =
            rows.stream()
                .flatMap(row -> Codec.PLAIN.decode(row.value(), Bundle.class).letters().stream())
                .toList();
        courier.deliver(line.shard, letters, taken -> batch.guarded(() -> answered(rows, taken)));
      } else if (line.lane == SHARED) {
        List.copyOf(routes.subMap(line, false, new Line(line.shard + 1, SHARED), false).values())
            .forEach(Route::sendNext);
      }
    }

    private void answered(List<Store.Row> rows, boolean taken) {
      // What is left of a full disk is for cancels.
      if (taken && batch.room().atLeast(Room.SCARCE)) {
        rows.forEach(batch::delete);
        from = RowKeys.justAfter(rows.getLast().key());
        send();
      } else {
        loop.afterMs(RETRY_MS, () -> batch.guarded(this::send));
      }
    }
  }
}
