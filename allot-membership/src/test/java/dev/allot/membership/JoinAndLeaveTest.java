package dev.allot.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.MembershipMessage.FetchView;
import dev.allot.membership.message.MembershipMessage.Knock;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.Ancestry;
import dev.allot.view.Member;
import dev.allot.view.ShardAmendment;
import dev.allot.view.ShardTable;
import dev.allot.view.View;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Founding, joining, leaving and the other routine changes. */
class JoinAndLeaveTest {
  @Test
  void peersWaitUntilAnOperatorFoundsThePoolOnce() {
    MembershipPool pool = new MembershipPool(1, 5);
    pool.world.network().encodeWith(MembershipPool.CODEC);
    pool.startAllStopped();
    pool.world.runForMs(30_000);
    assertThat(pool.latest()).isNull();
    assertThat(pool.host(pool.machine(4)).keeper().waitingFor().getFirst()).contains("allot init");

    assertThat(found(pool, 0, "first").value.members()).hasSize(3);
    pool.settlesWithinMs(1000);
    assertThat(found(pool, 1, "second").error.code()).isEqualTo(ApiError.Code.CONFLICT);
  }

  private static Answer<View> found(MembershipPool pool, int machine, String tokenHash) {
    return pool.call(
        pool.machine(machine),
        (keeper, reply) ->
            keeper.found(MembershipPool.LANES, tokenHash, ShardTable.USUAL_COUNT, reply));
  }

  @Test
  void foundingNeedsThreePeers() {
    MembershipPool pool = new MembershipPool(2, 3);
    pool.start(pool.machine(0));
    pool.start(pool.machine(1));
    assertThat(found(pool, 0, "early").error.message()).contains("needs 3", "2 answered");

    pool.start(pool.machine(2));
    assertThat(found(pool, 0, "again").value.poolConfig().adminTokenHash()).isEqualTo("again");
  }

  @Test
  void aFoundingThatTimedOutSucceedsWhenItIsSentAgain() {
    MembershipPool pool = new MembershipPool(2, 3);
    pool.startAllStopped();
    pool.world.network().lose(envelope -> envelope.body() instanceof MembershipMessage.Voted);
    assertThat(found(pool, 0, "mine").error.code()).isEqualTo(ApiError.Code.UNAVAILABLE);
    pool.world.network().heal();
    assertThat(found(pool, 1, "another").error.message()).contains("replace-admin");

    assertThat(found(pool, 0, "mine").error).isNull();
  }

  @Test
  void aFoundingThatMeetsAnotherUnderWayMayBeSentAgain() {
    MembershipPool pool = new MembershipPool(2, 3);
    pool.start(pool.machine(0));
    pool.<View>begin(pool.machine(0), (k, reply) -> k.found(MembershipPool.LANES, "one", 1, reply));

    assertThat(found(pool, 0, "one").error.code()).isEqualTo(ApiError.Code.UNAVAILABLE);
  }

  @Test
  void ofTwoFoundersAtOnceExactlyOneSucceeds() {
    for (int seed = 0; seed < 30; seed++) {
      MembershipPool pool = new MembershipPool(seed, 4);
      pool.startAllStopped();
      Answer<View> one =
          pool.begin(
              pool.machine(0),
              (k, reply) -> k.found(MembershipPool.LANES, "one", ShardTable.USUAL_COUNT, reply));
      pool.world.runForMs(seed / 2);
      Answer<View> two = found(pool, 1 + seed % 3, "two");
      pool.settlesWithinMs(5000);
      pool.withinMs(100, one::arrived);
      assertThat(Stream.of(one, two).filter(answer -> answer.error == null)).hasSize(1);
    }
  }

  @Test
  void anIdlePoolDecidesAndWritesNothing() {
    MembershipPool pool = MembershipPool.running(3, 10);
    long epoch = pool.latest().epoch();
    long syncs = pool.voter(0).disk().syncs();
    pool.voter(3)
        .run(() -> pool.host(pool.voter(3)).keeper().propose(new ShardAmendment.Whole(0, -1)));
    pool.world.runForMs(120_000);

    assertThat(pool.latest().epoch()).isEqualTo(epoch);
    assertThat(pool.voter(0).disk().syncs()).isEqualTo(syncs);
  }

  @Test
  @Tag("sweep")
  void churnGetsNobodyElseSuspected() {
    MembershipPool pool = MembershipPool.running(4, 80);
    List<Machine> leavers = pool.pick(50);
    List<PeerId> leaverIds = pool.ids(leavers);
    for (Machine leaver : leavers) {
      pool.start(pool.world.addMachine());
      leaver.run(pool.host(leaver)::leave);
      pool.withinMs(200, pool.host(leaver)::left);
      leaver.crash();
      pool.world.runForMs(1000);
    }
    pool.startAllStopped();

    pool.settlesWithinMs(15_000);
    assertThat(pool.agreement.suspicions()).isZero();
    assertThat(pool.agreement.removed()).containsExactlyInAnyOrderElementsOf(leaverIds);
  }

