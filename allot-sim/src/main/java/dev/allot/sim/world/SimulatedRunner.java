package dev.allot.sim.world;

import static java.util.Objects.requireNonNull;

import dev.allot.api.OutputQuery;
import dev.allot.api.TaskRequest;
import dev.allot.env.Loop;
import dev.allot.env.Runner;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Pretends to run commands. {@code sleep SECONDS} takes that long, {@code compute SECONDS} also
 * prints the microsecond at which it began, {@code false} exits with 1, and anything else succeeds
 * at once. No output is kept.
 */
final class SimulatedRunner implements Runner {
  private static final long SPAWN_MICROS = 3000;
  private static final int TERMINATED_EXIT_CODE = 143;
  private static final int KILLED_EXIT_CODE = 137;

  private final Loop loop;
  private final Commands commands;

  SimulatedRunner(Loop loop, Commands commands) {
    this.loop = loop;
    this.commands = commands;
  }

  @Override
  public Run start(Launch launch, Consumer<Exit> onExit) {
    Command run = command(launch, onExit);
    run.thaw();
    return run;
  }

  private Command command(Launch launch, Consumer<Exit> onExit) {
    if (commands.launchesFail) {
      Exit fault = Exit.ofPeerFault("this peer cannot run commands", false);
      return new Command(0, 0, () -> 0, false, _ -> onExit.accept(fault));
    }
    LongSupplier useMb = () -> commands.useMb.applyAsLong(launch.request());
    long limitMb = launch.memoryMb();
    if (useMb.getAsLong() > limitMb) {
      String reason = "over its memory limit of " + limitMb + " MiB";
      Exit killed =
          new Exit(KILLED_EXIT_CODE, "", "", reason, 0, limitMb, null, true, false, 0, 0, 0);
      return new Command(0, 0, () -> limitMb, false, _ -> onExit.accept(killed));
    }
    List<String> command = requireNonNull(launch.request().command());
    String program = commands.failing ? "false" : command.getFirst();
    boolean computes = program.equals("compute");
    long micros =
        computes || program.equals("sleep") ? (long) (Double.parseDouble(command.get(1)) * 1e6) : 0;
    return new Command(micros, program.equals("false") ? 1 : 0, useMb, computes, onExit);
  }

  @Override
  public boolean canSlow() {
    return false;
  }

  @Override
  public long memoryOfSleepMb(TaskRequest request) {
    return commands.useMb.applyAsLong(request);
  }

  @Override
  public long memoryMb() {
    return commands.memoryMb;
  }

  @Override
  public void readOutput(String taskId, OutputQuery query, Consumer<@Nullable Output> onRead) {
    loop.afterMicros(0, () -> onRead.accept(null));
  }

  private final class Command implements Run {
    private final Consumer<Exit> onExit;
    private final LongSupplier useMb;
    private final long durationMicros;
    private final boolean printsItsStart;
    private long beganAtMicros;
    private int code;
    private long remainingMicros;
    private long thawedAtMicros;
    private Loop.@Nullable Timer exit;
    private boolean ending;

    Command(
        long durationMicros,
        int code,
        LongSupplier useMb,
        boolean printsItsStart,
        Consumer<Exit> onExit) {
      this.durationMicros = durationMicros;
      this.printsItsStart = printsItsStart;
      this.remainingMicros = SPAWN_MICROS + durationMicros;
      this.useMb = useMb;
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
    public void terminate() {
      if (!ending) {
        boolean running = exit != null;
        freeze();
        code = TERMINATED_EXIT_CODE;
        remainingMicros = SPAWN_MICROS;
        if (running) {
          thaw();
        }
      }
    }

    @Override
    public long memoryMb() {
      return useMb.getAsLong();
    }

    @Override
    public void setSpeed(double speed) {}

    @Override
    public void setMemoryCeilingMb(long ceilingMb) {}

    @Override
    public void measure(Runnable onMeasured) {
      loop.afterMicros(0, onMeasured);
    }

    @Override
    public boolean atCeiling() {
      return false;
    }

    @Override
    public long keptFromCpuMs() {
      return 0;
    }

    @Override
    public long heldUpMicros() {
      return 0;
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
        if (remainingMicros > durationMicros) {
          beganAtMicros = thawedAtMicros + remainingMicros - durationMicros;
        }
        exit = loop.afterMicros(remainingMicros, this::end);
      }
    }

    private void end() {
      ending = true;
      String output = printsItsStart && code == 0 ? beganAtMicros + "\n" : "";
      onExit.accept(
          new Exit(
              code,
              output,
              "",
              null,
              0,
              memoryMb(),
              null,
              true,
              code == KILLED_EXIT_CODE,
              0,
              0,
              0));
    }
  }
}
