package dev.allot.testkit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.Loop;
import dev.allot.env.Runner;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Does {@link Commands#launchWorkMicros} for one launch at a time, the urgent first. */
final class SimulatedLauncher {
  private final Loop loop;
  private final Commands commands;
  private final Queue<Turn> line =
      new PriorityQueue<>(
          Comparator.<Turn, Runner.Rank>comparing(turn -> turn.launch.rank())
              .thenComparingLong(turn -> turn.number));
  private final Multiset<String> idleCells = HashMultiset.create();
  private boolean busy;
  private long numbers;

  /** One launch's wait and work. */
  final class Turn {
    private final Runner.Launch launch;
    private final Runnable onLaunched;
    private final long cameAtMicros = loop.nowMicros();
    private final long number = numbers++;
    private long beganAtMicros = Long.MAX_VALUE;
    private long workMicros;

    private Turn(Runner.Launch launch, Runnable onLaunched) {
      this.launch = launch;
      this.onLaunched = onLaunched;
    }

    long inLineMicros() {
      return Math.min(beganAtMicros, loop.nowMicros()) - cameAtMicros;
    }

    long ownMicros() {
      return Math.clamp(loop.nowMicros() - beganAtMicros, 0, workMicros);
    }
  }

  SimulatedLauncher(Loop loop, Commands commands) {
    this.loop = loop;
    this.commands = commands;
  }

  void ended(Runner.Launch launch) {
    idleCells.add(launch.lane());
  }

  Turn add(Runner.Launch launch, Runnable onLaunched) {
    Turn turn = new Turn(launch, onLaunched);
    line.add(turn);
    next();
    return turn;
  }

  private void next() {
    if (!busy && !line.isEmpty()) {
      busy = true;
      Turn first = line.remove();
      boolean hasCell = idleCells.remove(first.launch.lane());
      first.beganAtMicros = loop.nowMicros();
      first.workMicros = commands.launchWorkMicros + (hasCell ? 0 : commands.cellWorkMicros);
      loop.afterMicros(
          first.workMicros,
          () -> {
            busy = false;
            first.onLaunched.run();
            next();
          });
    }
  }
}
