package dev.allot.scheduler.decider;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.Credential;
import dev.allot.env.PeerId;
import dev.allot.env.Release;
import dev.allot.view.Member;
import dev.allot.view.PlannedStop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LaneDebtTest {
  private static final Member BOUND =
      new Member(
          new PeerId(-1),
          new Address("w", 1),
          1,
          8,
          List.of(),
          "",
          Member.State.UP,
          0,
          "w",
          "",
          false,
          0,
          Map.of(),
          List.of(),
          false,
          false,
          0,
          null,
          true,
          Member.Probation.NONE,
          Release.OWN,
          PlannedStop.none(0),
          null,
          null,
          null,
          new Credential("fleet", 1, "rented", 1));

  @Test
  void aDebtThatWasTakenOverAlsoHoldsOnAWorkerThatIsBoundToALane() {
    var account = new LaneAccount();
    account.due = 4;
    account.modest = false;
    var debt = new LaneDebt(1e9);
    debt.tick(account, 4, Set.of(), 1);

    assertThat(debt.bars(4, 1, 8, shape -> shape.fits(BOUND))).isTrue();
  }
}
