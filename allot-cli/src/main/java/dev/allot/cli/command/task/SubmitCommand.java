package dev.allot.cli.command.task;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiException;
import dev.allot.api.Result;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.Connection;
import dev.allot.cli.command.ExitGuard;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.job.SentJob;
import dev.allot.cli.output.TaskText;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "submit", description = "Submit a task and print its id, or submit a job of many.")
public final class SubmitCommand extends Subcommand {
  /** For a task that did not succeed and has no failing exit code of its own. */
  private static final int NO_EXIT_CODE = 125;

  private static final int SURELY_WHOLE_CHARS = 1_000;
  private static final char REPLACEMENT_CHARACTER = '\ufffd';

  @Mixin final TaskOptions task = new TaskOptions();
  @Mixin final JobOptions job = new JobOptions();

  @Option(
      names = "--wait",
      description = "Print the task's output and exit with its code; for a job, wait for all.")
  boolean wait;

  @Mixin final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    checkOptions();
    AllotClient client = connection.open(host());
    TaskRequest template = task.template(host());
    return job.given() == 0 ? submitOne(client, template) : submitJob(client, template);
  }

  private void checkOptions() {
    if (job.given() > 1) {
      throw usage("give only one of --array, --each-line and --json-lines");
    }
    if (job.given() == 1 && task.key != null) {
      throw usage("a job's keys come from its name; give --job in place of --key");
    }
    if (task.lane == null && job.jsonLines == null) {
      throw usage("--lane is missing; `allot lanes` lists them");
    }
    boolean hasCommand = !task.command.isEmpty();
    boolean linesGiveWork = job.eachLine != null || job.jsonLines != null;
    boolean both = hasCommand && task.sleep != null;
    boolean neither = !hasCommand && task.sleep == null && !linesGiveWork;
    if (both || neither) {
      throw usage("give either a command after `--`, or --sleep");
    }
  }

  private int submitJob(AllotClient client, TaskRequest template) throws IOException {
    SentJob sent = job.send(client, template, host(), err());
    return sent.report(client, wait, out(), err()) ? OK : FAILED;
  }

  private int submitOne(AllotClient client, TaskRequest request) throws IOException {
    String id = idOf(client.submit(request));
    if (!wait) {
      out().println(id);
      return OK;
    }
    Task finished = await(client, id);
    Result result = requireNonNull(finished.result());
    printOutput(client, id, result);
    if (finished.state() == Task.State.SUCCEEDED) {
      return OK;
    }
    boolean hasFailingCode = result.exitCode() != null && result.exitCode() != 0;
    if (!hasFailingCode || result.reason() != null) {
      err().println("allot: task " + id + " " + Text.printable(TaskText.outcome(finished)));
    }
    return hasFailingCode ? requireNonNull(result.exitCode()) : NO_EXIT_CODE;
  }

  /** A result holds only the output's tail, as text. The rest is on the peer that ran the task. */
  private void printOutput(AllotClient client, String id, Result result) throws IOException {
    String tail = result.output();
    if (tail.length() >= SURELY_WHOLE_CHARS || tail.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      try {
        new OutputCopier(client, host().output(), err()).copy(id, result.attempt(), true);
        return;
      } catch (ApiException e) {
        err().println("allot: only the end of the output follows, as " + e.getMessage());
      }
    }
    out().print(tail);
    out().flush();
  }

  /** The task outlives this command, so whoever stops waiting is told its id. */
  private Task await(AllotClient client, String id) {
    String notice = "task " + id + " goes on; `allot task` shows it and `allot cancel` ends it";
    try (var _ = new ExitGuard(() -> err().println("allot: " + notice))) {
      return client.await(id);
    } catch (ApiException e) {
      throw new CommandException(e.getMessage() + "\n" + notice);
    }
  }

  private static String idOf(Submission submission) {
    String cause = submission.error() == null ? "" : ": " + submission.error().message();
    return switch (submission.status()) {
      case ACCEPTED, DUPLICATE -> requireNonNull(submission.id());
      case CONFLICT -> throw new CommandException("conflict" + cause);
      case REFUSED -> throw new CommandException("refused, and nothing was stored" + cause);
      case UNKNOWN ->
          throw new CommandException(
              "the outcome is unknown"
                  + cause
                  + "\nSending it again with --key "
                  + submission.key()
                  + " is safe.");
    };
  }
}
