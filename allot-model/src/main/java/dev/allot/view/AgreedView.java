package dev.allot.view;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Suppliers;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.PeerId;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A view as membership holds it: immutable, and sharing what it can with the one before. */
public final class AgreedView implements View {
  /** For how many epochs a view remembers who was removed. */
  public static final long MEMORY_EPOCHS = 256;

  /**
   * Of those that died, and again of those that left. It is enough for some racks. Every member
   * holds the list, and every newcomer is sent it.
   */
  public static final int MOST_GONE_LISTED = 256;

  private static final long EXPECTED_BACK_MS = Duration.ofDays(1).toMillis();

  private final long pool;
  private final long id;
  private final long epoch;
  private final Roster roster;
  private final List<Member> voters;
  private final List<Member> stoppedVoters;
  private final List<Removal> removals;
  private final ShardTable shards;
  private final PoolConfig poolConfig;
  private final List<Member> remembered;
  private final List<Member> gone;
  private final Ancestry ancestry;
  private final Supplier<Map<PeerId, Removal>> removalsById;
  private final Supplier<Map<PeerId, Member>> away;
  private final Supplier<Watchers> watchers;

  /** Null unless this is an excerpt. */
  private final Excerpt.@Nullable Keepers keepers;

  /** Only a cache. It lets the thousands of peers of a simulation share one object for an epoch. */
  private WeakReference<@Nullable AgreedView> successor = new WeakReference<>(null);

  /** An incarnation that the view of this epoch was the first to leave out. */
  public record Removal(PeerId id, long epoch, boolean stopping) {}

