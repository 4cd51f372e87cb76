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
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A shard's outbox. A letter is stored in the batch that causes it, and sent until its receiver has
 * committed it, by this owner or a later one.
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

  private final long term;
  private final ShardBatch batch;
  private final Loop loop;
  private final Map<Integer, List<Letter>> unsealed = new TreeMap<>();
  private final Map<Integer, Route> routes = new TreeMap<>();
  private Courier courier = (_, _, onAnswer) -> onAnswer.accept(false);
  private long nextRow;
  private long committedUpTo;

  public JobMail(long term, ShardBatch batch, Loop loop) {
    this.term = term;
    this.batch = batch;
    this.loop = loop;
  }

  /** Call it in the turn in which the shard opens. It sends what earlier owners left. */
  public void sendBy(Courier newCourier) {
    courier = newCourier;
    for (int shard = 0; ; shard++) {
      List<Store.Row> first =
          batch.scan(RowKeys.mail(shard, 0, 0), RowKeys.mail(Integer.MAX_VALUE, 0, 0), 1, 1);
      if (first.isEmpty()) {
        return;
      }
      shard = RowKeys.firstIntOf(first.getFirst().key());
      loop.afterMicros(0, routeTo(shard)::sendNext);
    }
  }

  public void post(int shard, Letter letter) {
    unsealed.computeIfAbsent(shard, _ -> new ArrayList<>()).add(letter);
    batch.use();
  }

  /** Puts the new letters in the batch, which is about to be appended. */
  public void seal() {
    if (unsealed.isEmpty()) {
      return;
    }
    unsealed.forEach(
        (shard, letters) ->
            Lists.partition(letters, LETTERS_PER_ROW)
                .forEach(
                    some -> batch.insert(RowKeys.mail(shard, term, nextRow++), new Bundle(some))));
    List<Route> due = unsealed.keySet().stream().map(this::routeTo).toList();
    unsealed.clear();
    long upTo = nextRow;
    batch.afterCommit(
        () -> {
          committedUpTo = upTo;
          due.forEach(Route::sendNext);
        });
  }

  private Route routeTo(int shard) {
    return routes.computeIfAbsent(shard, Route::new);
  }

  /** The letters to one shard, of which one call at a time is under way. */
  private final class Route {
    private final int shard;
    private byte[] from;
    private boolean busy;

    Route(int shard) {
      this.shard = shard;
      from = RowKeys.mail(shard, 0, 0);
    }

    void sendNext() {
      if (!busy) {
        batch.guarded(this::send);
      }
    }

    private void send() {
      byte[] end = RowKeys.mail(shard, term, committedUpTo);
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
        courier.deliver(shard, letters, taken -> batch.guarded(() -> answered(rows, taken)));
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
