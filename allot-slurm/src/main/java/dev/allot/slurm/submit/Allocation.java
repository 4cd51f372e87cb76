package dev.allot.slurm.submit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.client.AllotClient;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmJob;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmTag;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * A job that runs nothing itself, and lasts while its holder is inside it. It never starts again,
 * and ends a minute after its holder has gone.
 *
 * @param variables those that it was sent with
 */
record Allocation(JobVisit visit, Map<String, String> variables) {
  /** The holder's code inside the job begins with this. */
  static final String HOLD =
      "exec 9>>\"$ALLOT_SLURM_STEPS/held\" && command -p flock -s 9 || exit\n";

  /** It ends with this, which gives the last command's exit code to the job. */
  static final String RELEASE =
      "allot_code=$?; echo $allot_code >|\"$ALLOT_SLURM_STEPS/code\"; exit $allot_code\n";

  private static final Duration FIRST_PAUSE = Duration.ofMillis(20);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

  /** What is done in the job. It returns the command's exit code. */
  interface Use {
    int run(Allocation allocation) throws IOException;
  }

  /** The job is cancelled if the use throws, or this process is told to end. */
  static int hold(String tool, String name, SlurmOptions given, SlurmCaller caller, Use use)
      throws IOException {
    SlurmOptions options = given.over(List.of(new SlurmOptions.Setting("no-requeue", "")));
    var job =
        new SlurmSubmission(
            options, name, caller, warning -> caller.say(tool + ": warning: " + warning));
    options.operands().stream().findFirst().ifPresent(word -> job.tag(SlurmTag.COMMAND, word));
    SlurmSender sender = job.sender(tool);
    SlurmSender.Sent sent =
        sender.send(job.tasks(JobShell.resource("hold.sh"), List.of(), new byte[0]));
    TaskRequest request = sent.tasks().getFirst();
    long id = requireNonNull(sent.first().jobId());
    try {
      return sender.cancellingIfStopped(
          () -> {
            Task task = awaitStart(tool, id, requireNonNull(sent.first().id()), options, caller);
            var running = SlurmJob.of(task, id, requireNonNullElse(task.tags(), Map.of()));
            var visit = new JobVisit(caller, options, running);
            try {
              return use.run(new Allocation(visit, requireNonNull(request.env())));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  private static Task awaitStart(
      String tool, long job, String id, SlurmOptions options, SlurmCaller caller) {
    AllotClient client = caller.patientClient();
    boolean told = options.has("quiet");
    for (long pauseNanos = FIRST_PAUSE.toNanos(); ; pauseNanos *= 2) {
      Task task = client.task(id);
      if (task.result() != null) {
        String reason = task.result().reason();
        throw new SlurmError(
            "Job allocation " + job + " has been revoked" + (reason == null ? "" : ": " + reason));
      } else if (task.state() == Task.State.RUNNING) {
        return task;
      }
      if (pauseNanos >= LONGEST_PAUSE.toNanos()) {
        pauseNanos = LONGEST_PAUSE.toNanos();
        if (!told) {
          caller.say(tool + ": job " + job + " queued and waiting for resources");
          told = true;
        }
      }
      LockSupport.parkNanos(pauseNanos);
    }
  }
}
