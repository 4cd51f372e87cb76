package dev.allot.dispatch;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.task.OwnerMessage.Report;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/**
 * Reads workers' reports, as bulk work if there are many. Each outcome leads to a result, a claim,
 * an order and another outcome, so this is the one place where a busy pool's claims queue, and
 * every other hop stays short for urgent tasks. See journal/short-turns.md.
 *
 * <p>A step reads the reports of one shard, so that short turns do not make small batches.
 */
final class ReportLine {
  private static final int OUTCOMES_AT_ONCE = 16;
  private static final int OUTCOMES_PER_STEP = 32;

  /** Beyond this many, a step is taken for each that comes, which slows their senders. */
  private static final int MOST_WAITING = 100_000;

  private final Loop loop;
  private final BiConsumer<PeerId, Report> read;
  private final SequencedMap<Integer, Deque<Waiting>> byShard = new LinkedHashMap<>();
  private int readThisTurn;
  private int waiting;
  private boolean stepDue;

  private record Waiting(PeerId worker, Report report, long sinceMicros) {}

  ReportLine(Loop loop, BiConsumer<PeerId, Report> read) {
    this.loop = loop;
    this.read = read;
  }

  void receive(PeerId worker, Report report) {
    if (!byShard.containsKey(report.shard()) && readThisTurn + size(report) <= OUTCOMES_AT_ONCE) {
      if (readThisTurn == 0) {
        loop.atEndOfTurn(() -> readThisTurn = 0);
      }
      readThisTurn += size(report);
      read.accept(worker, report);
      return;
    }
    byShard
        .computeIfAbsent(report.shard(), _ -> new ArrayDeque<>())
        .add(new Waiting(worker, report, loop.nowMicros()));
    waiting += size(report);
    while (waiting > MOST_WAITING) {
      readSome();
    }
    askForStep();
  }

  /** How long the oldest has waited. */
  long delayMicros() {
    return byShard.isEmpty() ? 0 : loop.nowMicros() - oldest().getValue().getFirst().sinceMicros;
  }

  private void askForStep() {
    if (!stepDue && !byShard.isEmpty()) {
      stepDue = true;
      loop.inBulk(
          this,
          () -> {
            stepDue = false;
            if (!byShard.isEmpty()) {
              readSome();
            }
            askForStep();
          });
    }
  }

  /** The oldest goes first, as the brake on shares counts on service in order of arrival. */
  private void readSome() {
    int shard = oldest().getKey();
    Deque<Waiting> line = byShard.get(shard);
    for (int count = 0; count < OUTCOMES_PER_STEP && !line.isEmpty(); ) {
      Waiting next = line.remove();
      count += size(next.report);
      waiting -= size(next.report);
      read.accept(next.worker, next.report);
    }
    if (line.isEmpty()) {
      byShard.remove(shard);
    }
  }

  private Map.Entry<Integer, Deque<Waiting>> oldest() {
    return java.util.Collections.min(
        byShard.entrySet(),
        java.util.Comparator.comparingLong(line -> line.getValue().getFirst().sinceMicros));
  }

  private static int size(Report report) {
    return Math.max(1, report.outcomes().size());
  }
}
