package dev.allot.sim.world;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Output;
import dev.allot.env.Loop;
import dev.allot.env.Runner;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pretends to run commands. {@code sleep SECONDS} takes that long, {@code false} exits with 1, and
 * anything else succeeds at once. No output is kept.
 */
final class SimulatedRunner implements Runner {
  private static final long SPAWN_MICROS = 3000;
  private static final int CANNOT_RUN_EXIT_CODE = 126;
  private static final int KILLED_EXIT_CODE = 137;

  private final Loop loop;
  private final BooleanSupplier launchesFail;

  SimulatedRunner(Loop loop, BooleanSupplier launchesFail) {
    this.launchesFail = launchesFail;
    this.loop = loop;
  }

  @Override
  public Run start(Launch launch, Consumer<Exit> onExit) {
    List<String> command = requireNonNull(launch.request().command());
    long sleepMicros =
        command.getFirst().equals("sleep") ? (long) (Double.parseDouble(command.get(1)) * 1e6) : 0;
    int code = command.getFirst().equals("false") ? 1 : 0;
    Exit fault = new Exit(CANNOT_RUN_EXIT_CODE, "", "this peer cannot run commands", false);
    Command run =
        launchesFail.getAsBoolean()
            ? new Command(SPAWN_MICROS, code, _ -> onExit.accept(fault))
            : new Command(SPAWN_MICROS + sleepMicros, code, onExit);
    run.thaw();
    return run;
  }

  @Override
  public void readOutput(
      String taskId, int attempt, long offset, Consumer<@Nullable Output> onRead) {
    loop.afterMicros(0, () -> onRead.accept(null));
  }

  private final class Command implements Run {
    private final Consumer<Exit> onExit;
    private int code;
    private long remainingMicros;
    private long thawedAtMicros;
    private Loop.@Nullable Timer exit;
    private boolean ending;

    Command(long durationMicros, int code, Consumer<Exit> onExit) {
      this.remainingMicros = durationMicros;
      this.code = code;
      this.onExit = onExit;
    }

    @Override
    public void kill() {
      if (!ending) {
        freeze();
        code = KILLED_EXIT_CODE;
        remainingMicros = SPAWN_MICROS;
        thaw();
        ending = true;
      }
    }

    @Override
    public void freeze() {
      if (exit != null && !ending) {
        exit.cancel();
        exit = null;
        remainingMicros -= loop.nowMicros() - thawedAtMicros;
      }
    }

    @Override
    public void thaw() {
      if (exit == null) {
        thawedAtMicros = loop.nowMicros();
        exit = loop.afterMicros(remainingMicros, this::end);
      }
    }

    private void end() {
      ending = true;
      onExit.accept(new Exit(code, "", null));
    }
  }
}
