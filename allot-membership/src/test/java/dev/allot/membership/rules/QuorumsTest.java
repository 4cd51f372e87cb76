package dev.allot.membership.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.view.AgreedView;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Paxos is safe if any two quorums share a voter that has forgotten nothing. This tries them all.
 */
class QuorumsTest {
  private static final int MOST_SEATS = 10;
  private static final PeerId RESTARTED = new PeerId(-1);

  /** The disks that answer, a bit for each seat, and those of them that have not restarted. */
  private record Answers(int disks, int survivors) {}

  static Stream<Arguments> everyPool() {
    return IntStream.rangeClosed(2, MOST_SEATS)
        .boxed()
        .flatMap(seats -> IntStream.range(0, seats).mapToObj(gone -> Arguments.of(seats, gone)));
  }

  @ParameterizedTest(name = "{0} seats, {1} of them stopped")
  @MethodSource("everyPool")
  @Tag("sweep")
  void twoQuorumsShareASurvivorOrMoreDisksThanMayBeOld(int seats, int stopped) {
    int mayBeOld = Math.max(1, (seats - 1) / 4);
    List<Answers> quorums = quorums(view(seats, stopped));

    assertThat(quorums).isNotEmpty();
    for (Answers one : quorums) {
      assertThat(
              quorums.stream()
                  .filter(other -> (one.survivors & other.survivors) == 0)
                  .filter(other -> Integer.bitCount(one.disks & other.disks) <= mayBeOld)
                  .findAny())
          .as("a quorum that may know nothing of %s", one)
          .isEmpty();
    }
  }

  private static List<Answers> quorums(AgreedView view) {
    List<Answers> quorums = new ArrayList<>();
    int members = (1 << view.members().size()) - 1;
    for (int disks = 0; disks < 1 << view.voters().size(); disks++) {
      for (int survivors = 0; survivors <= members; survivors++) {
        Answers answers = new Answers(disks, survivors);
        if ((survivors & ~disks) == 0 && Quorums.isQuorum(view, byDisk(view, answers))) {
          quorums.add(answers);
        }
      }
    }
    return quorums;
  }

  private static Map<Long, PeerId> byDisk(AgreedView view, Answers answers) {
    Map<Long, PeerId> byDisk = new HashMap<>();
    for (int seat = 0; seat < view.voters().size(); seat++) {
      Member voter = view.voters().get(seat);
      if ((answers.disks >> seat & 1) == 1) {
        byDisk.put(voter.disk(), (answers.survivors >> seat & 1) == 1 ? voter.id() : RESTARTED);
      }
    }
    return byDisk;
  }

  private static AgreedView view(int seats, int stopped) {
    List<Member> voters = IntStream.rangeClosed(1, seats).mapToObj(QuorumsTest::member).toList();
    List<Member> founders = IntStream.rangeClosed(1, 3).mapToObj(QuorumsTest::member).toList();
    Lanes lanes = new Lanes(Map.of("a", Lanes.Node.of(1)));
    AgreedView founded = AgreedView.founded(ViewDraft.founding(1, founders, lanes, "", 1));
    return new AgreedView(
        new AgreedView.Image(
            1,
            1,
            1,
            voters.subList(0, seats - stopped),
            voters.stream().map(Member::id).toList(),
            List.of(),
            founded.shards(),
            founded.poolConfig(),
            List.of(),
            voters.subList(seats - stopped, seats),
            List.of()));
  }

  private static Member member(int number) {
    Address address = new Address("m" + number, 1);
    return new Member(new PeerId(number), address, number, 1, List.of(), "", Member.State.UP);
  }
}
