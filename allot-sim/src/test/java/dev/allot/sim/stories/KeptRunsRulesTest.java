package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.sim.check.BrokenPromise;
import dev.allot.sim.patch.Patch;
import dev.allot.sim.patch.PatchedPeer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The bugs in keeping runs that the swarm does not find, each with the story that does. */
@Tag("sweep")
public class KeptRunsRulesTest {
  @ParameterizedTest
  @EnumSource
  void eachPlantedBugFailsItsStory(Bug bug, @TempDir Path folder) throws IOException {
    try (PatchedPeer peer = new PatchedPeer(bug.patch, folder)) {
      assertThat(peer.call(KeptRunsRulesTest.class, "run", String.class, bug.name()))
          .isEqualTo("failed");
    }
  }

  /** Text can leave a patched peer. */
  public static String run(String name) {
    try {
      Bug.valueOf(name).story.accept(new KeptRunsStoriesTest());
      return "passed";
    } catch (AssertionError | BrokenPromise _) {
      return "failed";
    }
  }

  @SuppressWarnings("ImmutableEnumChecker") // No story has state of its own.
  enum Bug {
    TAKE_A_RESTART_FOR_A_STOP(
        new Patch("shard/claim/Adoptions", "return restarts ?", "return false ?"),
        KeptRunsStoriesTest::aRestartDoesNotWaitForItThoughThePeerIsAwayForLongerThanItRan),
    EXPECT_AN_HEIR_OF_ANY_RESTART(
        new Patch("shard/claim/Adoptions", "&& peer.plannedStop().leavesRuns() != null", ""),
        KeptRunsStoriesTest::aPeerThatKeepsNothingIsNotWaitedFor),
    BEGIN_A_STEP_DURING_A_RESTART(
        new Patch("worker/KeptRuns", "handle.seal(wanted)", "handle.seal(false)"),
        KeptRunsStoriesTest::noStepBeginsOnceThePeerHasResigned),
    FREE_A_PARKED_ITEMS_TURN(
        new Patch(
            "shard/state/ShardState",
            "queue.limit.inUse += sign;",
            "queue.limit.inUse += claim.holdsSlots() ? sign : 0;"),
        _ -> new AdoptionStoriesTest().noLaterItemOfItsJobPassesItWhetherItIsAdoptedOrLost(25));

    private final Patch patch;
    private final Consumer<KeptRunsStoriesTest> story;

    Bug(Patch patch, Consumer<KeptRunsStoriesTest> story) {
      this.patch = patch;
      this.story = story;
    }
  }
}