  /** A view as it is stored and sent. */
  public record Image(
      long pool,
      long id,
      long epoch,
      List<Member> members,
      List<PeerId> voters,
      List<Removal> removals,
      ShardTable shards,
      PoolConfig poolConfig,
      List<Member> gone,
      List<Member> stoppedVoters,
      List<Ancestry.Restart> restarts) {
    /** Data format 2 lists no peers that are gone, and 3 no stopped voters or restarts. */
    public Image {
      gone = requireNonNullElse(gone, List.of());
      stoppedVoters = requireNonNullElse(stoppedVoters, List.of());
      restarts = requireNonNullElse(restarts, List.of());
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public AgreedView(Image image) {
    this(image, Roster.EMPTY.with(image.members(), List.of()));
  }

  /** A worker's view. It is never stored or sent, and no decree applies to it. */
  public static AgreedView ofWorker(
      long pool, long id, long epoch, Excerpt excerpt, PoolConfig poolConfig, Member worker) {
    Excerpt.Keepers keepers = excerpt.keepers();
    Roster roster =
        Roster.EMPTY.with(
            Stream.concat(keepers.members().stream(), Stream.of(worker)).toList(), List.of());
    Image image =
        new Image(
            pool,
            id,
            epoch,
            roster.all(),
            keepers.voters(),
            List.of(),
            new ShardTable(excerpt.owners(), List.of(), keepers.tightDisks()),
            poolConfig,
            List.of(),
            keepers.stoppedVoters(),
            keepers.restarts());
    return new AgreedView(image, roster, keepers);
  }

  private AgreedView(Image image, Roster roster) {
    this(image, roster, null);
  }

  private AgreedView(Image image, Roster roster, Excerpt.@Nullable Keepers keepers) {
    this.keepers = keepers;
    this.roster = roster;
    pool = image.pool();
    id = image.id();
    epoch = image.epoch();
    stoppedVoters = image.stoppedVoters();
    voters =
        Stream.concat(
                image.voters().stream().map(roster::get).filter(Objects::nonNull),
                stoppedVoters.stream())
            .toList();
    checkArgument(voters.size() == image.voters().size(), "a voter is unknown");
    watchers =
        Suppliers.memoize(
            () -> Watchers.of(voters.subList(0, voters.size() - stoppedVoters.size())));
    removals = image.removals();
    shards = image.shards();
    poolConfig = image.poolConfig();
    remembered = image.gone();
    gone = remembered.stream().filter(AgreedView::isMissed).toList();
    ancestry = new Ancestry(epoch, image.restarts());
    removalsById =
        Suppliers.memoize(
            () ->
                image.removals().stream()
                    .collect(toMap(Removal::id, each -> each, (_, last) -> last)));
    away =
        Suppliers.memoize(
            () ->
                View.super.away().stream()
                    .collect(toImmutableMap(Member::id, peer -> peer, (first, _) -> first)));
  }

  /** The first view of a pool. */
  public static AgreedView founded(Decree decree) {
    List<ReplicaSet> sets = decree.shards().stream().map(Decree.ShardChange::set).toList();
    return new AgreedView(
        new Image(
            decree.id(),
            decree.id(),
            decree.epoch(),
            decree.members(),
            decree.voters(),
            List.of(),
            new ShardTable(sets, decree.sidelined()),
            requireNonNull(decree.poolConfig()),
            List.of(),
            List.of(),
            List.of()));
  }

  public AgreedView next(Decree decree) {
    checkArgument(decree.parent() == id, "epoch %s does not follow this view", decree.epoch());
    AgreedView next = successor.get();
    if (next == null || next.id != decree.id()) {
      next = apply(decree);
      successor = new WeakReference<>(next);
    }
    return next;
  }

  private AgreedView apply(Decree decree) {
    Roster members = roster.with(decree.members(), decree.removed());
    PoolConfig amended = poolConfig;
    for (ConfigAmendment amendment : decree.amendments()) {
      amended = amended.amend(amendment, members.slots());
    }
    List<PeerId> nextVoters = decree.voters().isEmpty() ? voterIds() : decree.voters();
    Image image =
        new Image(
            pool,
            decree.id(),
            decree.epoch(),
            members.all(),
            nextVoters,
            removalsAfter(decree),
            shardsAfter(decree),
            amended,
            goneAfter(decree, members),
            voters.stream()
                .filter(voter -> members.get(voter.id()) == null && nextVoters.contains(voter.id()))
                .toList(),
            ancestry.next(decree).restarts());
    return new AgreedView(image, members);
  }

  private List<Removal> removalsAfter(Decree decree) {
    return Stream.concat(
            removals.stream().filter(old -> decree.epoch() - old.epoch() <= MEMORY_EPOCHS),
            decree.removed().stream()
                .map(removed -> requireNonNull(roster.get(removed)))
                .map(removed -> new Removal(removed.id(), decree.epoch(), removed.stopping())))
        .toList();
  }

  /** Peers that applied a decree of data format 2 listed nobody for it. */
  private List<Member> goneAfter(Decree decree, Roster next) {
    Roster admitted =
        Roster.EMPTY.with(
            decree.members().stream().filter(member -> roster.get(member.id()) == null).toList(),
            List.of());
    Stream<Member> going =
        decree.removed().stream()
            .filter(_ -> decree.wallMs() != 0)
            .map(removed -> requireNonNull(roster.get(removed)))
            .map(removed -> asGone(removed, decree.wallMs()));
    Multiset<Member.State> seen = EnumMultiset.create(Member.State.class);
    Multiset<Member.State> seenWorkers = EnumMultiset.create(Member.State.class);
    return Stream.concat(going, remembered.stream())
        .map(
            member ->
                expectedBack(member, decree) || mayYetStop(member, decree, next)
                    ? member
                    : member.planning(PlannedStop.none(0)))
        .filter(
            member ->
                isMissed(member)
                    || member.credential() != null
                    || (level() >= 8 && isDrained(member)))
        .filter(member -> !admitted.hasSuccessorOf(member))
        .filter(member -> !decree.forgets(member.disk()))
        .filter(
            member ->
                member.plannedStop().requested()
                    || (member.workerOnly() ? seenWorkers : seen).add(member.state(), 1)
                        < MOST_GONE_LISTED)
        .toList();
  }

  private static boolean isDrained(Member gone) {
    return gone.state() == Member.State.DRAINING && !gone.stopping();
  }

  private static boolean isMissed(Member gone) {
    return gone.plannedStop().requested() || !gone.workerOnly();
  }

  /** One that never returns is given up only when no member is left to follow it. */
  private boolean expectedBack(Member peer, Decree decree) {
    return peer.keepsTurnIfRemoved()
        && !peer.plannedStop().is(PlannedStop.Kind.POOL)
        && !decree.excused().contains(peer.id())
        && (decree.wallMs() - peer.sinceMs() < EXPECTED_BACK_MS || !roster.withStops().isEmpty());
  }

  private boolean mayYetStop(Member peer, Decree decree, Roster next) {
    PlannedStop stop = peer.plannedStop();
    return level() >= PlannedStop.KEPT_FROM_LEVEL
        && stop.requested()
        && !stop.failing()
        && peer.state() == Member.State.SUSPECT
        && !decree.excused().contains(peer.id())
        && decree.wallMs() - peer.sinceMs() < EXPECTED_BACK_MS
        && (!stop.is(PlannedStop.Kind.POOL)
            || next.stable().stream()
                .anyMatch(member -> member.plannedStop().is(PlannedStop.Kind.POOL)));
  }

  /** As the list of the gone has one that was removed at that time. */
  public static Member asGone(Member member, long wallMs) {
    boolean suspect = member.state() == Member.State.SUSPECT;
    return member.state() != Member.State.DRAINING && !member.stopping()
        ? member.in(
            Member.State.SUSPECT, suspect && member.sinceMs() != 0 ? member.sinceMs() : wallMs)
        : member.in(Member.State.DRAINING, wallMs);
  }

  private ShardTable shardsAfter(Decree decree) {
    if (decree.shards().isEmpty()
        && decree.sidelined().equals(shards.sidelined())
        && decree.tightDisks().equals(shards.tightDisks())) {
      return shards;
    }
    List<ReplicaSet> sets = new ArrayList<>(shards.sets());
    decree.shards().forEach(change -> sets.set(change.shard(), change.set()));
    return new ShardTable(List.copyOf(sets), decree.sidelined(), decree.tightDisks());
  }

  @JsonValue
  public Image image() {
    return imageIn(pool);
  }

  private Image imageIn(long poolId) {
    return new Image(
        poolId,
        id,
        epoch,
        roster.all(),
        voterIds(),
        removals,
        shards,
        poolConfig,
        remembered,
        stoppedVoters,
        ancestry.restarts());
  }

  @Override
  public long pool() {
    return pool;
  }

  /** This view as the start of another pool, which is founded on copies of this one's disks. */
  public AgreedView inPool(long other) {
    return other == pool ? this : new AgreedView(imageIn(other), roster);
  }

  @Override
  public boolean isExcerpt() {
    return keepers != null;
  }

  @Override
  public boolean large() {
    return keepers == null ? View.super.large() : keepers.large();
  }

  @Override
  public boolean roomy() {
    return keepers == null ? View.super.roomy() : keepers.roomy() != null;
  }

  /** Tells this view from every other of its pool. */
  public long id() {
    return id;
  }

  @Override
  public Ancestry ancestry() {
    return ancestry;
  }

  @Override
  public Roster roster() {
    return roster;
  }

  /** The peers that decide the next view, in the order in which they offer to propose it. */
  @Override
  public List<Member> voters() {
    return voters;
  }

  @Override
  public Watchers watchers() {
    return watchers.get();
  }

  /** They are the last of the voters. */
  @Override
  public List<Member> stoppedVoters() {
    return stoppedVoters;
  }

  public List<PeerId> voterIds() {
    return voters.stream().map(Member::id).toList();
  }

  /** The voter on this disk, whether or not that incarnation still lives. */
  public @Nullable Member voterOn(long disk) {
    for (Member voter : voters) {
      if (voter.disk() == disk) {
        return voter;
      }
    }
    return null;
  }

  /** Whether an incarnation that was not yet a member in that epoch may since have been removed. */
  public boolean mayHaveRemoved(PeerId incarnation, long sinceEpoch) {
    return epoch - sinceEpoch > MEMORY_EPOCHS || removalsById.get().containsKey(incarnation);
  }

  /** Whether the disk may have been a member's in that epoch or later. */
  public boolean mayHaveListed(long disk, long sinceEpoch) {
    return roster.onDisk(disk) != null
        || epoch - sinceEpoch > MEMORY_EPOCHS
        || gone.stream()
            .filter(peer -> peer.disk() == disk)
            .anyMatch(peer -> removedAfter(peer.id(), sinceEpoch));
  }

  private boolean removedAfter(PeerId incarnation, long sinceEpoch) {
    Removal removal = removalsById.get().get(incarnation);
    return removal != null && removal.epoch() > sinceEpoch;
  }

  @Override
  public boolean stopped(PeerId incarnation) {
    Removal removal = removalsById.get().get(incarnation);
    return removal != null && removal.stopping();
  }

  @Override
  public @Nullable Member away(PeerId incarnation) {
    return away.get().get(incarnation);
  }

  @Override
  public long epoch() {
    return epoch;
  }

  @Override
  public @Nullable Member member(PeerId id) {
    return roster.get(id);
  }

  @Override
  public List<Member> members() {
    return roster.all();
  }

  @Override
  public int slots() {
    return roster.slots();
  }

  @Override
  public ShardTable shards() {
    return shards;
  }

  @Override
  public PoolConfig poolConfig() {
    return poolConfig;
  }

  @Override
  public List<Member> gone() {
    return gone;
  }

  @Override
  public List<Member> drained() {
    return remembered.stream().filter(AgreedView::isDrained).toList();
  }

  @Override
  public List<Member> formerWorkers() {
    return remembered.stream().filter(peer -> peer.credential() != null).toList();
  }

  @Override
  public String toString() {
    return "view " + epoch + " of " + roster.size() + " members";
  }
}
