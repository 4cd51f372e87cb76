package dev.allot.cli.local;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Starts the {@code allot} command from the same JDK and classes as this process. */
public final class Program {
  private static final String MAIN_CLASS = "dev.allot.cli.Main";
  private static final int CORES_TO_SPARE = 2;

  /** The kernel ties a child's death signal to the thread that spawned it; this one never ends. */
  private static final ExecutorService SPAWNER =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("spawner").daemon().factory());

  private Program() {}

  static Process startPeer(List<String> arguments, PeerSpec spec, PoolOptions options, Path log) {
    var flags = new ArrayList<>(flagsOf("peer"));
    flags.add("-Djava.library.path=" + home() + "/native:" + home() + "/native/META-INF/native");
    if (spec.workerOnly()) {
      flags.addAll(workerFlags());
    }
    flags.addAll(options.jvmFlags());
    flags.addAll(requireNonNullElse(spec.jvmFlags(), List.of()));

    var command = new ArrayList<String>();
    if (options.detached()) {
      command.add("setsid");
      command.addAll(SystemdScope.WRAPPER);
    } else {
      command.addAll(List.of("setpriv", "--pdeathsig", "KILL"));
    }
    command.addAll(
        javaCommand(
            flags,
            wholeClassPath(),
            requireNonNullElse(options.mainClass(), MAIN_CLASS),
            arguments));
    var builder =
        new ProcessBuilder(command)
            .redirectInput(Path.of("/dev/null").toFile())
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .redirectErrorStream(true);
    return CompletableFuture.supplyAsync(() -> start(builder), SPAWNER).join();
  }

  /** Runs a short command to its end, and returns its standard output. */
  static String run(List<String> arguments) {
    return outputOf(
        javaCommand(
            flagsOf("command"), commandsJar() + ":" + wholeClassPath(), MAIN_CLASS, arguments));
  }

  /**
   * Runs another main class as a short command is run, with more flags and only these variables.
   */
  public static void run(
      Class<?> main,
      List<String> moreFlags,
      List<String> arguments,
      Map<String, String> variables) {
    var flags = new ArrayList<>(flagsOf("command"));
    flags.addAll(moreFlags);
    var builder = new ProcessBuilder(javaCommand(flags, commandsJar(), main.getName(), arguments));
    builder.environment().clear();
    builder.environment().putAll(variables);
    builder.environment().put("LC_ALL", "C.UTF-8");
    outputOf(builder);
  }

  static void signal(long pid, String signal) {
    outputOf(List.of("sh", "-c", "kill -s " + signal + " " + pid));
  }

  static String outputOf(List<String> command) {
    return outputOf(new ProcessBuilder(command));
  }

  private static String outputOf(ProcessBuilder builder) {
    Process process = start(builder);
    try {
      String output = process.inputReader().readAllAsString();
      String errors = process.errorReader().readAllAsString();
      if (process.onExit().join().exitValue() != 0) {
        throw new LocalPoolException(errors.strip());
      }
      return output.strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The flags that {@code bin/allot} gives to this kind of process. */
  private static List<String> flagsOf(String kind) {
    var flags = new ArrayList<String>();
    flags.add("@" + home().resolve("conf/common.jvm.options"));
    flags.add("-Dallot.home=" + home());
    flags.add("@" + home().resolve("conf/" + kind + ".jvm.options"));
    Path cache = home().resolve("lib/" + kind + ".aot");
    if (Files.exists(cache)) {
      flags.add("-XX:AOTCache=" + cache);
    }
    return flags;
  }

  /** Where stable peers share a few cores, they can spare no more for compiling than a worker. */
  public static List<String> flagsIfCrowded(int peers) {
    return Runtime.getRuntime().availableProcessors() >= CORES_TO_SPARE * peers
        ? List.of()
        : workerFlags();
  }

  /** They are read here, as a pool keeps its flags, and may outlive this build's folder. */
  private static List<String> workerFlags() {
    try (var lines = Files.lines(home().resolve("conf/worker.jvm.options"))) {
      return lines.filter(line -> line.startsWith("-")).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A cache serves only a class path that begins as it did in training. */
  private static String wholeClassPath() {
    return System.getProperty("java.class.path").replace(commandsJar() + ":", "");
  }

  private static String commandsJar() {
    return home() + "/lib/commands.jar";
  }

  private static Path home() {
    return Path.of(requireNonNull(System.getProperty("allot.home"), "allot.home is not set"));
  }

  private static List<String> javaCommand(
      List<String> flags, String classPath, String mainClass, List<String> arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(flags);
    command.addAll(List.of("-cp", classPath, mainClass));
    command.addAll(arguments);
    return command;
  }

  private static Process start(ProcessBuilder builder) {
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
