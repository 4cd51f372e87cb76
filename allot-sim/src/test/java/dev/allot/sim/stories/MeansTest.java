package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.sim.patch.Patch;
import dev.allot.sim.patch.PatchedPeer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The ledger, the worker's share and the ring each decide something: a story fails without it. */
@Execution(ExecutionMode.CONCURRENT)
class MeansTest {
  @ParameterizedTest
  @EnumSource
  void theStoryHolds(Means means) {
    means.play();
  }

  @ParameterizedTest
  @EnumSource
  @Tag("sweep")
  void itFailsWithoutTheMeans(Removal removal, @TempDir Path folder) throws IOException {
    try (PatchedPeer peer = new PatchedPeer(removal.patch, folder)) {
      assertThat(peer.call(Means.class, "run", String.class, removal.means.name()))
          .isNotEqualTo(Means.PASSED);
    }
  }

  enum Removal {
    ORDER_IGNORES_THE_BALANCE(
        Means.DELEGATED_ALLOWANCE,
        "scheduler/budget/BudgetedPart",
        "return purse.balanceMs() + meter.unspentMs();",
        "return 0;"),
    DELEGATION_IGNORES_WEIGHTS(
        Means.DELEGATED_ALLOWANCE,
        "scheduler/decider/LaneAccount",
        "undelegatedMs + due * elapsedMs",
        "undelegatedMs + 2 * elapsedMs"),
    DEMAND_IS_MINTED_FOR(
        Means.FIXED_BUDGET,
        "dispatch/Treasury",
        "freeMs >= Mint",
        "freeMs - 10_000 * loadTable.notices().stream().flatMap(each -> each.report().lanes().stream())"
            + ".mapToLong(lane -> lane.waitingTasks()).sum() >= Mint"),
    THE_WORKER_SPENDS_NOTHING(
        Means.LOCAL_SHARE, "worker/Execution", "allowanceMs - usedMs() >", "allowanceMs >"),
    THE_WORKER_IGNORES_WEIGHTS(
        Means.LOCAL_SHARE, "worker/Speeds", "multiple * weights[i]", "multiple"),
    OFFERS_IGNORE_DEADLINES(
        Means.DEADLINE_ORDER,
        "scheduler/decider/FairOrder",
        "return (float) (deadlineMs +",
        "return 0 * (float) (deadlineMs +"),
    NOTHING_IS_ASKED_FOR_AHEAD(
        Means.TASKS_IN_HAND,
        "worker/OpenOffers",
        "return (int) (recentEnds",
        "return (int) (0 * recentEnds"),
    A_CONSTANT_FOR_THE_HASH(
        Means.HASH_RING, "scheduler/Ring", "hashLong(key + probe)", "hashLong(probe)");

    final Means means;
    final Patch patch;

    Removal(Means means, String file, String right, String wrong) {
      this.means = means;
      patch = new Patch(file, right, wrong);
    }
  }
}