  @Test
  void votersThatDrainTogetherCannotLetEachOtherGoUnknownToTheRest() {
    MembershipPool pool = MembershipPool.running(10, 9);
    List<Machine> leavers = IntStream.range(0, 5).mapToObj(pool::voter).toList();
    leavers.forEach(leaver -> leaver.run(pool.host(leaver).keeper()::drain));
    Machine stayer = pool.voter(8);
    for (int step = 0; step < 10; step++) {
      stayer.run(pool.host(stayer)::copyShards);
      pool.world.runForMs(500);
    }
    Fabric.Split cut = pool.world.network().split(leavers);
    leavers.forEach(leaver -> leaver.run(pool.host(leaver)::leave));
    pool.world.runForMs(1500);

    assertThat(leavers).noneMatch(leaver -> pool.host(leaver).left());
    cut.heal();
    pool.withinMs(10_000, () -> leavers.stream().allMatch(leaver -> pool.host(leaver).left()));
    assertThat(leavers).allMatch(leaver -> pool.host(leaver).keeper().drained());
    leavers.forEach(Machine::powerOff);
    pool.settlesWithinMs(5000);
  }

  @Test
  void aStoppedPeerKeepsANeededVoteForADay() {
    MembershipPool pool = MembershipPool.running(11, 4);
    Machine stopped = pool.voter(0);
    stopped.run(pool.host(stopped)::stop);
    pool.withinMs(1000, pool.host(stopped)::left);
    stopped.crash();

    pool.world.runForMs(Duration.ofHours(23).toMillis());
    assertThat(pool.latest().voters()).hasSize(4);
    pool.world.runForMs(Duration.ofHours(2).toMillis());
    assertThat(pool.latest().voters()).hasSize(3);
  }

  @Test
  void aRepeatedRequestNeitherRevivesAnIncarnationNorOustsItsSuccessor() {
    MembershipPool pool = new MembershipPool(5, 5);
    Machine restarted = pool.machine(4);
    Map<Envelope, Address> requests = new LinkedHashMap<>();
    pool.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (from.equals(restarted) && envelope.body() instanceof Knock) {
              requests.put(envelope, to);
            }
          }
        });
    pool.startAndFound();
    for (int i = 0; i < 3; i++) {
      restarted.crash();
      pool.start(restarted);
      pool.settlesWithinMs(2000);
    }
    long epoch = pool.latest().epoch();

    new LinkedHashMap<>(requests)
        .forEach(
            (request, to) -> {
              Machine sponsor = pool.world.machineAt(to);
              sponsor.run(() -> pool.host(sponsor).receive(request));
            });
    pool.world.runForMs(5000);
    assertThat(pool.latest().epoch()).isEqualTo(epoch);
  }

  @Test
  void aLateQuestionFromItsOwnAddressDoesNotMakeAPeerDismissItself() {
    MembershipPool pool = MembershipPool.running(12, 4);
    Machine moved = pool.voter(1);
    PeerId id = pool.host(moved).id();
    FetchView late =
        new FetchView(pool.latest().pool(), Ancestry.NONE, 0, 0, true, false, moved.address());

    moved.run(() -> pool.host(moved).keeper().receive(new PeerId(1), late));
    pool.world.runForMs(1000);

    assertThat(pool.host(moved).id()).isEqualTo(id);
  }

  @ParameterizedTest
  @CsvSource({"5, 3", "5, 0", "4, 0", "3, 0"})
  void aCopiedDataFolderDoesNotOustTheOriginal(int size, int place) {
    MembershipPool pool = MembershipPool.running(6, size);
    Machine copy = pool.cloneOf(pool.voter(place));
    pool.start(copy);
    pool.world.runForMs(20_000);
    assertThat(pool.agreement.removed()).isEmpty();
    assertThat(pool.host(copy).keeper().waitingFor()).anyMatch(why -> why.contains("a copy of it"));

    pool.voter(place).crash();
    copy.crash();
    pool.start(copy);
    pool.settlesWithinMs(2000);
  }

  @Test
  void seedsThatComeBackEmptyAreFound() {
    MembershipPool pool = MembershipPool.running(7, 9);
    for (int i = 0; i < 3; i++) {
      pool.machine(i).crash();
      pool.machine(i).disk().wipe();
    }
    pool.startAllStopped();
    pool.settlesWithinMs(25_000);
  }

  @Test
  void votersAreSpreadOverZones() {
    MembershipPool pool =
        new MembershipPool(8, 120).inZones(index -> index < 70 ? "a" : index < 95 ? "b" : "c");
    pool.startAndFound();
    assertThat(
            pool.latest().voters().stream()
                .collect(Collectors.groupingBy(Member::zone, Collectors.counting())))
        .isEqualTo(Map.of("a", 21L, "b", 21L, "c", 21L));
  }

  @Test
  void aRefreshFailsOnTheSmallerSide() {
    MembershipPool pool = MembershipPool.running(9, 5);
    List<Machine> minority = List.of(pool.voter(0), pool.voter(1));
    Machine other = pool.voter(4);
    pool.world.network().split(minority);

    assertThat(pool.<View>call(minority.getLast(), Membership::refresh).error).isNotNull();
    long epoch = pool.latest().epoch();
    assertThat(pool.<View>call(other, Membership::refresh).value.epoch()).isEqualTo(epoch);
  }
}
