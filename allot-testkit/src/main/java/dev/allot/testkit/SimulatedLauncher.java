package dev.allot.testkit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.Loop;
import dev.allot.env.Runner;
import java.util.ArrayDeque;
import java.util.Deque;

/** Does {@link Commands#launchWorkMicros} for one launch at a time. */
final class SimulatedLauncher {
  private final Loop loop;
  private final Commands commands;
  private final Deque<Waiting> line = new ArrayDeque<>();
  private final Multiset<String> idleCells = HashMultiset.create();
  private boolean busy;

  private record Waiting(Runner.Launch launch, Runnable onLaunched) {}

  SimulatedLauncher(Loop loop, Commands commands) {
    this.loop = loop;
    this.commands = commands;
  }

  void ended(Runner.Launch launch) {
    idleCells.add(launch.lane());
  }

  void add(Runner.Launch launch, Runnable onLaunched) {
    line.add(new Waiting(launch, onLaunched));
    next();
  }

  private void next() {
    if (!busy && !line.isEmpty()) {
      busy = true;
      Waiting first = line.remove();
      boolean hasCell = idleCells.remove(first.launch.lane());
      loop.afterMicros(
          commands.launchWorkMicros + (hasCell ? 0 : commands.cellWorkMicros),
          () -> {
            busy = false;
            first.onLaunched.run();
            next();
          });
    }
  }
}
