package dev.allot.exec.step;

import com.google.common.base.Ticker;
import dev.allot.api.TaskSignal;
import dev.allot.env.Crew;
import dev.allot.exec.entry.EnteredCommand;
import dev.allot.exec.entry.FarRank;
import dev.allot.exec.entry.RankControl;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The ranks that one attempt has started on its other machines. Any thread may call it. */
public final class FarRanks {
  private final @Nullable Crew crew;
  private final FarRank.@Nullable Starter starter;
  private final Map<RankControl, Set<String>> variableNames = new ConcurrentHashMap<>();

  public FarRanks(@Nullable Crew crew, FarRank.@Nullable Starter starter) {
    this.crew = crew;
    this.starter = starter;
  }

  RankControl start(int machine, FarRank rank, EnteredCommand.Listener listener, Ticker clock)
      throws IOException {
    if (crew == null || starter == null || machine >= crew.mates().size()) {
      throw new IOException("the job has no machine " + machine);
    }
    RankControl started = starter.start(crew.mates().get(machine), rank, listener, clock);
    variableNames.put(started, rank.variables().keySet());
    return started;
  }

  void forget(RankControl rank) {
    variableNames.remove(rank);
  }

  /** Gives them a signal to the task, which reaches only this machine's processes by itself. */
  public void signal(TaskSignal signal) {
    variableNames.forEach(
        (rank, names) -> {
          if (TaskSignal.ALL.equals(signal.to())
              || (signal.variable() != null && names.contains(signal.variable()))) {
            rank.signal(signal.number());
          }
        });
  }
}
