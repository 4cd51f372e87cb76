package dev.allot.task;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Built;
import dev.allot.api.Since;
import dev.allot.env.Credential;
import dev.allot.lane.Lane;
import dev.allot.spec.Hosts;
import dev.allot.spec.Resources;
import dev.allot.spec.TaskSpec;
import dev.allot.view.Member;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What a task needs of a peer.
 *
 * @param memoryMb its limit, or 0 for its slots' part
 * @param neverSlowed it is never slowed or paused
 * @param devices how many it needs of each kind
 * @param account the Unix account that its token or its lane names
 * @param exclusive it takes all the slots of its peer, of which {@code slots} is then the least
 * @param fence the deepest lane above it to which some join token binds its workers, or null
 * @param machines null unless it is a gang, which needs all that on each of so many peers at once
 */
@Value.Builder
@Built
public record Shape(
    int slots,
    List<String> labels,
    int memoryMb,
    boolean neverSlowed,
    Map<String, Integer> devices,
    @Nullable String account,
    boolean exclusive,
    boolean usesFileStore,
    boolean usesImage,
    @Since(7) @Nullable Hosts hosts,
    @Since(7) @Nullable String fence,
    @Since(7) @Nullable Integer machines) {
  /** The fence of a shape that stands for tasks of several lanes. */
  public static final String ANY_LANE = "";

  public static final Shape PLAIN =
      new Shape(1, List.of(), 0, false, Map.of(), null, false, false, false, null, null, null);

  /** Stands for any task, so it also fits the workers that are bound to a lane. */
  public static final Shape ANY = PLAIN.within(ANY_LANE);

  /** A task that needs this label has one device for each of its slots. */
  private static final String DEVICE_LABEL = "gpu";

  /** Default limits add up to this much of a peer's memory. The rest is room for borrowers. */
  private static final double DEFAULT_PART = 0.75;

  public Shape {
    // A tick hashes the shape of every run, and only this map does that without an iterator.
    devices = devices == null || devices.isEmpty() ? Collections.emptyMap() : devices;
  }

  /** Of a task that shares its peer. */
  public Shape(
      int slots,
      List<String> labels,
      int memoryMb,
      boolean neverSlowed,
      Map<String, Integer> devices,
      @Nullable String account) {
    this(
        slots,
        labels,
        memoryMb,
        neverSlowed,
        devices,
        account,
        false,
        false,
        false,
        null,
        null,
        null);
  }

  public static Shape of(TaskSpec task) {
    Resources asked = task.resources();
    return new Shape(
        asked.slotsOrDefault(),
        requireNonNullElse(asked.needs(), List.of()),
        requireNonNullElse(asked.memoryMb(), 0),
        !asked.maySuspend(),
        asked.devicesOrDefault(),
        task.sender() == null ? null : task.sender().account(),
        asked.takesWholePeer(),
        task.process().needsFileStore(),
        task.process().image() != null,
        asked.hosts(),
        null,
        asked.machinesOrDefault() > 1 ? asked.machines() : null);
  }

  /** A lane's account counts where the token names none. It may change while the task waits. */
  public Shape inLaneOf(@Nullable String laneAccount) {
    return account != null || laneAccount == null ? this : as(laneAccount);
  }

  public Shape as(@Nullable String name) {
    return copy().account(name).build();
  }

  public Shape within(@Nullable String lane) {
    return Objects.equals(lane, fence) ? this : copy().fence(lane).build();
  }

  /** The memory that comes with each of a peer's slots. */
  public static long memoryOfSlotMb(long peerMemoryMb, int peerSlots) {
    return (long) (DEFAULT_PART * peerMemoryMb / Math.max(1, peerSlots));
  }

  /** Whether it needs more devices than one task's end may free. */
  public boolean needsSeveralDevices() {
    return devices.values().stream().anyMatch(count -> count > 1);
  }

  public boolean isGang() {
    return machines != null;
  }

  public int members() {
    return requireNonNullElse(machines, 1);
  }

  /** What it needs of each of its peers. */
  public Shape ofOneMember() {
    return copy().machines(null).build();
  }

  public boolean namesItsHosts() {
    return hosts != null && hosts.only() != null;
  }

  public boolean holdsDevices() {
    return !devices.isEmpty() || labels.contains(DEVICE_LABEL);
  }

  /**
   * Slowing a task that holds a device would only keep the device from others for longer, and
   * nothing may run beside an exclusive one. A gang would go at the pace of its slowest member.
   */
  public boolean slowable() {
    return !neverSlowed && !exclusive && !holdsDevices() && !isGang();
  }

  public boolean fits(Member peer) {
    return peer.slots() >= slots
        && peer.memoryMb() >= memoryMb
        && (labels.isEmpty() || peer.labels().containsAll(labels))
        && findsDevicesIn(peer.devices())
        && isInReachOf(peer.credential())
        && (hosts == null || hosts.allow(peer.host()))
        && !(usesFileStore && peer.lacksFileStore())
        && !(usesImage && peer.lacksImages())
        && (account == null || !peer.refusedAccounts().contains(account));
  }

  private boolean isInReachOf(@Nullable Credential worker) {
    return worker == null
        || worker.lane().isEmpty()
        || (fence != null && (fence.equals(ANY_LANE) || Lane.within(fence, worker.lane())));
  }

  public boolean findsDevicesIn(Map<String, Integer> counts) {
    return devices.isEmpty()
        || devices.entrySet().stream()
            .allMatch(need -> need.getValue() <= counts.getOrDefault(need.getKey(), 0));
  }

  /**
   * A task takes the slots whose memory it uses, or a lane could idle a pool and pay for little.
   */
  public int slotsOn(Member peer) {
    if (exclusive) {
      return Math.max(slots, peer.slots());
    }
    if (memoryMb == 0) {
      return slots;
    }
    long needed = Math.ceilDiv((long) memoryMb * peer.slots(), Math.max(1, peer.memoryMb()));
    return Math.clamp(needed, slots, peer.slots());
  }

  /** Whether no second such task would fit on the peer. */
  public boolean takesMostOf(Member peer) {
    return 2 * slotsOn(peer) > peer.slots()
        || devices.entrySet().stream()
            .anyMatch(need -> 2 * need.getValue() > peer.devices().getOrDefault(need.getKey(), 0));
  }

  public long limitMb(long peerMemoryMb, int peerSlots) {
    return memoryMb > 0
        ? memoryMb
        : (exclusive ? peerSlots : slots) * memoryOfSlotMb(peerMemoryMb, peerSlots);
  }

  public Shape withoutFileStore() {
    return copy().usesFileStore(false).build();
  }

  public Shape withoutImage() {
    return copy().usesImage(false).build();
  }

  private ShapeBuilder copy() {
    return new ShapeBuilder().from(this);
  }
}
