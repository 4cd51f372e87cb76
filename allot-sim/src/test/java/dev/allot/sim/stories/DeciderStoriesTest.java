package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Lanes;
import dev.allot.sim.patch.Patch;
import dev.allot.sim.patch.PatchedPeer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A story for each of the deciders' rules and means, which fails if that one is taken out. */
@Execution(ExecutionMode.CONCURRENT)
public class DeciderStoriesTest {
  @ParameterizedTest
  @EnumSource
  void theStoryHolds(Story story) {
    story.play();
  }

  @ParameterizedTest
  @EnumSource
  @Tag("sweep")
  void itFailsWithoutItsRule(Story story, @TempDir Path folder) throws IOException {
    try (PatchedPeer peer = new PatchedPeer(story.removal, folder)) {
      assertThat(peer.call(DeciderStoriesTest.class, "run", String.class, story.name()))
          .isEqualTo("failed");
    }
  }

  /** Text can leave a patched peer. */
  public static String run(String name) {
    try {
      Story.valueOf(name).play();
      return "passed";
    } catch (AssertionError e) {
      return "failed";
    }
  }

  @SuppressWarnings("ImmutableEnumChecker") // Nothing changes a patch.
  enum Story {
    DEVICES_GO_TO_THE_EARLIEST_DEADLINE(
        "scheduler/decider/Deciders", "return own.lane() == first.lane()", "return true") {
      @Override
      void play() {
        Stage stage = new Stage(4, Map.of("a", lane(7), "b", lane(1)), peers(4, 8, "gpu"));
        stage.submit(400, sleep("b", 3_700, 0, 1, "gpu"));
        stage.world.runForMs(2_000);
        stage.submit(4_000, sleep("a", 1_100, 0, 1, "gpu"));
        stage.world.runForMs(60_000);

        assertThat(stage.slotsUsed(40_000, "b")).isCloseTo(4, withinPercentage(5));
      }
    },

    A_WIDE_TASK_RESERVES_A_PEER("worker/PeerRoom", "awaited = task;", "") {
      @Override
      void play() {
        Stage stage = new Stage(4, Map.of("narrow", lane(2), "wide", lane(1)), peers(3, 8, "gpu"));
        for (int length = 0; length < 8; length++) {
          stage.submit(3, sleep("narrow", 11_000 + 1_300 * length, 9, 1, "gpu"));
        }
        stage.submit(200, sleep("narrow", 23_000, 0, 1, "gpu"));
        stage.world.runForMs(5_000);
        stage.submit(20, sleep("wide", 10_000, 0, 8, "gpu"));
        stage.world.runForMs(90_000);

        assertThat(stage.slotsUsed(60_000, "wide")).isCloseTo(8, withinPercentage(5));
      }
    },

    PERMITS_FOLLOW_GRANTS(
        "dispatch/PermitPulls", "if (count > 0) {", "if (count < 0 && count > 0) {") {
      @Override
      void play() {
        Stage stage =
            new Stage(8, Map.of("a", new Lanes.Node(1, 2, null, null, null)), peers(3, 8));
        stage.submit(40, sleep("a", 1_000));
        stage.world.runForMs(22_000);

        assertThat(stage.runs(run -> run.toMs() < Long.MAX_VALUE)).hasSize(40);
      }
    },

    /** Its claim is in the commit that accepts it, so it starts as the client is answered. */
    A_SHARD_STARTS_WITHIN_ITS_BUDGET("scheduler/budget/BudgetedPart", "runs ? 0 : slots;", "0;") {
      @Override
      void play() {
        Stage stage = new Stage(8, Map.of("batch", lane(1), "web", lane(1)), peers(12, 8));
        stage.submit(200, sleep("batch", 600_000));
        // A decider on the shard's own peer would be as quick.
        for (int time = 0; time < 4; time++) {
          stage.world.runForMs(6_000);
          String id = stage.submit(1, sleep("web", 1_000)).getFirst();
          long acceptedAtMicros = stage.world.nowMicros();
          stage.world.runUntil(() -> !stage.runs(run -> run.id().equals(id)).isEmpty(), 1_000);

          assertThat(stage.world.nowMicros() - acceptedAtMicros).isLessThan(300);
        }
      }
    };

    final Patch removal;

    Story(String file, String right, String wrong) {
      removal = new Patch(file, right, wrong);
    }

    abstract void play();
  }
}
