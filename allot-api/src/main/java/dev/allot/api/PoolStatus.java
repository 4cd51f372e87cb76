package dev.allot.api;

import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The pool as one peer sees it. Loads come from gossip, and may be a moment old. A figure that
 * would need a shard that is out of reach is null, never a part passed off as the whole.
 *
 * @param ready the answering peer is a member and has caught up
 * @param slotsInUse by all lanes, also those that the caller's token does not show
 * @param waitingFor what is stuck and what it waits for, in sentences
 * @param slotsSuspended those of all lanes' suspended tasks, which are not in use
 * @param borrowers who holds the slots that one of these lanes waits for, most first
 * @param slotsOpen those of the peers that take new tasks; null if this peer cannot tell
 * @param unavailable the members that take no new tasks, and the peers that died in the last day
 * @param risks the losses that would stop the pool, and what to do about them, in sentences
 * @param upgrade what is left to do of an unfinished upgrade, in sentences
 * @param returned the stable members that died in the last day, and are back
 */
@Value.Builder
@Built
public record PoolStatus(
    String peer,
    boolean ready,
    long epoch,
    int peers,
    int slots,
    @Nullable Long slotsInUse,
    List<Lane> lanes,
    List<Shard> shards,
    List<String> waitingFor,
    @Nullable Long slotsSuspended,
    List<Borrower> borrowers,
    List<Trouble> troubles,
    @Nullable Integer slotsOpen,
    List<Peers.Peer> unavailable,
    List<String> risks,
    @Nullable String upgrade,
    List<Returned> returned) {

  /** A peer of 0.8.0 names none. */
  public PoolStatus {
    returned = requireNonNullElse(returned, List.of());
  }

  /** With no counts for the whole pool, no borrowers and no troubles. */
  public PoolStatus(
      String peer,
      boolean ready,
      long epoch,
      int peers,
      int slots,
      List<Lane> lanes,
      List<Shard> shards,
      List<String> waitingFor) {
    this(
        peer,
        ready,
        epoch,
        peers,
        slots,
        null,
        lanes,
        shards,
        waitingFor,
        null,
        List.of(),
        List.of(),
        null,
        List.of(),
        List.of(),
        null,
        List.of());
  }

  /** A part of it, in which borrowers are named only if one of the lanes shown waits for them. */
  public PoolStatus showing(List<Lane> shown, List<Trouble> told) {
    List<Borrower> named = shown.stream().anyMatch(Lane::waitsForItsShare) ? borrowers : List.of();
    return copy().lanes(shown).borrowers(named).troubles(told).build();
  }

  public List<Integer> unreachableShards() {
    return shards.stream().filter(shard -> !shard.serving()).map(Shard::shard).toList();
  }

  /**
   * The load of one leaf. All its figures are null while one of its shards is out of reach.
   *
   * @param running slots in use
   * @param waiting tasks not started
   * @param due slots that the weight tree gives it under the present demand
   * @param suspended the slots that its suspended tasks would take
   * @param slowed the slots that its running tasks have given up to other lanes; null if none
   * @param slowedSinceMs when its tasks began to be slowed
   * @param slowedFor a few of the lanes for which they are
   * @param heldBy what keeps it under its due: {@code memory}, {@code device}, {@code cap}, {@code
   *     slots} that no peer can free now, or {@code starts} if the peers are short of CPU
   * @param stalledForMs for how long none of its tasks has ended, if they fill its share, others
   *     wait, and that is at least 30 s
   */
  public record Lane(
      String lane,
      @Nullable Long running,
      @Nullable Long waiting,
      @Nullable Double due,
      @Nullable Long suspended,
      @Nullable Long slowed,
      @Nullable Long slowedSinceMs,
      @Nullable List<String> slowedFor,
      @Nullable String heldBy,
      @Nullable Long stalledForMs) {

    /** A lane that is neither slowed nor held. */
    public Lane(
        String lane,
        @Nullable Long running,
        @Nullable Long waiting,
        @Nullable Double due,
        @Nullable Long suspended) {
      this(lane, running, waiting, due, suspended, null, null, null, null, null);
    }

    public static Lane unknown(String lane) {
      return new Lane(lane, null, null, null, null);
    }

    /** The load of a group, which is unknown if that of any of its leaves is. */
    public static Lane sum(String group, Collection<Lane> leaves) {
      long running = 0;
      long waiting = 0;
      double due = 0;
      long suspended = 0;
      long slowed = 0;
      for (Lane leaf : leaves) {
        if (leaf.running == null
            || leaf.waiting == null
            || leaf.due == null
            || leaf.suspended == null) {
          return unknown(group);
        }
        running += leaf.running;
        waiting += leaf.waiting;
        due += leaf.due;
        suspended += leaf.suspended;
        slowed += leaf.slowed == null ? 0 : leaf.slowed;
      }
      return new Lane(
          group,
          running,
          waiting,
          due,
          suspended,
          slowed == 0 ? null : slowed,
          null,
          null,
          null,
          null);
    }

    public boolean surelyIdle() {
      return running != null
          && waiting != null
          && suspended != null
          && running + waiting + suspended == 0;
    }

    /** Whether tasks wait while it is a slot or more short. A suspension has other causes. */
    public boolean waitsForItsShare() {
      return waiting != null && waiting > 0 && slotsOverDue() <= -1;
    }

    private double slotsOverDue() {
      return running == null || due == null ? 0 : running - due;
    }
  }

  /** A lane that uses this many slots beyond its due, while another waits for its own. */
  public record Borrower(String lane, double slots) {
    public static List<Borrower> among(List<Lane> leaves) {
      if (leaves.stream().noneMatch(Lane::waitsForItsShare)) {
        return List.of();
      }
      return leaves.stream()
          .map(leaf -> new Borrower(leaf.lane(), leaf.slotsOverDue()))
          .filter(borrower -> borrower.slots >= 1)
          .sorted(Comparator.comparingDouble(Borrower::slots).reversed())
          .toList();
    }
  }

  /**
   * A peer that is slow or set aside, or that fails tasks which others run.
   *
   * @param host its machine's name
   * @param what words to follow that name
   * @param relieved true for a slow stable peer that has given up duties, and fails nothing
   */
  public record Trouble(
      String peer, String host, String what, @Since(7) @Nullable Boolean relieved) {
    public Trouble(String peer, String host, String what) {
      this(peer, host, what, null);
    }
  }

  /** A member whose earlier process ended unasked, or was removed for its silence. */
  public record Returned(String host, String address, long diedAtMs) {}

  /** A shard's replicas, owner first, and whether its owner is heard to serve it. */
  public record Shard(int shard, List<String> replicas, boolean serving) {}

  private PoolStatusBuilder copy() {
    return new PoolStatusBuilder().from(this);
  }
}
