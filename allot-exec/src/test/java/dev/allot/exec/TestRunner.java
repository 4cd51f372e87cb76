package dev.allot.exec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.allot.api.FirstSender;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Sender;
import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.env.TaskName;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.ExecConfig;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.ProcessTree;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.limit.Cgroup;
import dev.allot.log.Log;
import dev.allot.spec.TaskSpec;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A runner with a key file and a data folder to hide, called in a blocking style. */
public final class TestRunner implements AutoCloseable {
  public record Started(TaskName name, Runner.Run run, CompletableFuture<Runner.Exit> exit) {
    public String id() {
      return name.id();
    }

    public void measure() {
      CompletableFuture<Void> measured = new CompletableFuture<>();
      run.measure(() -> measured.complete(null));
      CompletableFuture.anyOf(measured, exit).join();
    }
  }

  /** What the runner may use of the host. */
  public record Means(Isolation isolation, boolean cgroups) {}

  static final int SLOTS = 4;

  public final Path key;
  public final Path data;

  /** Is hidden too, and does not exist at first. */
  public final Path secret;

  public final ProcessRunner runner;

  public TestRunner(Path folder, Isolation isolation) throws IOException {
    this(folder, new Means(isolation, true));
  }

  public TestRunner(Path folder, Means means) throws IOException {
    this(folder, means, TaskUsers.DEFAULT, TaskLimits.DEFAULT);
  }

  public TestRunner(Path folder, Means means, TaskUsers users, TaskLimits limits)
      throws IOException {
    this(folder, means, users, limits, SLOTS);
  }

  /** The secrets are open to all by their modes, so that only the runner protects them. */
  public TestRunner(Path folder, Means means, TaskUsers users, TaskLimits limits, int slots)
      throws IOException {
    Folders.create(folder, "rwxr-xr-x");
    key = Folders.replace(folder.resolve("pool key"), "SECRET", "rw-r--r--");
    data = Folders.create(folder.resolve("data"), "rwxr-xr-x");
    Folders.replace(data.resolve("store"), "SECRET", "rw-r--r--");
    secret = folder.resolve("secrets/current");
    List<Path> hidden = List.of(key, data, secret);
    boolean isolate = means.isolation() != Isolation.NONE;
    ExecConfig config =
        new ExecConfig(
            data.resolve("tasks"), folder.resolve(".."), hidden, slots, isolate, users, limits);
    runner =
        ProcessRunner.open(
            config, means::isolation, means.cgroups(), Runnable::run, new Log(System.err::println));
  }

  public static TaskRequest shell(String lane, String script, Object... arguments) {
    List<String> command = new ArrayList<>(List.of("sh", "-c", script, "sh"));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    return TaskRequest.command(lane, "key", command);
  }

  public static TaskRequest request(
      List<String> command, Map<String, String> env, String cwd, String stdin) {
    return TaskRequest.builder("a")
        .key("key")
        .command(command)
        .env(env)
        .cwd(cwd)
        .stdin(stdin)
        .build();
  }

  /** As a gateway does for the admin's rerun. */
  public static TaskRequest sentBy(Sender sender, TaskRequest task) {
    return task.toBuilder()
        .firstSender(new FirstSender(sender.name(), sender.account(), null))
        .build();
  }

  private static Sender senderOf(TaskRequest task) {
    FirstSender first = task.firstSender();
    return first == null ? null : new Sender(first.name(), first.account());
  }

  /** The lane's id comes from its name. */
  public static Runner.Launch launch(TaskRequest request, String account) {
    return launch(request, account, 1);
  }

  private static Runner.Launch launch(TaskRequest request, String account, double speed) {
    int laneId = Math.floorMod(request.lane().hashCode(), 1000);
    long memoryMb = request.memoryMb() == null ? 1024 : request.memoryMb();
    return launch(UUID.randomUUID().toString(), 2, request, laneId, account, memoryMb)
        .withSpeed(speed);
  }

  /** A request's {@code ALLOT_DEVICES_GPU} names the GPUs that its peer gives it. */
  public static Runner.Launch launch(
      String id, int attempt, TaskRequest request, int laneId, String account, long memoryMb) {
    String gpus = request.env() == null ? null : request.env().get("ALLOT_DEVICES_GPU");
    Map<String, List<String>> devices =
        gpus == null
            ? Map.of()
            : Map.of("gpu", Splitter.on(',').omitEmptyStrings().splitToList(gpus));
    return Runner.Launch.of(
        id,
        0,
        attempt,
        TaskSpec.of(request, senderOf(request)),
        request.slotsOrDefault(),
        devices,
        laneId,
        account,
        memoryMb);
  }

