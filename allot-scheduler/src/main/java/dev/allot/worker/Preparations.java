package dev.allot.worker;

import dev.allot.env.Context;
import dev.allot.env.Runner;
import dev.allot.task.Assignment;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Commands that have been made ready to run, before the worker may start them. */
final class Preparations {
  /** A claim that has not come by then is unlikely to. */
  private static final long KEEP_MS = 1_000;

  private final Context context;
  private final Runner runner;
  private final int most;
  private final Map<Key, Ready> ready = new LinkedHashMap<>();

  private record Key(int shard, long claim) {}

  private record Ready(Runner.Prepared command, long sinceMs) {}

  /** Each holds a process, so there are at most {@code most}. */
  Preparations(Context context, Runner runner, int most) {
    this.context = context;
    this.runner = runner;
    this.most = most;
  }

  void add(int shard, Assignment assignment, Supplier<Runner.Launch> launch) {
    Key key = new Key(shard, assignment.claim());
    if (ready.size() < most && !ready.containsKey(key)) {
      ready.put(key, new Ready(runner.prepare(launch.get()), context.loop().nowMs()));
    }
  }

  Runner.@Nullable Prepared take(int shard, Assignment assignment) {
    Ready found = ready.isEmpty() ? null : ready.remove(new Key(shard, assignment.claim()));
    return found == null ? null : found.command();
  }

  void discard(int shard, Assignment assignment) {
    Runner.Prepared command = take(shard, assignment);
    if (command != null) {
      command.discard();
    }
  }

  void discardOverdue() {
    discardUpTo(context.loop().nowMs() - KEEP_MS);
  }

  void discardAll() {
    discardUpTo(Long.MAX_VALUE);
  }

  private void discardUpTo(long sinceMs) {
    var oldestFirst = ready.values().iterator();
    while (oldestFirst.hasNext()) {
      Ready next = oldestFirst.next();
      if (next.sinceMs() <= sinceMs) {
        oldestFirst.remove();
        next.command().discard();
      }
    }
  }
}
