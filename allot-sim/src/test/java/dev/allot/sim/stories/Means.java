package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.ledger.Mint;
import dev.allot.ledger.Purse;
import dev.allot.routing.RoutingMessage;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A story for each of the means that allot is built on, in which that one decides the outcome. */
public enum Means {
  /** The shares of lanes whose tasks are wider than those shares are met only over time. */
  DELEGATED_ALLOWANCE {
    @Override
    void play() {
      Lanes.Node team = Lanes.Node.group(1, Map.of("x", lane(1), "y", lane(2)));
      Stage stage = new Stage(4, Map.of("team", team, "other", lane(7)), peers(3, 8));
      stage.submit(2_000, sleep("other", 3_100));
      stage.submit(200, sleep("team/x", 500, 0, 8));
      stage.submit(200, sleep("team/y", 700, 0, 8));
      stage.world.runForMs(240_000);

      assertThat(stage.slotsUsed(200_000, "team/x")).isCloseTo(1, withinPercentage(10));
      assertThat(stage.slotsUsed(200_000, "team/y")).isCloseTo(2, withinPercentage(10));
    }
  },

  FIXED_BUDGET {
    @Override
    void play() {
      Stage stage = new Stage(4, Map.of("a", lane(1), "b", lane(1)), peers(4, 64));
      stage.submit(10_000, sleep("a", 20_000));
      stage.submit(10_000, sleep("b", 20_000));
      long mostMs =
          (Mint.ROUNDS_AHEAD + 1) * Mint.roundMs(256)
              + 256 * (20_000 + 2 * Purse.FIRST_ALLOWANCE_MS);

      for (int look = 0; look < 20; look++) {
        stage.world.runForMs(7_000);
        LedgerReport audit = stage.call(PoolApi::ledger);
        assertThat(audit.mintedMs() - audit.spentMs()).isLessThan(mostMs);
      }
    }
  },

  /** Devices cannot be taken back, so only the order in which they are handed on shares them. */
  DEADLINE_ORDER {
    @Override
    void play() {
      Stage together = new Stage(1, Map.of("a", lane(7), "b", lane(1)), peers(4, 8, "gpu"));
      together.submit(4_000, sleep("a", 1_100, 0, 1, "gpu"));
      together.submit(4_000, sleep("b", 3_700, 0, 1, "gpu"));
      Stage lightFirst = new Stage(1, Map.of("a", lane(7), "b", lane(1)), peers(4, 8, "gpu"));
      lightFirst.submit(4_000, sleep("b", 3_700, 0, 1, "gpu"));
      lightFirst.world.runForMs(2_000);
      lightFirst.submit(4_000, sleep("a", 1_100, 0, 1, "gpu"));

      for (Stage stage : List.of(together, lightFirst)) {
        stage.world.runForMs(100_000);
        assertThat(stage.slotsUsed(80_000, "b")).isCloseTo(4, withinPercentage(5));
      }
    }
  },

  /** With no word from an owner, a worker divides its slots and spends what it holds. */
  LOCAL_SHARE {
    @Override
    void play() {
      Map<String, Lanes.Node> lanes = Map.of("heavy", lane(3), "light", lane(1));
      Stage stage = new Stage(1, lanes, peers(8, 2), peers(1, 2, "far"));
      SimulatedHost worker = stage.pool.host(8);
      assertThat(stage.plainWorkers()).contains(worker);
      stage.submit(2, sleep("light", 600_000, 0, 1, "far"));
      stage.world.runForMs(2_000);
      stage.submit(2, sleep("heavy", 600_000, 0, 1, "far"));
      stage.world.runForMs(15_000);

      cutFromOwners(stage, worker);
      stage.world.runForMs(4_000);
      assertThat(stage.slotsUsed(4_000, "heavy")).isCloseTo(1.5, withinPercentage(10));
      assertThat(stage.slotsUsed(4_000, "heavy") + stage.slotsUsed(4_000, "light"))
          .isCloseTo(2, withinPercentage(1));
      stage.world.runForMs(40_000);
      assertThat(worker.ready()).isTrue();
      assertThat(stage.running()).isEmpty();

      stage.world.network().heal();
      stage.world.runForMs(4_000);
      assertThat(stage.running()).hasSize(4);
    }
  },

  /** A worker holds short tasks ahead, and starts them with no word from an owner. */
  TASKS_IN_HAND {
    @Override
    void play() {
      Stage stage = new Stage(1, Map.of("a", lane(1)), peers(8, 1), peers(1, 8, "far"));
      SimulatedHost worker = stage.pool.host(8);
      stage.submit(2_000, sleep("a", 23, 0, 1, "far"));
      stage.world.runForMs(2_000);
      cutFromOwners(stage, worker);
      long cutAtMs = stage.world.nowMs();
      stage.world.runForMs(1_000);

      assertThat(stage.runs(run -> run.fromMs() > cutAtMs + 1)).isNotEmpty();
    }
  },

  HASH_RING {
    @Override
    void play() {
      Stage stage = new Stage(8, Map.of("batch", lane(1), "a", lane(1)), peers(24, 8));
      stage.submit(400, sleep("batch", 600_000));
      stage.world.runForMs(3_000);
      Set<Machine> used = new HashSet<>();
      for (int data = 0; data < 6; data++) {
        String near = "data" + data;
        for (int burst = 0; burst < 5; burst++) {
          stage.submit(6, sleep("a", 300).toBuilder().near(near).build());
          stage.world.runForMs(500);
        }
        Set<Machine> machines =
            stage.runs(run -> near.equals(run.request().near())).stream()
                .map(Stage.Run::machine)
                .collect(Collectors.toSet());
        assertThat(machines).hasSizeBetween(1, 3);
        used.addAll(machines);
      }
      assertThat(used).hasSizeGreaterThan(4);
    }
  };

  static final String PASSED = "passed";

  abstract void play();

  /** Text can leave a patched peer. */
  public static String run(String name) {
    try {
      valueOf(name).play();
      return PASSED;
    } catch (AssertionError failure) {
      return failure.toString();
    }
  }

  private static void cutFromOwners(Stage stage, SimulatedHost worker) {
    List<Machine> owners =
        stage.pool.hosts().stream()
            .filter(
                host ->
                    host.peer() != null
                        && host.peer().id().equals(stage.view().shards().set(0).owner()))
            .map(SimulatedHost::machine)
            .toList();
    stage.world.network().cut(List.of(worker.machine()), owners);
    // Its messages would otherwise go around the cut.
    PeerId id = requireNonNull(worker.peer()).id();
    stage
        .world
        .network()
        .lose(
            envelope ->
                envelope.body() instanceof RoutingMessage.Relay relay
                    && (relay.from().equals(id) || relay.to().equals(id)));
  }
}
