package dev.allot.env;

import dev.allot.api.TaskRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs tasks' commands as processes. */
public interface Runner {
  /** Calls {@code onExit} exactly once, when no process of the run is left, even after a kill. */
  Run start(Launch launch, Consumer<Exit> onExit);

  /** Reads the output that this peer kept of a run, or answers null if it has none. */
  void readOutput(String taskId, int attempt, long offset, Consumer<@Nullable Output> onRead);

  /** One attempt at a task. The worker, not the runner, enforces the time limit. */
  record Launch(String taskId, int attempt, TaskRequest request) {}

  /**
   * How a run ended.
   *
   * @param output the tail of its output, marked if it was cut
   * @param peerFault why this peer could not run it, if the command is not to blame
   */
  record Exit(int code, String output, @Nullable String peerFault, boolean mayHaveRun) {
    public Exit(int code, String output, @Nullable String peerFault) {
      this(code, output, peerFault, true);
    }
  }

  /** A piece of a run's output, from {@code offset}, which is later than asked if some was cut. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Output(long offset, byte[] bytes, boolean ended) {}

  /** A running command. */
  interface Run {
    void kill();

    void freeze();

    void thaw();
  }
}