  public Started start(TaskRequest request) {
    return start(launch(request, null));
  }

  public Started start(TaskRequest request, double speed) {
    return start(launch(request, null, speed));
  }

  public Started start(Runner.Launch launch) {
    CompletableFuture<Runner.Exit> exit = new CompletableFuture<>();
    return new Started(launch.name(), runner.start(launch, exit::complete), exit);
  }

  /** Asserts an end that is the command's own, with nothing on standard error. */
  public static void assertEnded(Runner.Exit exit, int code, String output) {
    assertThat(exit)
        .usingRecursiveComparison()
        .ignoringFields("cpuMs", "peakMemoryMb", "keptFromCpuMs", "heldUpMicros", "endedAgoMicros")
        .isEqualTo(Runner.Exit.of(code, output));
  }

  /** Asserts an end by {@link Runner.Run#kill}, with no other cause. */
  static void assertKilled(Runner.Exit exit) {
    assertThat(exit)
        .extracting("code", "killed", "output", "errors", "reason", "peerFault")
        .containsExactly(137, true, "", "", null, null);
  }

  static Process startJava(Class<?> main, Object... arguments) throws IOException {
    return new ProcessBuilder(java(main, arguments)).redirectError(Redirect.INHERIT).start();
  }

  public static List<String> java(Class<?> main, Object... arguments) {
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    return command;
  }

  /** What a script prints outside any cell. */
  public static String onHost(String script, Object... arguments) throws IOException {
    Process process =
        new ProcessBuilder(shell("", script, arguments).command())
            .redirectErrorStream(true)
            .start();
    return new String(process.getInputStream().readAllBytes(), UTF_8).strip();
  }

  public Runner.Exit run(TaskRequest request) {
    return start(request).exit().join();
  }

  public Runner.Exit sh(String script, Object... arguments) {
    return run(shell("a", script, arguments));
  }

  /** Both streams, one after the other. */
  public String said(String script, Object... arguments) {
    Runner.Exit exit = sh(script, arguments);
    return exit.errors() + exit.output();
  }

  public Runner.Output read(Started task, long offset) {
    CompletableFuture<Runner.Output> output = new CompletableFuture<>();
    runner.readOutput(
        task.name(), OutputQuery.of(2, Output.Stream.STDOUT, offset), output::complete);
    return output.join();
  }

  public String printed(Started task) {
    return new String(read(task, 0).bytes(), UTF_8);
  }

  /** Lets the lease run out, and waits until the kernel has frozen this runner's cells. */
  public void lapse() throws InterruptedException {
    runner.renewLease(1);
    await(TestRunner::anyTaskIsFrozen);
  }

  private static boolean anyTaskIsFrozen() {
    for (long pid : ProcessTree.descendants(ProcessHandle.current().pid())) {
      try {
        List<String> groups = Files.readAllLines(Path.of("/proc/" + pid, "cgroup"));
        Cgroup group = Cgroup.of(Cgroup.UNIFIED, groups, Path.of("/sys/fs/cgroup"));
        if (group.read("cgroup.events").contains("frozen 1")) {
          return true;
        }
      } catch (IOException _) {
        // It has ended, or is in the topmost group.
      }
    }
    return false;
  }

  /** Those of this process's runners. */
  public static List<ProcessHandle> janitors() {
    return ProcessHandle.current()
        .children()
        .filter(child -> ProcessTree.name(child.pid()).equals("allot-janitor"))
        .toList();
  }

  /** The test's time-out ends a wait that is in vain. */
  public static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  /** A length of sleep by which a test knows its own processes. */
  public static String uniqueSeconds() {
    return "300." + new SplittableRandom().nextInt(100_000_000, 1_000_000_000);
  }

  public static List<ProcessHandle> sleepers(String seconds) {
    return ProcessHandle.allProcesses()
        .filter(process -> commandLine(process).equals("sleep\0" + seconds + "\0"))
        .toList();
  }

  /** Java's own needs the right to trace, which root in a container lacks. */
  private static String commandLine(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"));
    } catch (IOException _) {
      return "";
    }
  }

  @Override
  public void close() {
    runner.close();
  }
}
