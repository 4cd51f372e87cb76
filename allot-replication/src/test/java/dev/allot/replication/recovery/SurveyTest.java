package dev.allot.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.replication.state.Lapses;
import dev.allot.replication.state.Lineage;
import dev.allot.replication.state.Position;
import dev.allot.replication.state.ReplicaState;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Which answers seal a term. Each seat is a letter, owner first: {@code W} for a witness, {@code F}
 * for one whose disk has failed, {@code R} for a restarted peer, {@code D} for a damaged store,
 * {@code X} for a forgotten disk, and {@code -} for silence.
 */
class SurveyTest {
  private static final long TERM = 5;

  @ParameterizedTest(name = "{0}: {1}")
  @CsvSource({
    "--W, true",
    "RR-, false",
    "RRR, true",
    "DDR, true",
    "DDD, false",
    "--WW, true",
    "---W, false",
    "-RRW, false",
    "-DDW, false",
    "--FF, true",
    "W---, true",
    "F---, false",
    "R---, false",
    "F--W, true",
    "RRR-, false",
    "RRRR, true",
    "DDRR, true",
    "DDDR, false",
    "DDDW, false",
    "XRR, true",
    "XXR, true",
    "XR-, false",
    "XXRR, true",
    "XDRR, true",
    "XRR-, false",
    "XXXR, false",
    "XXDR, false"
  })
  void aTermIsSealedOnlyIfNoCommittedBatchCanHaveBeenMissed(String answers, boolean sealed) {
    List<Seat> seats = new ArrayList<>();
    List<Survey.Report> reports = new ArrayList<>();
    for (int disk = 1; disk <= answers.length(); disk++) {
      Seat seat =
          new Seat(
              new PeerId(disk),
              disk,
              new Address("m" + disk, 1),
              true,
              0,
              null,
              0,
              null,
              answers.charAt(disk - 1) == 'X');
      seats.add(seat);
      if ("-X".indexOf(answers.charAt(disk - 1)) < 0) {
        reports.add(report(seat, answers.charAt(disk - 1)));
      }
    }
    ReplicaSet set = ReplicaSet.founding(TERM, seats).succeededBy(TERM + 1, seats, false);

    assertThat(new Survey(set, reports, List.of()).unsealed().isEmpty()).isEqualTo(sealed);
  }

  @Test
  void aDiskThatAnswersForItsOwnSeatLeavesAnotherUnheard() {
    Seat lost = new Seat(new PeerId(1), 1, new Address("m1", 1), true, 2, null, 0, null, false);
    Seat own = new Seat(new PeerId(2), 2, new Address("m1", 1), true, 0, null, 0, null, false);
    Seat third = new Seat(new PeerId(3), 3, new Address("m3", 1), true, 0, null, 0, null, false);
    List<Seat> seats = List.of(lost, own, third);
    ReplicaSet set = ReplicaSet.founding(TERM, seats).succeededBy(TERM + 1, seats, false);

    assertThat(
            Blockage.ofUnheardDisks(
                new Survey(set, List.of(report(own, 'R'), report(third, 'R')), List.of())))
        .startsWith("waits for the disks at m1:1 with id 0000000000000001,");
  }

  private static Survey.Report report(Seat seat, char kind) {
    PeerId id = kind == 'R' ? new PeerId(100 + seat.disk()) : seat.id();
    Position at = new Position(TERM, 1);
    return new Survey.Report(
        new Member(id, seat.address(), seat.disk(), 1, List.of(), "", Member.State.UP),
        new ReplicaState(new Lineage(List.of(at), 1), at, at, 0, true),
        new Lapses(kind == 'D' ? TERM : 0, 0, kind == 'F' ? TERM : 0));
  }
}
