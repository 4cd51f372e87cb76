package dev.allot.exec.cell;

import dev.allot.env.Runner;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Lets a few cells be built at a time, those of urgent tasks first. Builds contend for the kernel's
 * lock on mounts, so a hundred at once all end as late as the last would in a line.
 */
final class BuildLine {
  private final int places;
  private final Duration patience;
  private final PriorityQueue<Turn> waiting =
      new PriorityQueue<>(
          Comparator.<Turn, Runner.Rank>comparing(turn -> turn.rank)
              .thenComparingLong(turn -> turn.number));
  private int building;
  private long numbers;

  /** One build's place in the line. */
  final class Turn implements AutoCloseable {
    private final Runner.Rank rank;
    private final long number = numbers++;
    private final CountDownLatch called = new CountDownLatch(1);

    private Turn(Runner.Rank rank) {
      this.rank = rank;
    }

    void await() throws InterruptedIOException {
      try {
        if (!called.await(patience.toNanos(), TimeUnit.NANOSECONDS)) {
          jump(this);
        }
      } catch (InterruptedException _) {
        throw new InterruptedIOException();
      }
    }

    boolean called() {
      return called.getCount() == 0;
    }

    @Override
    public void close() {
      leave(this);
    }
  }

  /** After {@code patience} a build begins anyway, so that none waits for one that hangs. */
  BuildLine(int places, Duration patience) {
    this.places = places;
    this.patience = patience;
  }

  synchronized Turn join(Runner.Rank rank) {
    Turn turn = new Turn(rank);
    waiting.add(turn);
    callNext();
    return turn;
  }

  private synchronized void jump(Turn turn) {
    building += waiting.remove(turn) ? 1 : 0;
  }

  private synchronized void leave(Turn turn) {
    building -= waiting.remove(turn) ? 0 : 1;
    callNext();
  }

  /** Backlogs leave the last place free, so that an urgent build need not wait for one to end. */
  private void callNext() {
    for (Turn first = waiting.peek();
        first != null && building < (first.rank == Runner.Rank.SURE ? places : places - 1);
        first = waiting.peek()) {
      building++;
      waiting.remove().called.countDown();
    }
  }
}
