package dev.allot.cli.command.task;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.input.MakeFlags;
import dev.allot.cli.job.ArraySource;
import dev.allot.cli.job.OtherSchedulers;
import dev.allot.cli.job.Placeholder;
import dev.allot.cli.job.PlaceholderCheck;
import dev.allot.cli.job.SentJob;
import dev.allot.cli.job.SoleTask;
import dev.allot.cli.job.Templates;
import dev.allot.cli.job.Uploads;
import dev.allot.cli.output.Warnings;
import dev.allot.client.AllotClient;
import dev.allot.slurm.common.SlurmCluster;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "submit", description = "Submit a task and print its id, or submit a job of many.")
public final class SubmitCommand extends Subcommand {
  @Mixin final TaskOptions task = new TaskOptions();
  @Mixin final JobOptions job = new JobOptions();

  @Option(
      names = "--wait",
      description = "Pass on the task's output and its exit code; for a job, wait for all.")
  boolean wait;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();

  /** The others stream output, read files on a pool of threads, or run a program. */
  @Override
  public boolean canShareJvm() {
    return !wait
        && task.send == null
        && task.image == null
        && job.jsonLines == null
        && host().variable(MakeFunction.PID_VARIABLE).isEmpty();
  }

  @Override
  public Integer call() throws IOException {
    checkOptions();
    if (MakeFunction.isCaller(host())) {
      return MakeFunction.runHere(task.command, host());
    }
    AllotClient client = connection.open(host());
    if (task.lane == null && job.jsonLines == null) {
      task.lane = onlyLane(client);
    }
    var warn = new Warnings(err());
    TaskRequest template = task.template(host(), warn);
    if (readersOfInput() == 0
        && task.stdinFile == null
        && task.sleep == null
        && host().stdio().inputIsFed()) {
      err().println("allot: piped input is not sent to the task; `--stdin -` sends it");
    }
    Set<String> added = job.array == null ? Set.of() : Set.of(ArraySource.SLURM_INDEX);
    OtherSchedulers.check(Templates.withFolderLocated(template), added, warn);
    return job.given() == 0 ? submitOne(client, template) : submitJob(client, template);
  }

  private String onlyLane(AllotClient client) {
    List<String> lanes = SlurmCluster.accounts(client);
    if (lanes.size() != 1) {
      throw usage("--lane is missing; `allot lanes` lists them");
    }
    return lanes.getFirst();
  }

  private void checkOptions() {
    if (job.given() > 1) {
      throw usage("give only one of --array, --each-line and --json-lines");
    }
    if (job.given() == 1 && task.key != null) {
      throw usage("a job's keys come from its name; give --job in place of --key");
    }
    if (job.placeholder != null && job.given() == 0) {
      throw usage("--placeholder needs --array, --each-line or --json-lines");
    }
    if (job.placeholder != null && job.placeholder.isBlank()) {
      throw usage("--placeholder needs some text, such as @@");
    }
    if (task.append != null
        && task.stdout == null
        && task.stderr == null
        && job.jsonLines == null) {
      throw usage("--append needs --stdout or --stderr");
    }
    if (task.hold != null && task.job == null && job.given() == 0) {
      throw usage("--hold needs --job, as `allot job release` takes a job's name");
    }
    if (task.notifyOn != null && task.notifyTo == null && job.jsonLines == null) {
      throw usage("--notify-on needs --notify");
    }
    if (task.notifyTo != null && task.job == null && job.given() == 0) {
      throw usage("--notify needs --job, which names the task in the notice");
    }
    if (task.afterEach != null && job.given() == 0) {
      throw usage("--after-each needs --array, --each-line or --json-lines");
    }
    if (task.cwd != null && (task.send != null || task.collect != null || task.inputFrom != null)) {
      throw usage(
          "--send, --collect and --input-from use the task's own working folder, so leave out --cwd");
    }
    if (readersOfInput() > 1) {
      throw usage("only one option can read standard input");
    }
    boolean hasCommand = !task.command.isEmpty() || task.scriptFile != null;
    boolean linesGiveWork = job.eachLine != null || job.jsonLines != null;
    boolean both = hasCommand && task.sleep != null;
    boolean neither = !hasCommand && task.sleep == null && !linesGiveWork;
    if (both || neither) {
      throw usage("give either a command after `--`, or --script, or --sleep");
    }
  }

  private Placeholder placeholder() {
    return job.placeholder(task.typedVariables());
  }

  private long readersOfInput() {
    return Stream.of(task.stdinFile, task.scriptFile, job.eachLine, job.jsonLines)
        .filter(file -> file != null && List.of("-", "/dev/stdin").contains(file.toString()))
        .count();
  }

  private int submitJob(AllotClient client, TaskRequest template) throws IOException {
    SentJob sent = job.send(client, template, placeholder(), host(), err());
    return sent.report(client, wait, out(), err()) ? OK : FAILED;
  }

  private int submitOne(AllotClient client, TaskRequest template) throws IOException {
    new PlaceholderCheck(template, placeholder(), new Warnings(err())).ofOneTask();
    TaskRequest request =
        Templates.withFilesLocated(
                Templates.withFolderLocated(new Uploads(client, err()).of(template)))
            .followed(wait ? true : null)
            .build();
    if (!wait) {
      out().println(idOf(send(client, request)));
      return OK;
    }
    var waiter = new TaskWaiter(client, host().stdio(), err());
    String target = host().environment().get(MakeFlags.TARGET_VARIABLE);
    return target == null
        ? waiter.await(idOf(send(client, request)), request)
        : new MakeLine(client, target, host().environment(), err())
            .run(() -> send(client, request), waiter, request);
  }

  private Submission send(AllotClient client, TaskRequest request) {
    boolean resumes = request.job() != null && request.key() == null;
    Submission sent = resumes ? SoleTask.send(client, request) : client.submit(request);
    if (resumes && sent.status() == Submission.Status.DUPLICATE) {
      err()
          .println(
              "allot: the job has this task already; to run it anew, give another --job or a --key");
    }
    return sent;
  }

  static String idOf(Submission submission) {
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
