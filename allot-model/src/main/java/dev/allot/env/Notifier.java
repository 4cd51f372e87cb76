package dev.allot.env;

import dev.allot.api.Job;
import dev.allot.api.Since;
import dev.allot.api.Task;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes notices of jobs to the operator's program. */
public interface Notifier {
  /** Calls back on the loop, exactly once, with whether the program has taken the notice. */
  void send(JobNotice notice, Consumer<Boolean> onSent);

  /** False if it can only ask other peers, which may have none either. */
  default boolean hasProgram() {
    return true;
  }

  /**
   * That a job has started or ended.
   *
   * @param title what its sender calls the job
   * @param state unfinished if it has just started
   * @param ranMs from its first start until its end
   */
  @Since(7)
  record JobNotice(
      String target,
      String lane,
      String job,
      String title,
      long jobId,
      Job.State state,
      long tasks,
      long unsuccessful,
      @Nullable Failure failure,
      long ranMs) {}

  /**
   * The first of a job's tasks that did not succeed. With a success, it says that all were skipped.
   */
  @Since(7)
  record Failure(String task, Task.State state, String reason) {}
}
