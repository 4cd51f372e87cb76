package dev.allot.slurm.submit;

import static java.util.stream.Collectors.joining;

import dev.allot.client.ClientConfig;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmOptions;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Reads {@code --export}: which of the caller's variables a job gets. */
final class ExportOption {
  /** These describe the caller's own process, or the job in which it runs. */
  private static final Pattern NOT_PASSED =
      Pattern.compile(
          "_|SHLVL|PWD|OLDPWD|HOSTNAME|ALLOT_(TASK_.*|JOB_ID|HOSTS|ITEM|LANE|ATTEMPT|KILL_NOTE_FD|SLOTS|DEVICES_.*|SLURM_.*)");

  /** These go only if they are named. An index always does, as it hands a stage its item. */
  private static final Pattern OF_OUTER_JOB =
      Pattern.compile(
          "SLURM_((JOB|ARRAY(?!_TASK_ID$)|STEP|MEM_PER|CPUS|GPUS|NTASKS).*|NPROCS|RESTART_COUNT|OPEN_MODE)");

  /** Without HOME, {@code ~} would be a scratch folder. */
  private static final Set<String> ALWAYS_PASSED = Set.of("HOME", "USER", "LOGNAME", "SHELL");

  private static final String DEFAULT_PATH = "/usr/local/bin:/usr/bin:/bin";

  private ExportOption() {}

  static boolean passesAll(List<String> entries) {
    return entries.isEmpty() || entries.stream().anyMatch("ALL"::equalsIgnoreCase);
  }

  /** A value in quotes may hold commas. */
  static List<String> entries(SlurmOptions options) {
    return Pattern.compile("([^,=]+=)([\"'])(.*?)\\2(?=,|$)|[^,]+")
        .matcher(options.value("export").orElse(""))
        .results()
        .map(entry -> entry.group(1) == null ? entry.group() : entry.group(1) + entry.group(3))
        .toList();
  }

  static Map<String, String> variables(
      SlurmOptions options, SlurmCaller caller, Consumer<String> warn) {
    List<String> entries = entries(options);
    boolean all = passesAll(entries);
    Map<String, String> passed = new TreeMap<>();
    caller
        .environment()
        .forEach(
            (name, value) -> {
              boolean wanted =
                  (all && !OF_OUTER_JOB.matcher(name).matches())
                      || entries.contains(name)
                      || ALWAYS_PASSED.contains(name);
              if (!wanted
                  || NOT_PASSED.matcher(name).matches()
                  || value.equals(StepPlan.BARS_TO_MPI.get(name))) {
                return;
              }
              if ((name + value).contains("\uFFFD")) {
                warn.accept("the variable " + name + " is left out, as it is not UTF-8");
              } else {
                passed.put(name, value);
              }
            });
    // The scratch folder of the caller's job goes when that ends.
    caller
        .variable(SlurmCaller.STEPS_VARIABLE)
        .map(steps -> steps.replaceFirst("[^/]*$", ""))
        .ifPresent(
            scratch ->
                passed
                    .entrySet()
                    .removeIf(
                        each ->
                            each.getKey().matches("HOME|TMPDIR")
                                && (each.getValue() + "/").startsWith(scratch)));
    passed.putAll(
        poolOf(caller, entries.stream().noneMatch(entry -> entry.matches("(?i)NONE|NIL"))));
    for (String entry : entries) {
      String[] parts = entry.split("=", 2);
      if (parts.length == 2) {
        passed.put(parts[0], parts[1]);
      }
    }
    String path = passed.getOrDefault("PATH", DEFAULT_PATH);
    caller
        .variable(SlurmCaller.SHIMS_VARIABLE)
        .filter(shims -> !List.of(path.split(":", -1)).contains(shims))
        .ifPresent(shims -> passed.put("PATH", shims + ":" + path));
    return passed;
  }

  /** The job may have another working folder, and cannot see the folder of a local pool. */
  private static Map<String, String> poolOf(SlurmCaller caller, boolean withToken) {
    ClientConfig pool = caller.client().config();
    Map<String, String> variables = new TreeMap<>();
    variables.put("ALLOT_URL", pool.urls().stream().map(URI::toString).collect(joining(",")));
    if (withToken) {
      variables.put("ALLOT_TOKEN", pool.token());
    }
    caller
        .variable("ALLOT_CA")
        .ifPresent(file -> variables.put("ALLOT_CA", caller.folder().resolve(file).toString()));
    return variables;
  }
}
