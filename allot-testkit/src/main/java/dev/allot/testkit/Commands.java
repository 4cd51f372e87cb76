package dev.allot.testkit;

import dev.allot.env.Address;
import dev.allot.env.Runner;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** How commands fare on one machine, across restarts of its process. */
public final class Commands {
  /** The CPU time that each command reports. */
  public long cpuMs;

  /** How much longer a launch takes, as on an overloaded machine. */
  public long launchDelayMicros;

  /** The work in each launch that the machine does for one at a time, as on its one free core. */
  public long launchWorkMicros;

  /** Adds to that if no ended command of the lane has left a cell. */
  public long cellWorkMicros;

  /** Whether a client is about to read output that has ended. */
  public boolean outputAwaited;

  /** Whether a command that collects files must wait for the store once it has ended. */
  public boolean storeHangs;

  /** How long a sound store takes over what a command collects. */
  public long storingMicros;

  /** Whether the peer knows that it cannot reach the file store. */
  public boolean storeAway;

  /** Whether the next launch that needs the file store is the first to find it away. */
  public boolean storeFailsNextLaunch;

  /** Whether it has copies of output to make. */
  public boolean owesOutput;

  /** Why a task that takes a job's files is declined, if it is. */
  public @Nullable String inputsLacking;

  /** What the machine's health check has against it, if anything. */
  public @Nullable String healthFault;

  /** Why tasks cannot use its GPUs, if they cannot. */
  public @Nullable String gpuFault;

  /** Ended runs with a process that cannot die. */
  public List<Runner.Stuck> stuck = List.of();

  /** Whether runs can outlive the machine's process, though not a loss of its power. */
  public boolean keepsRuns;

  private static final long DEFAULT_MEMORY_MB = 4096;
  private static final long DEFAULT_USE_MB = 100;

  boolean launchesFail;
  boolean failing;
  boolean evicting;
  int prepared;
  boolean slowable = true;
  Set<String> refusedAccounts = Set.of();
  @Nullable String placeOfOutput;
  final Set<String> keptOutput = new HashSet<>();
  long memoryMb = DEFAULT_MEMORY_MB;
  ToLongFunction<Runner.Launch> useMb = _ -> DEFAULT_USE_MB;
  ObjLongConsumer<Runner.Launch> onSpawn = (_, _) -> {};

  /** How many are ready to run, and have been neither started nor discarded. */
  public int prepared() {
    return prepared;
  }

  /** Sets the memory that the machine has for all tasks together. */
  public void setMemoryMb(long memoryMb) {
    this.memoryMb = memoryMb;
  }

  /** Sets how much memory a run takes just now. A command fails if it starts over its limit. */
  public void setUseMb(ToLongFunction<Runner.Launch> useMb) {
    this.useMb = useMb;
  }

  /** Tells of each command, as it starts, for how many microseconds it holds no memory yet. */
  public void watchSpawns(ObjLongConsumer<Runner.Launch> watcher) {
    onSpawn = watcher;
  }

  /** Makes every command fail at once, as if the machine lacked something that they need. */
  public void setFailing(boolean fail) {
    failing = fail;
  }

  /** Has every command killed as it begins, as if others had used up the machine's memory. */
  public void setEvicting(boolean evict) {
    evicting = evict;
  }

  /** Takes away the means of slowing commands. It counts from the process's next start. */
  public void removeCpuCgroup() {
    slowable = false;
  }

  /** Sets the Unix accounts that the machine cannot run tasks as. */
  public void refuseAccounts(String... accounts) {
    refusedAccounts = Set.of(accounts);
  }

  /** The attempts whose output is kept here, as {@code ID#ATTEMPT}. */
  public Set<String> keptOutput() {
    return keptOutput;
  }

  /** Makes the machine one that began at that address, from the process's next start. */
  public void setFirstAddress(Address first) {
    placeOfOutput = first.toString();
  }
}
