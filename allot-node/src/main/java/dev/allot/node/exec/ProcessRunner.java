package dev.allot.node.exec;

import dev.allot.env.Runner;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs commands as processes. No method blocks, and callbacks go through the loop. */
public final class ProcessRunner implements Runner, AutoCloseable {
  private static final int TAIL_BYTES = 4096;
  private final Executor loop;

  private ProcessRunner(Executor loop) {
    this.loop = loop;
  }

  public static ProcessRunner open(ExecConfig config, Executor loop) {
    return new ProcessRunner(loop);
  }

  @Override
  public Run start(Launch launch, Consumer<Exit> onExit) {
    CompletableFuture<Process> started = new CompletableFuture<>();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              Exit exit = run(launch, started);
              loop.execute(() -> onExit.accept(exit));
            });
    return new Run() {
      @Override
      public void kill() {
        var _ = started.thenAcceptAsync(Process::destroyForcibly);
      }

      @Override
      public void freeze() {}

      @Override
      public void thaw() {}
    };
  }

  private static Exit run(Launch launch, CompletableFuture<Process> started) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "setpriv",
                "--pdeathsig",
                "KILL",
                "unshare",
                "--user",
                "--pid",
                "--fork",
                "--kill-child",
                "--"));
    command.addAll(Objects.requireNonNull(launch.request().command()));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().keySet().retainAll(List.of("PATH"));
    builder.environment().put("ALLOT_TASK_ID", launch.taskId());
    builder.environment().put("ALLOT_TASK_KEY", Objects.toString(launch.request().key(), ""));
    builder.environment().put("ALLOT_LANE", launch.request().lane());
    builder.environment().put("ALLOT_ATTEMPT", Integer.toString(launch.attempt()));
    try {
      Process process = builder.start();
      started.complete(process);
      process.getOutputStream().close();
      byte[] output = process.getInputStream().readNBytes(TAIL_BYTES);
      process.getInputStream().transferTo(java.io.OutputStream.nullOutputStream());
      return new Exit(process.waitFor(), new String(output, StandardCharsets.UTF_8), null);
    } catch (IOException | InterruptedException e) {
      return new Exit(-1, "", e.toString());
    }
  }

  @Override
  public void readOutput(
      String taskId, int attempt, long offset, Consumer<@Nullable Output> onRead) {
    loop.execute(() -> onRead.accept(null));
  }

  @Override
  public void close() {}
}
