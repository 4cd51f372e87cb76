package dev.allot.cli.command.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.TaskRequest;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.Host;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that describe a task. */
final class TaskOptions {
  private static final int MAX_STDIN_BYTES = 1 << 20;

  @Option(
      names = "--lane",
      paramLabel = "LANE",
      description = "The lane, such as batch or interactive/search.")
  @Nullable String lane;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "A lane accepts each key once. Default: a random one.")
  @Nullable String key;

  @Option(names = "--job", paramLabel = "NAME", description = "The job that the tasks belong to.")
  @Nullable String job;

  @Option(
      names = "--sleep",
      paramLabel = "TIME",
      description = "In place of a command: only hold a slot, as for 200ms.")
  @Nullable Duration sleep;

  @Option(
      names = "--env",
      paramLabel = "NAME[=VALUE]",
      description = "Set a variable. A bare NAME passes yours on.")
  List<String> variables = new ArrayList<>();

  @Option(names = "--cwd", paramLabel = "DIR", description = "The working folder, on the peer.")
  @Nullable Path cwd;

  @Option(
      names = "--stdin",
      paramLabel = "FILE",
      description = "Text for its standard input; - passes yours on.")
  @Nullable Path stdinFile;

  @Option(
      names = "--time-limit",
      paramLabel = "TIME",
      description = "End it after this long, as in 10m.")
  @Nullable Duration timeLimit;

  @Option(
      names = "--priority",
      paramLabel = "N",
      description = "Higher starts first, within the lane. Default: 0.")
  @Nullable Integer priority;

  @Option(
      names = "--slots",
      paramLabel = "N",
      description = "Slots that it takes, on one peer. Default: 1.")
  @Nullable Integer slots;

  @Option(
      names = "--needs",
      paramLabel = "LABEL",
      split = ",",
      description = "A label that its peer must have.")
  @Nullable List<String> needs;

  @Option(
      names = "--retries",
      paramLabel = "N",
      description = "Reruns if the command fails. A lost peer uses none.")
  @Nullable Integer retries;

  @Option(
      names = "--at-most-once",
      description = "If its peer dies, end as lost rather than run again.")
  @Nullable Boolean atMostOnce;

  @Parameters(
      paramLabel = "COMMAND",
      description = "The program and its arguments, run with no shell.")
  List<String> command = new ArrayList<>();

  /** The task as far as the options describe it. Its lane is empty if they name none. */
  TaskRequest template(Host host) throws IOException {
    return TaskRequest.builder(requireNonNullElse(lane, ""))
        .key(key)
        .command(command.isEmpty() ? null : command)
        .sleepMs(sleep == null ? null : sleep.toMillis())
        .env(variables.isEmpty() ? null : environment(host))
        .cwd(cwd == null ? null : cwd.toAbsolutePath().normalize().toString())
        .stdin(stdinFile == null ? null : readStdin(stdinFile, host))
        .timeLimitMs(timeLimit == null ? null : timeLimit.toMillis())
        .priority(priority)
        .slots(slots)
        .needs(needs)
        .retries(retries)
        .atMostOnce(atMostOnce)
        .job(job)
        .build();
  }

  private Map<String, String> environment(Host host) {
    var environment = new TreeMap<String, String>();
    for (String variable : variables) {
      String[] parts = variable.split("=", 2);
      String value = parts.length == 2 ? parts[1] : host.environment().get(variable);
      if (value == null) {
        throw new CommandException(
            "--env " + variable + ": that variable is not set here; write NAME=VALUE");
      }
      environment.put(parts[0], value);
    }
    return environment;
  }

  private static String readStdin(Path file, Host host) throws IOException {
    try (InputStream in = host.open(file)) {
      byte[] bytes = in.readNBytes(MAX_STDIN_BYTES + 1);
      if (bytes.length > MAX_STDIN_BYTES) {
        throw new CommandException(
            "--stdin " + file + " is too large to travel with a task; put it on shared storage");
      }
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new CommandException("--stdin " + file + " is not UTF-8 text");
    }
  }
}
