package dev.allot.slurm.common;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Task;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** The states that a job can have here. None stands for "unknown", which tools take for success. */
public enum SlurmState {
  PENDING("PD", Task.State.WAITING),
  /** Also while the pool has suspended it, as that passes, and tools take SUSPENDED for an end. */
  RUNNING("R", Task.State.RUNNING),
  COMPLETED("CD", Task.State.SUCCEEDED),
  CANCELLED("CA", Task.State.CANCELLED),
  FAILED("F", Task.State.FAILED),
  TIMEOUT("TO", Task.State.FAILED),
  OUT_OF_MEMORY("OOM", Task.State.FAILED),
  NODE_FAIL("NF", Task.State.LOST);

  /** Slurm's other states, which may be asked for. */
  private static final String NEVER =
      "PREEMPTED|PR|BOOT_FAIL|BF|DEADLINE|DL|COMPLETING|CG|CONFIGURING|CF|RESIZING|RS|RESV_DEL_HOLD|RD"
          + "|REQUEUED|RQ|REQUEUE_FED|RF|REQUEUE_HOLD|RH|REVOKED|RV|SIGNALING|SI|SPECIAL_EXIT|SE"
          + "|STAGE_OUT|SO|STOPPED|ST|SUSPENDED|S";

  private final String code;
  private final Task.State inPool;

  SlurmState(String code, Task.State inPool) {
    this.code = code;
    this.inPool = inPool;
  }

  static SlurmState of(Task task) {
    String reason = task.result() == null ? "" : requireNonNullElse(task.result().reason(), "");
    return switch (task.state()) {
      case WAITING -> PENDING;
      case RUNNING -> RUNNING;
      case SUCCEEDED -> COMPLETED;
      case CANCELLED -> CANCELLED;
      case LOST -> NODE_FAIL;
      case FAILED ->
          reason.startsWith("over its time limit")
              ? TIMEOUT
              : reason.startsWith("killed for lack of memory") ? OUT_OF_MEMORY : FAILED;
    };
  }

  public static Set<SlurmState> parse(List<String> names) {
    Set<SlurmState> states = EnumSet.noneOf(SlurmState.class);
    for (String typed : names) {
      String name = typed.toUpperCase(Locale.ROOT);
      List<SlurmState> meant =
          Stream.of(values())
              .filter(each -> List.of("ALL", each.name(), each.code).contains(name))
              .toList();
      if (meant.isEmpty() && !name.matches(NEVER)) {
        throw new SlurmError("Invalid job state specified: " + typed);
      }
      states.addAll(meant);
    }
    return states;
  }

  public static Set<SlurmState> unfinished() {
    return EnumSet.of(PENDING, RUNNING);
  }

  public boolean hasEnded() {
    return inPool != Task.State.WAITING && !isOnAPeer();
  }

  public boolean isOnAPeer() {
    return inPool == Task.State.RUNNING;
  }

  public String code() {
    return code;
  }

  Task.State inPool() {
    return inPool;
  }
}
