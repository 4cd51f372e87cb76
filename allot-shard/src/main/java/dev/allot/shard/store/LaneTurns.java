package dev.allot.shard.store;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * A shard's work on jobs: calls, letters and chores. It is bulk work, in steps of bounded size, and
 * lanes take turns at it by the time that their steps take. So one lane's delays only that lane.
 */
public final class LaneTurns {
  /**
   * What a step writes costs three peers' time, and every lane's commits wait behind it. So with
   * this much on its way to the disks, a lane gets only a few small steps for each commit, or one
   * large.
   */
  private static final int CROWDED_BYTES = 256 << 10;

  private static final int STEPS_IF_CROWDED = 8;

  /** A lane may skip the line so often in a second, which is a few percent of the loop's time. */
  static final int STEPS_AT_ONCE = 200;

  /** A longer one counts as several, as a small request may rewrite a large job's rows. */
  private static final int USUAL_STEP_MICROS = 100;

  /** A lane has one turn at all the shards of a peer. */
  private record Owner(int lane) {}

  private record Step(String what, Runnable work) {}

  private static final class Line {
    final Deque<Step> urgent = new ArrayDeque<>(1);
    final Deque<Step> others = new ArrayDeque<>(1);
    long stepsWhileCrowded;

    /** The turns that it will ask for again after a commit. */
    int turnsPutOff;
  }

  private final int shard;
  private final ShardBatch batch;
  private final ShardCosts costs;
  private final Loop loop;
  private final Map<Integer, Line> lines = new HashMap<>();
  private final Multiset<Integer> skipped = HashMultiset.create();
  private long skippedInSecond;

  /** The loop must close with the shard. */
  public LaneTurns(int shard, ShardBatch batch, ShardCosts costs, Loop loop) {
    this.shard = shard;
    this.costs = costs;
    this.batch = batch;
    this.loop = loop;
  }

  public void take(int lane, String what, Runnable work) {
    join(lane).others.addLast(new Step(what, work));
  }

  /**
   * Runs a small step that a start waits for, unless the lane has had too many. Among a thousand
   * busy lanes, its turns would come more seldom than its tasks.
   */
  public boolean tryNow(int lane, String what, Runnable work) {
    if (skippedInSecond != loop.nowMs() / 1_000) {
      skippedInSecond = loop.nowMs() / 1_000;
      skipped.clear();
    }
    boolean may = batch.hasRoom() && skipped.add(lane, 1) < STEPS_AT_ONCE;
    if (may) {
      long fromMicros = loop.nowMicros();
      meter(lane, what, () -> batch.guarded(work));
      skipped.add(lane, (int) ((loop.nowMicros() - fromMicros) / USUAL_STEP_MICROS));
    }
    return may;
  }

  /** For the next step of work that has begun. */
  public void goOn(int lane, String what, Runnable work) {
    join(lane).others.addFirst(new Step(what, work));
  }

  /** For work that ends other work, and so must not wait behind it. */
  public void takeFirst(int lane, String what, Runnable work) {
    join(lane).urgent.addLast(new Step(what, work));
  }

  /** For work that has had its turn in another way. */
  public void meter(int lane, String what, Runnable work) {
    costs.meter(shard, lane, what, work);
  }

  private Line join(int lane) {
    Line line = lines.computeIfAbsent(lane, _ -> new Line());
    askForTurn(lane, line);
    return line;
  }

  private void askForTurn(int lane, Line line) {
    // Together they count as one owner, or many lanes would crowd out the intake of tasks.
    loop.inBulk(new Owner(lane), 1.0 / lines.size(), () -> step(lane, line));
  }

  private void step(int lane, Line line) {
    if (line.urgent.isEmpty() && !mayWrite(line)) {
      putOff(lane, line);
      return;
    }
    Step step = line.urgent.isEmpty() ? line.others.removeFirst() : line.urgent.removeFirst();
    long bytesBefore = batch.uncommittedBytes();
    meter(lane, step.what, () -> batch.guarded(step.work));
    long written = Math.max(0, batch.uncommittedBytes() - bytesBefore);
    line.stepsWhileCrowded += written * STEPS_IF_CROWDED / CROWDED_BYTES;
    if (line.urgent.isEmpty() && line.others.isEmpty()) {
      lines.remove(lane);
    }
  }

  private boolean mayWrite(Line line) {
    return batch.uncommittedBytes() < CROWDED_BYTES
        || (batch.hasRoom() && line.stepsWhileCrowded++ < STEPS_IF_CROWDED);
  }

  private void putOff(int lane, Line line) {
    if (line.turnsPutOff++ == 0) {
      batch.afterCommit(
          () -> {
            line.stepsWhileCrowded = 0;
            for (; line.turnsPutOff > 0; line.turnsPutOff--) {
              askForTurn(lane, line);
            }
          });
    }
  }
}
