package dev.allot.testkit;

import static com.google.common.base.Preconditions.checkArgument;

import dev.allot.env.Address;
import dev.allot.env.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Machines, the network between them, and time.
 *
 * <pre>{@code
 * World world = new World(seed);
 * Machine machine = world.addMachine();
 * Host host = machine.start(environment -> new Host(environment));
 * machine.run(host::start);
 * world.afterMs(500, machine::crash);
 * world.runUntil(host::done, 10_000);
 * }</pre>
 */
public final class World {
  /** The time of day at which every world begins. */
  public static final long START_WALL_MICROS = 1_800_000_000_000_000L;

  private static final int PORT = 7400;

  private final EventQueue queue = new EventQueue();
  private final List<Machine> machines = new ArrayList<>();
  private final Map<Address, Machine> byAddress = new HashMap<>();
  private final SplittableRandom seeds;
  private final Fabric network;
  private Observer[] observers = {};
  private long nowMicros;
  private long events;

  public World(long seed) {
    seeds = new SplittableRandom(seed);
    network = new Fabric(seeds.split());
  }

  /** A new stream of randomness, so that one part's draws do not shift another's. */
  public SplittableRandom forkRandom() {
    return seeds.split();
  }

  /** Adds a machine with an empty disk and no process, on a host of its own. */
  public Machine addMachine() {
    return addMachine(new Address("m" + machines.size(), PORT));
  }

  public Machine addMachine(Address address) {
    Machine machine = new Machine(this, machines.size(), address, forkRandom());
    checkArgument(byAddress.putIfAbsent(address, machine) == null, "%s is taken", address);
    machines.add(machine);
    return machine;
  }

  public List<Machine> machines() {
    return Collections.unmodifiableList(machines);
  }

  public @Nullable Machine machineAt(Address address) {
    return byAddress.get(address);
  }

  /**
   * Gives two machines each other's addresses. A running process keeps its links, and knows nothing
   * of it.
   */
  public void swapAddresses(Machine one, Machine other) {
    Address first = one.address();
    one.moveTo(other.address());
    other.moveTo(first);
    byAddress.put(one.address(), one);
    byAddress.put(other.address(), other);
  }

  public Fabric network() {
    return network;
  }

  public void watch(Observer observer) {
    observers = Arrays.copyOf(observers, observers.length + 1);
    observers[observers.length - 1] = observer;
  }

  public long nowMicros() {
    return nowMicros;
  }

  public long nowMs() {
    return nowMicros / 1000;
  }

  /** How many events have run. */
  public long events() {
    return events;
  }

  /** Schedules an action outside every machine. Use {@link Machine#run} to call into one. */
  public Loop.Timer afterMicros(long delayMicros, Runnable action) {
    return schedule(
        delayMicros,
        new Event() {
          @Override
          void fire() {
            action.run();
          }
        });
  }

  public Loop.Timer afterMs(long delayMs, Runnable action) {
    return afterMicros(delayMs * 1000, action);
  }

  public void runForMs(long durationMs) {
    runUntil(() -> false, durationMs);
  }

  /**
   * Runs until the condition holds, which is tested after every event, or the time is up.
   *
   * @return whether the condition holds
   * @throws ProcessFailure if a process throws
   */
  public boolean runUntil(BooleanSupplier condition, long withinMs) {
    long limitMicros = nowMicros + withinMs * 1000;
    while (!condition.getAsBoolean()) {
      Event event = queue.poll(limitMicros);
      if (event == null) {
        nowMicros = limitMicros;
        return condition.getAsBoolean();
      }
      if (!event.cancelled) {
        nowMicros = event.atMicros;
        events++;
        event.fire();
      }
    }
    return true;
  }

  Event schedule(long delayMicros, Event event) {
    queue.add(nowMicros + Math.max(0, delayMicros), event);
    return event;
  }

  Observer[] observers() {
    return observers;
  }
}
