package dev.allot.node.exec;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes the script that becomes a task's command. It runs after all privilege is given up. */
final class TaskScript {
  static final int CANNOT_RUN = 126;
  private static final Pattern SHELL_NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*");

  private TaskScript() {}

  static String of(Runner.Launch launch, String user, Path scratch, Path input) {
    List<String> command = requireNonNull(launch.request().command());
    String folder = quote(requireNonNullElse(launch.request().cwd(), "."));
    String program = quote(command.getFirst());
    List<String> lines = new ArrayList<>();
    lines.add("fail() { printf 'allot: %s: %s\\n' \"$2\" \"$3\"; exit \"$1\"; }");
    lines.add("exec <" + quote(input.toString()));
    lines.add("cd " + quote(scratch.toString()));
    lines.add(
        "cd -- %s 2>/dev/null || fail %s %s %s"
            .formatted(
                folder,
                CANNOT_RUN,
                quote("the account " + user + " cannot enter the working folder"),
                folder));
    lines.add("unset OLDPWD");

    List<String> words = new ArrayList<>();
    environment(launch, user, scratch)
        .forEach(
            (name, value) -> {
              if (SHELL_NAME.matcher(name).matches()) {
                lines.add("export " + quote(name + "=" + value));
              } else {
                words.add(name + "=" + value);
              }
            });
    // The shell cannot set other names. Only those go through env, whose arguments are public.
    if (!words.isEmpty()) {
      words.addAll(0, List.of("/usr/bin/env", "--"));
    }
    words.addAll(command);
    lines.add(
        "command -v -- %s >/dev/null || fail 127 'command not found' %s"
            .formatted(program, program));
    lines.add("exec " + words.stream().map(TaskScript::quote).collect(Collectors.joining(" ")));
    return String.join("\n", lines) + "\n";
  }

  private static Map<String, String> environment(Runner.Launch launch, String user, Path scratch) {
    TaskRequest request = launch.request();
    Map<String, String> environment = new TreeMap<>();
    environment.put("PATH", "/usr/local/bin:/usr/bin:/bin");
    environment.put("HOME", scratch.toString());
    environment.put("TMPDIR", scratch.toString());
    environment.put("USER", user);
    environment.putAll(ownEnvironment(request));
    environment.put("ALLOT_TASK_ID", launch.taskId());
    environment.put("ALLOT_TASK_KEY", requireNonNullElse(request.key(), ""));
    environment.put("ALLOT_LANE", request.lane());
    environment.put("ALLOT_ATTEMPT", Integer.toString(launch.attempt()));
    environment.put("ALLOT_SLOTS", Integer.toString(request.slotsOrDefault()));
    return environment;
  }

  private static Map<String, String> ownEnvironment(TaskRequest request) {
    return requireNonNullElse(request.env(), Map.of());
  }

  private static String quote(String text) {
    return "'" + text.replace("'", "'\\''") + "'";
  }
}
