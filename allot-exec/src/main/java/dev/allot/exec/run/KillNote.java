package dev.allot.exec.run;

import static dev.allot.exec.linux.Libc.syscall;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.SECONDS;

import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.cell.CellProcesses;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Syscall;
import dev.allot.task.Outcome.Cause;
import java.io.IOException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The line that says why a task was killed, for a task that opens its own log. The peer opens no
 * name that the task chose. It copies the task's descriptor, so it can only append where that can.
 */
final class KillNote implements AutoCloseable {
  private static final int F_GETFL = 3;
  private static final int O_APPEND = 02000;

  /** Negative if the task asks for none. */
  private int number = -1;

  private @Nullable Descriptor log;

  KillNote(Runner.Launch launch) {
    Map<String, String> env = launch.process().env();
    String asked = env == null ? null : env.get(TaskRequest.KILL_NOTE_VARIABLE);
    if (asked != null && asked.matches("\\d{1,4}")) {
      number = Integer.parseInt(asked);
    }
  }

  /** Takes the log as soon as it is open, as its process may be gone before the kill is seen. */
  void follow(CellProcesses processes, long mainPidInCell) {
    if (number < 0 || log != null) {
      return;
    }
    for (long pid : processes.childrenKnownAs(List.of(mainPidInCell))) {
      try (Descriptor main = Descriptor.of("pidfd_open", syscall(Syscall.PIDFD_OPEN, pid, 0))) {
        Descriptor copy =
            Descriptor.of("pidfd_getfd", syscall(Syscall.PIDFD_GETFD, main.number(), number, 0));
        // The pid may have gone to another process before it was opened.
        if ((syscall(Syscall.FCNTL, copy.number(), F_GETFL) & O_APPEND) != 0
            && processes.childrenKnownAs(List.of(mainPidInCell)).contains(pid)) {
          log = copy;
        } else {
          copy.close();
        }
      } catch (IOException _) {
        // It is not open yet, or never will be.
      }
    }
  }

  /** In Slurm's words, which people search their logs for. */
  void write(String reason) {
    String now =
        DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
            LocalDateTime.now(ZoneId.systemDefault()).truncatedTo(SECONDS));
    String line =
        reason.startsWith("killed for lack of memory")
            ? "Detected an oom-kill event"
            : "*** JOB CANCELLED AT %s%s ***"
                .formatted(
                    now, reason.startsWith(Cause.TIME_LIMIT.reason) ? " DUE TO TIME LIMIT" : "");
    try {
      // A write to a pipe would wait for ever, if its reader is gone but another holds it open.
      if (log != null && syscall(Syscall.LSEEK, log.number(), 0, 1) >= 0) {
        log.write(UTF_8.encode("allot: error: %s (%s)\n".formatted(line, reason)));
      }
    } catch (IOException _) {
      // The result has the reason too.
    }
  }

  @Override
  public void close() {
    if (log != null) {
      log.close();
    }
  }
}
