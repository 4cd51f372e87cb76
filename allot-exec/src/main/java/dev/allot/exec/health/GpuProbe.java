package dev.allot.exec.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.spec.TaskSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/** Opens the GPUs' device files from a task, whose rights are not the peer's. */
public final class GpuProbe implements Check.Probe {
  private static final String FAILS = "gives out no GPU, as a task cannot open ";
  private static final String NAME = "gpu-check";
  private static final String SCRIPT =
      "for file; do true <>\"$file\" || { echo \"$file\"; exit 1; }; done";
  private static final int MEMORY_MB = 64;

  private final Runner runner;
  private final Runner.Launch launch;

  /** Tasks have the GPUs from then on, and an idle one need not be woken every minute. */
  private boolean passed;

  public GpuProbe(Runner runner, List<String> gpus, List<Path> files) {
    this.runner = runner;
    List<String> command = new ArrayList<>(List.of("sh", "-c", SCRIPT, "sh"));
    files.forEach(file -> command.add(file.toString()));
    TaskSpec task = TaskSpec.of(TaskRequest.command("", null, command));
    launch =
        Runner.Launch.of(NAME, 0, 0, task, 1, Map.of(Runner.Launch.GPU, gpus), 0, null, MEMORY_MB);
  }

  @Override
  public @Nullable String run() throws InterruptedException {
    if (passed) {
      return null;
    }
    BlockingQueue<Runner.Exit> exits = new ArrayBlockingQueue<>(1);
    Runner.Run run = runner.start(launch, exits::add);
    Runner.Exit exit = exits.poll(Check.TIME_LIMIT.toMillis(), MILLISECONDS);
    if (exit == null) {
      run.kill();
      return FAILS + "them within " + Check.TIME_LIMIT.toSeconds() + " s";
    }
    runner.resultRecorded(NAME, 0);
    passed = exit.code() == 0;
    // A probe that could not run says nothing of the GPUs.
    return passed || exit.output().isBlank()
        ? null
        : FAILS + exit.output().strip() + ". Give that file the mode 666";
  }
}
