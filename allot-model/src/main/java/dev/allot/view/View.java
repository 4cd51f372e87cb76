package dev.allot.view;

import dev.allot.env.PeerId;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One agreed state of the pool. Epochs count up by one, except that a forced recovery leaps. */
public interface View {
  /**
   * In the largest pool an owner has about this many links for each shard anyway: one to its owner,
   * and one to a peer that it is home to.
   */
  int DIRECT_PEERS_PER_SHARD = 2;

  int ROOMY_FROM_PEERS = 40;

  /** The id of the pool's first view, unless it was founded on copies of another's disks. */
  long pool();

  long epoch();

  /** Whether this is only an {@link Excerpt}, so that members and seats are missing from it. */
  default boolean isExcerpt() {
    return false;
  }

  /** Whether the members are too many for each to keep a link to every owner. */
  default boolean large() {
    return members().size() > DIRECT_PEERS_PER_SHARD * shards().count();
  }

  /** Whether the members are so many that some can keep memory free for urgent tasks. */
  default boolean roomy() {
    return members().size() >= ROOMY_FROM_PEERS;
  }

  /** Null if that incarnation was removed, or is not admitted yet in this view. */
  @Nullable Member member(PeerId id);

  /** Whether that incarnation is a member, and not suspect. */
  default boolean trusts(PeerId id) {
    Member member = member(id);
    return member != null && member.state() != Member.State.SUSPECT;
  }

  /** Every member, in order of id. */
  Collection<Member> members();

  default Roster roster() {
    return Roster.EMPTY.with(members(), List.of());
  }

  /**
   * The latest stable peers that were removed and have not come back, newest first. One that died
   * is suspect since it fell silent, and one that asked to leave is draining since it left.
   */
  default List<Member> gone() {
    return List.of();
  }

  /** The latest peers that have left for good with their disks, workers too. */
  default List<Member> drained() {
    return List.of();
  }

  /** The latest workers that joined by token and were removed. They can still be revoked. */
  default List<Member> formerWorkers() {
    return List.of();
  }

  /**
   * Those that stopped in their turns and are expected back, workers too. They are among the gone.
   */
  default List<Member> away() {
    return goneWithStops().stream().filter(Member::keepsTurnIfRemoved).toList();
  }

  /** Null unless that incarnation is among them. */
  default @Nullable Member away(PeerId id) {
    return away().stream().filter(peer -> peer.id().equals(id)).findFirst().orElse(null);
  }

  /**
   * Those that are away, and those that were removed for silence while they were to stop. The
   * latter may still run, so their requests wait for them.
   */
  default List<Member> goneWithStops() {
    return gone().stream().filter(peer -> peer.plannedStop().requested()).toList();
  }

  /** The longest-serving first. */
  default List<Member> voters() {
    return List.of();
  }

  default Watchers watchers() {
    return Watchers.of(List.of());
  }

  /** The peers to which that member keeps standing links: those that watch it. */
  default List<Member> neighboursOf(Member member) {
    return member.workerOnly() ? watchers().usualOf(member.id()) : roster().neighbours(member.id());
  }

  /** The voters that are members no more, but are expected back. */
  default List<Member> stoppedVoters() {
    return List.of();
  }

  /** For people: the peer that holds this seat, or that held it before it was removed. */
  default String nameOf(Seat seat) {
    return Stream.concat(Stream.ofNullable(member(seat.id())), gone().stream())
        .filter(peer -> peer.disk() == seat.disk())
        .map(Member::name)
        .findFirst()
        .orElse(seat.address().toString());
  }

  /** Whether that incarnation was lately removed after it had been told to stop. */
  default boolean stopped(PeerId id) {
    return false;
  }

  Ancestry ancestry();

  /** The slots of all members. */
  int slots();

  ShardTable shards();

  /** Those that are sidelined or rest, and so should get only the tasks that they ask for. */
  default List<PeerId> slowPeers() {
    return Stream.concat(
            shards().sidelined().stream(),
            roster().stable().stream().filter(Member::resting).map(Member::id))
        .distinct()
        .toList();
  }

  PoolConfig poolConfig();

  /** The agreed level. A format that is newer must be neither sent nor stored. */
  default int level() {
    return poolConfig().level();
  }

  /** Whether it is a worker that serves no API, makes no call, and speaks only through the gate. */
  default boolean gates(PeerId peer) {
    Member member = member(peer);
    return member != null && member.workerOnly();
  }
}
