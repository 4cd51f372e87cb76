package dev.allot.node;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.allot.api.Job;
import dev.allot.api.Times;
import dev.allot.env.Notifier;
import dev.allot.exec.health.OperatorProgram;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The operator's {@code --notify-program}, called as Slurm calls its MailProg. It runs as the peer
 * does, so users' text reaches it only as whole arguments and variables, and never as its input,
 * where {@code mail} would read commands.
 */
final class NotifyProgram implements Notifier {
  private static final Duration LIMIT = Duration.ofSeconds(30);
  private static final int MOST_CHARS = 400;

  private final Path program;
  private final Executor loop;
  private final Log log;

  NotifyProgram(Path program, Executor loop, Log log) {
    this.program = program.toAbsolutePath();
    this.loop = loop;
    this.log = log;
  }

  @Override
  public void send(JobNotice notice, Consumer<Boolean> onSent) {
    Thread.ofPlatform()
        .daemon()
        .name("notify")
        .start(
            () -> {
              String trouble = run(notice);
              if (trouble != null) {
                log.sayRarely(
                    "notify",
                    "the notice of job %d to %s is tried again later, as %s %s"
                        .formatted(notice.jobId(), notice.target(), program, trouble));
              }
              loop.execute(() -> onSent.accept(trouble == null));
            });
  }

  private @Nullable String run(JobNotice notice) {
    var builder =
        OperatorProgram.builder(program, "-s", plain(subjectOf(notice)), notice.target())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    variablesOf(notice).forEach((name, value) -> builder.environment().put(name, plain(value)));
    try {
      Process process = builder.start();
      if (process.waitFor(LIMIT)) {
        return process.exitValue() == 0 ? null : "exited with " + process.exitValue();
      }
      OperatorProgram.kill(process);
      return "did not end within " + LIMIT.toSeconds() + " s";
    } catch (IOException | InterruptedException e) {
      return "could not be run: " + e.getMessage();
    }
  }

  private static String plain(String text) {
    return Ascii.truncate(CharMatcher.javaIsoControl().replaceFrom(text, ' '), MOST_CHARS, "...");
  }

  private static String wordOf(JobNotice notice) {
    if (notice.state() == Job.State.SUCCEEDED && notice.failure() != null) {
      return "skipped";
    }
    return notice.state() == Job.State.UNFINISHED
        ? "started"
        : notice.state().name().toLowerCase(Locale.ROOT);
  }

  private static String subjectOf(JobNotice notice) {
    String job = "allot job %d (%s) ".formatted(notice.jobId(), notice.title());
    if (!notice.state().ended()) {
      return job + "started";
    }
    String part =
        notice.tasks() > 1 && notice.unsuccessful() > 0
            ? " in %d of %d tasks".formatted(notice.unsuccessful(), notice.tasks())
            : "";
    return job
        + (notice.state() == Job.State.UNKNOWN ? "ended in doubt" : wordOf(notice))
        + part
        + (notice.ranMs() == 0 ? "" : " after " + Times.roughly(notice.ranMs()))
        + (notice.failure() == null ? "" : ": " + notice.failure().reason());
  }

  private static Map<String, String> variablesOf(JobNotice notice) {
    Failure failure = notice.failure();
    Duration ran = Duration.ofMillis(notice.ranMs());
    String days = ran.toDays() == 0 ? "" : ran.toDays() + "-";
    return Map.of(
        "ALLOT_LANE", notice.lane(),
        "ALLOT_JOB", notice.job(),
        "ALLOT_JOB_ID", Long.toString(notice.jobId()),
        "ALLOT_JOB_STATE", wordOf(notice),
        "ALLOT_FAILED_TASK", failure == null ? "" : failure.task(),
        "ALLOT_FAILURE", failure == null ? "" : failure.reason(),
        "SLURM_JOB_ID", Long.toString(notice.jobId()),
        "SLURM_JOB_NAME", notice.title(),
        "SLURM_JOB_STATE",
            failure != null
                ? slurmStateOf(failure)
                : switch (notice.state()) {
                  case UNFINISHED, INCOMPLETE -> "RUNNING";
                  case SUCCEEDED -> "COMPLETED";
                  case FAILED, UNKNOWN -> "FAILED";
                },
        "SLURM_JOB_RUN_TIME",
            days
                + "%02d:%02d:%02d"
                    .formatted(ran.toHoursPart(), ran.toMinutesPart(), ran.toSecondsPart()));
  }

  private static String slurmStateOf(Failure failure) {
    return switch (failure.state()) {
      case CANCELLED -> "CANCELLED";
      case LOST -> "NODE_FAIL";
      default ->
          failure.reason().startsWith("over its time limit")
              ? "TIMEOUT"
              : failure.reason().startsWith("killed for lack of memory")
                  ? "OUT_OF_MEMORY"
                  : "FAILED";
    };
  }
}
