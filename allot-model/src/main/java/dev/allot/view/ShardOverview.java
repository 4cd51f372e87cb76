package dev.allot.view;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.Outage;
import dev.allot.env.Contact;
import dev.allot.env.PeerId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a view says about the shards as a whole, and about one peer's place among them. */
public record ShardOverview(View view) {
  /** Whether every shard is on enough disks without the peer's. */
  public boolean unneeded(Member peer) {
    return sets().allMatch(set -> (set.whole() || set.steady()) && !set.lists(peer));
  }

  /** Whether every shard is whole without what the peer's disk held in that epoch. */
  public boolean wholeSince(long epoch, Member peer) {
    return sets().allMatch(set -> set.whole() && (set.term() > epoch || !set.lists(peer)));
  }

  /** Only an incarnation that was seated when the set was last whole is known to have it all. */
  public boolean hasEnoughCopies(ReplicaSet set) {
    List<Seat> lastWhole = set.steady() ? set.seats() : set.lastWhole();
    return set.seats().stream()
            .filter(seat -> seat.whole() && view.trusts(seat.id()))
            .filter(seat -> lastWhole.stream().map(Seat::id).anyMatch(seat.id()::equals))
            .count()
        >= ReplicaSet.COPIES;
  }

  public boolean needsOperator(ReplicaSet set) {
    return cause(set) != null;
  }

  /** Why a shard that waits must not be forced now: it would lose more than a dry run has said. */
  public Optional<ApiError> objectionToForcing(int shard) {
    return view
        .shards()
        .set(shard)
        .bestAway(
            view,
            disk ->
                Stream.ofNullable(view.roster().onDisk(disk))
                    .map(Member::id)
                    .anyMatch(view::trusts))
        .stream()
        .findFirst()
        .map(
            seat ->
                new ApiError(
                    ApiError.Code.CONFLICT,
                    "the best copy of shard %d is on the disk at %s, whose peer no longer answers; start it, or give the disk up with `allot forget`"
                        .formatted(shard, seat.place())));
  }

  public boolean anyForced() {
    return sets().anyMatch(ReplicaSet::forced);
  }

  /** The replica with the least room, or null if all have enough. */
  public ShardTable.@Nullable TightDisk tightest(ReplicaSet set) {
    return view.shards().tightDisks().stream()
        .filter(disk -> set.seated(disk.member()))
        .max(Comparator.comparing(ShardTable.TightDisk::room))
        .orElse(null);
  }

  public String describe(ShardTable.TightDisk disk) {
    String state =
        switch (disk.room()) {
          case AMPLE, LOW -> "is nearly full";
          case SHORT, SCARCE, RESERVE, LAST_OF_RESERVE -> "is full";
          case NONE -> "is full or failing, and cannot be written";
        };
    return "disk of " + requireNonNull(view.member(disk.member())).name() + " " + state;
  }

  public List<Contact> setMates(PeerId peer) {
    return sets()
        .filter(set -> set.seated(peer))
        .flatMap(set -> set.seats().stream())
        .filter(seat -> !seat.id().equals(peer) && view.member(seat.id()) != null)
        .map(seat -> new Contact(seat.id(), seat.address()))
        .distinct()
        .toList();
  }

  /** One sentence for each cause, however many shards share it. */
  public List<String> waitingFor() {
    Map<String, List<String>> shardsByCause = new LinkedHashMap<>();
    for (int shard = 0; shard < view.shards().count(); shard++) {
      String cause = cause(view.shards().set(shard));
      if (cause == null && view.poolConfig().awaitsBackup(shard)) {
        cause = "waits for its rows from a backup. If `allot restore` has stopped, run it again";
      }
      if (cause != null) {
        shardsByCause.computeIfAbsent(cause, _ -> new ArrayList<>()).add(String.valueOf(shard));
      }
    }
    List<String> sentences = new ArrayList<>();
    for (ShardTable.TightDisk disk : view.shards().tightDisks()) {
      sentences.add("The " + describe(disk) + ". " + effectOf(disk));
    }
    copiesMissing().ifPresent(sentences::add);
    shardsByCause.forEach(
        (cause, shards) -> {
          String subject = shards.size() == 1 ? "Shard " : "Each of shards ";
          sentences.add(subject + String.join(", ", shards) + " " + cause + ".");
        });
    return sentences;
  }

  /** One sentence for each disk that shards wait for. They serve meanwhile, so nothing is stuck. */
  public List<String> absences() {
    return sets()
        .flatMap(set -> set.awaited().stream())
        .filter(seat -> !(view.trusts(seat.id()) && view.shards().sidelined().contains(seat.id())))
        .collect(Collectors.groupingBy(Seat::disk, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(
            seats ->
                "%s is away, and %d of the shards wait for its disk for up to %d minutes before they are copied elsewhere. Each is on at least 3 other disks. Start that peer, or if its disk is lost, run `allot forget %s`."
                    .formatted(
                        view.nameOf(seats.getFirst()),
                        seats.size(),
                        ReplicaSet.GRACE_PERIOD.toMinutes(),
                        Member.diskName(seats.getFirst().disk())))
        .toList();
  }

  private String effectOf(ShardTable.TightDisk disk) {
    long held = sets().filter(set -> set.seated(disk.member())).count();
    if (held == 0) {
      return "Other peers hold its shards of the task store until it has room. Free some space or inodes there.";
    }
    String effect =
        switch (disk.room()) {
          case AMPLE, LOW -> "refuse new tasks";
          case SHORT, SCARCE, RESERVE ->
              "take and start no tasks. Running tasks finish and cancels work, but a large job's results are recorded only as room comes";
          case LAST_OF_RESERVE ->
              "take and start no tasks, and their running tasks are paused. Cancels work";
          case NONE -> "cannot serve";
        };
    return "Its %d shards of the task store %s. Free some space or inodes, add a peer, or shorten the retention."
        .formatted(held, effect);
  }

  private Optional<String> copiesMissing() {
    List<Integer> stopped =
        IntStream.range(0, view.shards().count())
            .filter(shard -> tooFew(view.shards().set(shard)))
            .boxed()
            .toList();
    if (stopped.isEmpty()) {
      return Optional.empty();
    }
    List<String> absent =
        sets()
            .filter(this::tooFew)
            .flatMap(this::absentFrom)
            .map(view::nameOf)
            .distinct()
            .sorted()
            .toList();
    return Optional.of(
        "Each shard needs 3 copies, and those on %s do not answer, so %s. Start what is down, or add a peer."
            .formatted(String.join(", ", absent), Outage.describe(stopped)));
  }

  public boolean tooFew(ReplicaSet set) {
    return !set.commitsWithout(absentFrom(set).count());
  }

  private Stream<Seat> absentFrom(ReplicaSet set) {
    return set.seats().stream().filter(seat -> !view.trusts(seat.id()));
  }

  private @Nullable String cause(ReplicaSet set) {
    if (set.quarantine() != null) {
      return "is quarantined after an internal error (%s), and is tried again now and then. Its tasks are kept. Report the error, with the log of %s"
          .formatted(set.quarantine(), view.nameOf(set.seats().getFirst()));
    }
    return set.waiting() == null || tooFew(set)
        ? null
        : set.waiting() + ". To force it, see `allot recover --all-shards`";
  }

  private Stream<ReplicaSet> sets() {
    return view.shards().sets().stream();
  }
}
