package dev.allot.sim.pool;

import static java.util.Objects.requireNonNull;

import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.worker.MemoryCeiling;
import dev.allot.workload.history.Odometer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The memory that runs really take, and the check that it fits their peer. A run grows with its
 * progress, and keeps its memory while it is slowed or paused. Its worker is told what it wants; it
 * holds no more than its ceiling.
 */
public final class MemoryUse implements Observer {
  /** A run grows evenly from the one size to the other, over that much running time. */
  public record Profile(long firstMb, long lastMb, long overMs) {}

  private record Attempt(String taskId, int number) {}

  private static final class Use {
    final @Nullable String key;
    final Profile profile;
    final Odometer progress;

    /** A ceiling that comes before this is there before the run has taken anything. */
    long holdsFromMicros;

    long ceilingMb = Long.MAX_VALUE;

    Use(@Nullable String key, Profile profile, long now) {
      this.key = key;
      this.profile = profile;
      holdsFromMicros = now + 1;
      progress = new Odometer(now);
    }

    long wantedMbAt(long now) {
      double grown = Math.min(1, progress.ranMicrosAt(now) / 1e3 / profile.overMs());
      return profile.firstMb() + (long) (grown * (profile.lastMb() - profile.firstMb()));
    }

    long heldMbAt(long now) {
      return Math.min(wantedMbAt(now), ceilingMb);
    }
  }

  /** The runs of one process. */
  private static final class Runs {
    final Map<Attempt, Use> uses = new HashMap<>();
    long mostMb;
  }

  private final SimulatedPool pool;
  private final Function<@Nullable String, Profile> profiles;
  private final Consumer<String> onExcess;
  private final Map<Machine, Runs> byMachine = new HashMap<>();

  private MemoryUse(
      SimulatedPool pool, Function<@Nullable String, Profile> profiles, Consumer<String> onExcess) {
    this.pool = pool;
    this.profiles = profiles;
    this.onExcess = onExcess;
  }

  /**
   * From now on the pool's runs use this memory, by key, and each excess is described to the
   * consumer.
   */
  public static void install(
      SimulatedPool pool, Function<@Nullable String, Profile> profiles, Consumer<String> onExcess) {
    MemoryUse memory = new MemoryUse(pool, profiles, onExcess);
    pool.world().watch(memory);
    pool.forEveryHost(
        host -> {
          Machine machine = host.machine();
          machine.commands().setUseMb(launch -> memory.useMb(machine, launch.name().key()));
          machine
              .commands()
              .watchSpawns((launch, micros) -> memory.spawns(machine, launch, micros));
        });
  }

  private void spawns(Machine machine, Runner.Launch launch, long forMicros) {
    Use use = runsOn(machine).uses.get(new Attempt(launch.runName(), launch.attempt()));
    requireNonNull(use).holdsFromMicros = now() + forMicros;
  }

  private long useMb(Machine machine, @Nullable String key) {
    Profile profile = profiles.apply(key);
    if (profile.firstMb() == profile.lastMb()) {
      return profile.firstMb();
    }
    return runsOn(machine).uses.values().stream()
        .filter(use -> Objects.equals(use.key, key))
        .mapToLong(use -> use.wantedMbAt(now()))
        .max()
        .orElse(profile.firstMb());
  }

  @Override
  public void runStarted(
      Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {
    Runs runs = runsOn(machine);
    Use use = new Use(request.key(), profiles.apply(request.key()), now());
    runs.uses.put(new Attempt(taskId, attempt), use);
    runs.mostMb += use.profile.lastMb();
  }

  @Override
  public void runSpeed(Machine machine, PeerId peer, String taskId, int attempt, double speed) {
    change(machine, new Attempt(taskId, attempt), progress -> progress.setSpeed(now(), speed));
  }

  @Override
  public void runSuspended(Machine machine, PeerId peer, String taskId, int attempt) {
    change(machine, new Attempt(taskId, attempt), progress -> progress.setPaused(now(), true));
  }

  @Override
  public void runResumed(Machine machine, PeerId peer, String taskId, int attempt) {
    change(machine, new Attempt(taskId, attempt), progress -> progress.setPaused(now(), false));
  }

  /** A ceiling takes nothing away. */
  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof MemoryCeiling ceiling) {
      Use use = runsOn(machine).uses.get(new Attempt(ceiling.taskId(), ceiling.attempt()));
      if (use != null) {
        long heldMb = now() < use.holdsFromMicros ? 0 : use.heldMbAt(now());
        use.ceilingMb = Math.max(ceiling.ceilingMb(), heldMb);
      }
    }
  }

  private void change(Machine machine, Attempt attempt, Consumer<Odometer> change) {
    Use use = runsOn(machine).uses.get(attempt);
    if (use != null) {
      change.accept(use.progress);
    }
  }

  @Override
  public void runEnded(Machine machine, PeerId peer, String taskId, int attempt, boolean killed) {
    Runs runs = runsOn(machine);
    check(machine, runs);
    Use ended = runs.uses.remove(new Attempt(taskId, attempt));
    if (ended != null) {
      runs.mostMb -= ended.profile.lastMb();
    }
  }

  @Override
  public void crashed(Machine machine) {
    check(machine, runsOn(machine));
    byMachine.remove(machine);
  }

  /** The sum falls only when a run ends, so every peak is just before an end. */
  private void check(Machine machine, Runs runs) {
    long memoryMb = pool.host(machine.index()).group().memoryMbOrDefault();
    if (runs.mostMb > memoryMb) {
      long usedMb = runs.uses.values().stream().mapToLong(use -> use.heldMbAt(now())).sum();
      if (usedMb > memoryMb) {
        onExcess.accept(
            "%s has %s MB, and its %s runs use %s"
                .formatted(machine, memoryMb, runs.uses.size(), usedMb));
      }
    }
  }

  private Runs runsOn(Machine machine) {
    return byMachine.computeIfAbsent(machine, _ -> new Runs());
  }

  private long now() {
    return pool.world().nowMicros();
  }
}
