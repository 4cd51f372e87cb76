package dev.allot.view.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.api.Sender;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.env.Release;
import dev.allot.env.Room;
import dev.allot.view.AuditStamp;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.ShardAmendment;
import dev.allot.view.ShardTable;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardPlannerTest {
  private static final int SHARDS = 64;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Member> members = new ArrayList<>();
  private ShardTable table = new ShardTable(List.of(), List.of());
  private long epoch = 1;
  private int terms;

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 8, 32, 100, 400, 4000})
  void aPoolThatGrowsFromThreeEndsEvenlySpread(int size) {
    grow(size, 1, 1);

    assertEven(count(sets().flatMap(set -> set.replicas().stream())));
    assertEven(count(sets().map(ReplicaSet::owner)));
    assertThat(epoch).as("views until it rests").isLessThan(24);
    IntSummaryStatistics ownersPerLane = ownersAmongNeighbours(4).summaryStatistics();
    assertThat(ownersPerLane.getMin()).isGreaterThanOrEqualTo(size < 32 ? 3 : 4);
    assertThat(ownersAmongNeighbours(2).filter(owners -> owners == 1).count())
        .as("adjacent shards with one owner")
        .isLessThan(size < 5 ? SHARDS / 6 : 1);
    assertThat(ownersPerLane.getAverage()).isGreaterThan(size < 8 ? 0.85 * Math.min(size, 4) : 3.9);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void replicasGoToDifferentMachinesAndZones(int zones) {
    grow(4000, 4, zones);

    assertThat(sets().flatMap(set -> set.seats().stream()).map(seat -> seat.address().host()))
        .doesNotHaveDuplicates();
    assertThat(sets())
        .allSatisfy(
            set ->
                assertThat(zonesOf(set).entrySet())
                    .hasSize(zones)
                    .allMatch(zone -> zone.getCount() <= Math.ceilDiv(4, zones)));
  }

  @ParameterizedTest
  @CsvSource({"3, 1, 3", "4, 1, 4", "8, 8, 4", "8, 4, 4", "12, 4, 3", "16, 4, 4"})
  void aSetHasAFourthSeatUnlessACommitCouldThenMissAMachine(int size, int perMachine, int seats) {
    grow(size, perMachine, 1);
    assertThat(sets()).allMatch(set -> set.seats().size() == seats);
  }

  @Test
  void aThirdMachineTakesTheFourthSeatAway() {
    grow(4, 2, 1);
    add(4, 2, 1);
    settle();
    assertThat(sets())
        .allSatisfy(
            set ->
                assertThat(set.seats().stream().map(seat -> seat.address().host()))
                    .containsExactlyInAnyOrder("m0", "m1", "m2"));
  }

  @ParameterizedTest
  @EnumSource(names = {"SUSPECT", "DRAINING"})
  void aPoolOfFourGoesOnWithThreeSeatsAndTakesTheFourthBack(Member.State state) {
    grow(4, 1, 1);
    PeerId gone = table.set(0).owner();
    mark(gone, state);
    settle();
    assertThat(sets()).allMatch(set -> set.seats().size() == 3 && !set.seated(gone));
    mark(gone, Member.State.UP);
    settle();
    assertThat(sets()).allMatch(set -> set.seats().size() == 4);
  }

  @Test
  void ofTwoSidelinedPeersInFourTheOneWithRoomStays() {
    grow(4, 1, 1);
    PeerId slow = members.get(0).id();
    PeerId full = members.get(1).id();
    long term = table.set(0).term();
    step(
        List.of(
            new ShardAmendment.Sideline(0, term, slow, false),
            new ShardAmendment.Sideline(0, term, full, true),
            new ShardAmendment.DiskRoom(0, term, full, Room.NONE)));
    settle();
    assertThat(sets()).allMatch(set -> set.seated(slow) && !set.seated(full));
  }

  @Test
  void aSuspectLosesItsSeatsAndNoOtherSetMoves() {
    grow(8, 1, 1);
    ShardTable before = table;
    PeerId suspect = table.set(0).owner();

    mark(suspect, Member.State.SUSPECT);
    step(List.of());

    for (int shard = 0; shard < SHARDS; shard++) {
      ReplicaSet set = table.set(shard);
      if (before.set(shard).seated(suspect)) {
        assertThat(set.replicas()).hasSize(4).doesNotContain(suspect);
        assertThat(set.seats().getFirst().whole()).isTrue();
        assertThat(set.earlier().getLast().seats()).isEqualTo(before.set(shard).seats());
      } else {
        assertThat(set).isSameAs(before.set(shard));
      }
    }
  }

  @Test
  void churnInALargePoolMovesOnlyWhatItMust() {
    grow(400, 1, 1);
    terms = 0;

    PeerId leaving = table.set(0).owner();
    members.removeIf(member -> member.id().equals(leaving));
    IntStream.range(400, 440).forEach(index -> add(index, 1, 1));
    settle();

    assertThat(terms).isEqualTo(1);
  }

  @Test
  void aNewcomerStartsWithOneSeatAndOwnsItNext() {
    grow(7, 1, 1);
    add(7, 1, 1);
    PeerId newcomer = members.getLast().id();

    step(List.of());
    List<Integer> shards =
        IntStream.range(0, SHARDS)
            .filter(shard -> table.set(shard).seated(newcomer))
            .boxed()
            .toList();
    assertThat(shards).hasSize(1);

    step(List.of(new ShardAmendment.Whole(shards.getFirst(), epoch)));
    assertThat(table.set(shards.getFirst()).owner()).isEqualTo(newcomer);
    assertThat(sets().filter(set -> set.seated(newcomer))).hasSize(2);
  }

  @Test
  void aSetThatCannotBeFilledStaysAsItIs() {
    grow(3, 1, 1);
    mark(table.set(0).owner(), Member.State.SUSPECT);

    assertThat(ShardPlanner.next(table, members, List.of(), epoch + 1, Release.OWN.highestLevel()))
        .isSameAs(table);
  }

  @Test
  void lateAndSenselessAmendmentsChangeNothing() {
    grow(5, 1, 1);
    long term = table.set(0).term();
    List<ShardAmendment> amendments =
        List.of(
            new ShardAmendment.Lacks(0, term - 1, table.set(0).owner()),
            new ShardAmendment.Force(0, term, new AuditStamp(Sender.OPERATOR, 0, 0)),
            new ShardAmendment.Whole(SHARDS, term),
            new ShardAmendment.Whole(0, term));

    assertThat(ShardPlanner.next(table, members, amendments, epoch + 1, Release.OWN.highestLevel()))
        .isSameAs(table);
  }

  /** For each run of that many shards, also those that wrap around, how many owners it has. */
  private IntStream ownersAmongNeighbours(int shards) {
    return IntStream.range(0, SHARDS)
        .map(
            first ->
                (int)
                    IntStream.range(first, first + shards)
                        .mapToObj(shard -> table.set(shard % SHARDS).owner())
                        .distinct()
                        .count());
  }

  private void grow(int size, int peersPerMachine, int zones) {
    IntStream.range(0, 3).forEach(index -> add(index, peersPerMachine, zones));
    table = ShardPlanner.founding(SHARDS, members, epoch);
    IntStream.range(3, size).forEach(index -> add(index, peersPerMachine, zones));
    settle();
  }

  private void settle() {
    ShardTable before;
    do {
      before = table;
      step(
          IntStream.range(0, SHARDS)
              .<ShardAmendment>mapToObj(s -> new ShardAmendment.Whole(s, table.set(s).term()))
              .toList());
    } while (!table.equals(before) && epoch < 100);
  }

  private void step(List<ShardAmendment> amendments) {
    table = ShardPlanner.next(table, members, amendments, ++epoch, Release.OWN.highestLevel());
    terms += (int) sets().filter(set -> set.term() == epoch).count();
  }

  private void add(int index, int peersPerMachine, int zones) {
    int machine = index / peersPerMachine;
    members.add(
        new Member(
            new PeerId(random.nextLong()),
            new Address("m" + machine, index),
            random.nextLong(),
            8,
            List.of(),
            "z" + machine % zones,
            Member.State.UP));
  }

  private void mark(PeerId id, Member.State state) {
    Member old = member(id);
    members.set(
        members.indexOf(old),
        new Member(id, old.address(), old.disk(), old.slots(), old.labels(), old.zone(), state));
  }

  private Multiset<String> zonesOf(ReplicaSet set) {
    return HashMultiset.create(set.replicas().stream().map(id -> member(id).zone()).toList());
  }

  private Member member(PeerId id) {
    return members.stream().filter(member -> member.id().equals(id)).findFirst().orElseThrow();
  }

  private Stream<ReplicaSet> sets() {
    return table.sets().stream();
  }

  private static Multiset<PeerId> count(Stream<PeerId> peers) {
    return HashMultiset.create(peers.toList());
  }

  private void assertEven(Multiset<PeerId> duties) {
    int least = duties.size() / members.size();
    int most = Math.ceilDiv(duties.size(), members.size());
    assertThat(members.stream().map(member -> duties.count(member.id())))
        .allSatisfy(count -> assertThat(count).isBetween(least, most));
  }
}
