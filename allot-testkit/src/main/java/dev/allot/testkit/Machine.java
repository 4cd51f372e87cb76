package dev.allot.testkit;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.allot.env.Address;
import dev.allot.env.Credential;
import dev.allot.env.Environment;
import dev.allot.env.Loop;
import dev.allot.env.Mutation;
import dev.allot.env.Network;
import dev.allot.env.Notifier;
import dev.allot.env.RunHandle;
import dev.allot.env.Runner;
import dev.allot.env.Sealer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An address, a disk, a wall clock, and at most one process. */
public final class Machine {
  private final World world;
  private final int index;
  private Address address;
  private final SplittableRandom random;
  private final Disk disk;
  private final Traffic traffic = new Traffic();
  private final Commands commands = new Commands();
  private @Nullable Endpoint endpoint;
  private int stallings;
  private @Nullable SimulatedRunner runner;
  private @Nullable Credential credential;
  private boolean poweredOff;
  private @Nullable Function<Loop, Notifier> notifier;
  private long wallOffsetMicros;

  Machine(World world, int index, Address address, SplittableRandom random) {
    this.world = world;
    this.index = index;
    this.address = address;
    this.random = random;
    this.disk = new Disk(random.split(), this::becameDurable);
  }

  private void becameDurable(List<Mutation> write) {
    for (Observer observer : world.observers()) {
      observer.durable(this, write);
    }
  }

  /** Its place in {@link World#machines}. */
  public int index() {
    return index;
  }

  public Address address() {
    return address;
  }

  void moveTo(Address other) {

    address = other;
  }

  public Disk disk() {
    return disk;
  }

  public Commands commands() {
    return commands;
  }

  /** The commands that are neither frozen nor over, whatever its process knows of them. */
  public List<Runner.Launch> actingCommands() {
    return endpoint == null || runner == null ? List.of() : runner.acting();
  }

  /** What its process keeps of runs that have ended. Each is a process on a real machine. */
  public List<RunHandle> keptEnds() {
    return endpoint == null || runner == null ? List.of() : runner.keptEnds();
  }

  /** Gives its later processes a program for notices. */
  public void notifyBy(Function<Loop, Notifier> program) {
    notifier = program;
  }

  public Traffic traffic() {
    return traffic;
  }

  /** Null unless it joins by token. */
  public @Nullable Credential credential() {
    return credential;
  }

  /** What its handshakes prove from now on. */
  public void setCredential(Credential own) {
    credential = own;
  }

  /** Starts a process on what the disk holds. The program is built in a turn of its loop. */
  public <T extends Network.Listener> T start(Function<Environment, T> program) {
    checkState(endpoint == null, "%s already runs a process", this);
    ProcessLoop loop = new ProcessLoop(world, this);
    Endpoint network = new Endpoint(world, this, loop);
    runner = new SimulatedRunner(loop, commands, poweredOff ? null : runner);
    Environment environment =
        new Environment(
            loop,
            network,
            new SimulatedStore(disk, loop),
            new SimulatedStateFile(disk, loop),
            runner,
            random.split(),
            new ObservedTrace(world, this),
            Sealer.NONE,
            notifier == null ? null : notifier.apply(loop));
    poweredOff = false;
    endpoint = network;
    List<T> built = new ArrayList<>();
    loop.execute(() -> built.add(program.apply(environment)));
    network.listen(built.getFirst());
    return built.getFirst();
  }

  /** Runs the action as a turn of the process: now, after its pause, or never if there is none. */
  public void run(Runnable action) {
    if (endpoint != null) {
      endpoint.loop().execute(action);
    }
  }

  /** From now on, its process always has such a step of bulk work for this owner. */
  public void keepBusyInBulk(Object owner, long stepMicros) {
    Runnable step =
        () -> {
          occupyMicros(stepMicros);
          keepBusyInBulk(owner, stepMicros);
        };
    ProcessLoop loop = requireNonNull(endpoint).loop();
    loop.inBulk(owner, step);
  }

  /** Whether it has a process, paused or not. */
  public boolean running() {
    return endpoint != null;
  }

  public boolean paused() {
    return endpoint != null && endpoint.loop().paused();
  }

  /** Kills the process, if any, and loses some unsynced writes. Connections are then refused. */
  public void crash() {
    if (endpoint == null) {
      return;
    }
    Endpoint closing = endpoint;
    endpoint = null;
    requireNonNull(runner).freezeForGood();
    closing.loop().kill();
    closing.close();
    disk.loseUnsyncedWrites();
    for (Observer observer : world.observers()) {
      observer.crashed(this);
    }
  }

  /** A crash of the whole machine: others hear nothing from it until it is started again. */
  public void powerOff() {
    poweredOff = true;
    crash();
  }

  /** Stops the process, if any. Its timers and messages wait, and its disk carries on. */
  public void pause() {
    if (endpoint != null) {
      endpoint.loop().pause();
    }
  }

  public void resume() {
    if (endpoint != null) {
      endpoint.loop().resume();
    }
  }

  /** Its host withholds the CPU for this long, again and again. Zero ends that. */
  public void setStalls(long forMs, long betweenMs) {
    stall(++stallings, forMs, betweenMs, false);
  }

  /** As {@link #setStalls}, but the process sees that others had its core. */
  public void setCoreWaits(long forMs, long betweenMs) {
    stall(++stallings, forMs, betweenMs, true);
  }

  private void stall(int ofStalling, long forMs, long betweenMs, boolean forCore) {
    if (forMs > 0 && ofStalling == stallings) {
      if (endpoint != null) {
        endpoint.loop().holdUp(forMs * 1000, forCore);
      }
      world.afterMs(forMs + betweenMs, () -> stall(ofStalling, forMs, betweenMs, forCore));
    }
  }

  /** Keeps the process, if any, busy for this much longer. Its input waits. */
  public void occupyMicros(long micros) {
    if (endpoint != null) {
      endpoint.loop().occupy(micros);
    }
  }

  /** The same within a step, which sees the time pass. */
  public void prolongStepMicros(long micros) {
    if (endpoint != null) {
      endpoint.loop().prolongStep(micros);
    }
  }

  /** How long its present process, if any, has been kept busy. */
  public long cpuMicros() {
    return endpoint == null ? 0 : endpoint.loop().cpuMicros();
  }

  /** While it is set, no command can be launched. */
  public void setLaunchesFail(boolean fail) {
    commands.launchesFail = fail;
  }

  public void moveWallClockMs(long deltaMs) {
    wallOffsetMicros += deltaMs * 1000;
  }

  /** How many links its process has open. */
  public int openLinks() {
    return endpoint == null ? 0 : endpoint.openLinks();
  }

  long wallMicros() {
    return World.START_WALL_MICROS + world.nowMicros() + wallOffsetMicros;
  }

  boolean poweredOff() {
    return poweredOff;
  }

  @Nullable Endpoint endpoint() {
    return endpoint;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Machine that && world.equals(that.world) && index == that.index;
  }

  /** Not the identity hash, so that a set of machines has the same order in every run. */
  @Override
  public int hashCode() {
    return index;
  }

  @Override
  public String toString() {
    return address.toString();
  }
}
