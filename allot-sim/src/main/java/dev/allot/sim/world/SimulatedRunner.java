package dev.allot.sim.world;

import static java.util.Objects.requireNonNull;

import dev.allot.api.OutputQuery;
import dev.allot.env.Loop;
import dev.allot.env.Runner;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pretends to run commands. {@code sleep SECONDS} takes that long, {@code false} exits with 1, and
 * anything else succeeds at once. No output is kept.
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
      return new Command(0, 0, 0, _ -> onExit.accept(fault));
    }
    long useMb = commands.useMb.applyAsLong(launch.request());
    long limitMb = launch.memoryMb();
    if (useMb > limitMb) {
      String reason = "over its memory limit of " + limitMb + " MiB";
      Exit killed = new Exit(KILLED_EXIT_CODE, "", "", reason, 0, limitMb, null, true);
      return new Command(0, 0, limitMb, _ -> onExit.accept(killed));
    }
    List<String> command = requireNonNull(launch.request().command());
    long sleepMicros =
        command.getFirst().equals("sleep") ? (long) (Double.parseDouble(command.get(1)) * 1e6) : 0;
    return new Command(sleepMicros, command.getFirst().equals("false") ? 1 : 0, useMb, onExit);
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
    private final long useMb;
    private int code;
    private long remainingMicros;
    private long thawedAtMicros;
    private Loop.@Nullable Timer exit;
    private boolean ending;

    Command(long durationMicros, int code, long useMb, Consumer<Exit> onExit) {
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
      return useMb;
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
      onExit.accept(new Exit(code, "", "", null, 0, useMb, null, true));
    }
  }
}
