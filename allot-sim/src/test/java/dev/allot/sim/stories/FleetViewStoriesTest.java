package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipFact.ViewInstalled;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.peer.Wire;
import dev.allot.shard.ShardFacts;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.task.WorkerMessage;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.StepMeter;
import dev.allot.view.AgreedView;
import dev.allot.view.PoolConfig;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class FleetViewStoriesTest {
  @Test
  void aRollOfWorkersKeepsItsViewsApart() {
    Stage stage = poolOf(40, 1);
    for (SimulatedHost worker : workers(stage)) {
      long downMs = 17L * worker.machine().index();
      worker.setServiceManager(() -> stage.world.afterMs(downMs, () -> stage.pool.start(worker)));
    }
    String[] names = workers(stage).stream().map(SimulatedHost::name).toArray(String[]::new);
    StopRequest all = StopRequest.of(names).withPercent(25);
    stage.<Stops>call((api, reply) -> api.planStops(StopRequest.Action.RESTART, all, reply));
    Map<Long, Long> installedAtMs = new TreeMap<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void fact(Machine machine, PeerId peer, Record fact) {
            if (fact instanceof ViewInstalled(var view)) {
              installedAtMs.putIfAbsent(view.epoch(), stage.world.nowMs());
            }
          }
        });

    stage.world.runForMs(10_000);

    List<Long> times = List.copyOf(installedAtMs.values());
    assertThat(IntStream.range(2, times.size()).mapToObj(n -> times.get(n) - times.get(n - 1)))
        .hasSizeGreaterThan(4)
        .allMatch(gapMs -> gapMs >= 100);
  }

  @Test
  @Tag("sweep")
  void aRestartOfAllIsAskedAThousandAtATime() {
    Stage stage = poolOf(1_100, 1);
    Set<Integer> asked = new TreeSet<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void fact(Machine machine, PeerId peer, Record fact) {
            if (fact instanceof ViewInstalled(AgreedView view)) {
              asked.add(view.roster().withStops().size());
            }
          }
        });
    StopRequest all = StopRequest.ALL.withPercent(1);

    Stops stops = stage.call((api, reply) -> api.planStops(StopRequest.Action.RESTART, all, reply));

    assertThat(stops.stops()).hasSize(1_104);
    assertThat(asked).contains(1_000);
  }

  @Test
  void aLargeRemovalIsFencedInSteps() {
    Stage stage = poolOf(2, 300);
    List<String> ids = stage.submit(600, sleep("a", 20_000));
    stage.world.runForMs(3_000);
    assertThat(stage.running()).hasSize(600);
    FencedInSteps steps = new FencedInSteps();
    stage.world.watch(steps);

    stage.pool.retire(workers(stage).getFirst());
    stage.world.runForMs(60_000);

    assertThat(steps.fenced).hasSizeGreaterThan(4).allMatch(claims -> claims <= 64);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aNewOwnerAsksAboutItsClaimsAFewAtATime() {
    Stage stage = poolOf(1, 600);
    List<String> ids = stage.submit(600, sleep("a", 20_000));
    stage.world.runForMs(3_000);
    List<Integer> asked = new ArrayList<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (envelope.body() instanceof WorkerMessage.Orders orders) {
              asked.add(orders.checks().size());
            }
          }
        });

    stage.replicas(0).getFirst().machine().crash();
    stage.world.runForMs(900);

    assertThat(asked).allMatch(checks -> checks <= 128);
    assertThat(asked.stream().mapToInt(checks -> checks).sum()).isGreaterThanOrEqualTo(600);
    stage.world.runForMs(25_000);
    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  @Tag("sweep")
  void aShardOpensAndIsSavedInStepsOfBoundedSize() {
    assertThat(largestStepOfATakeover(16_000)).isLessThan(2 * largestStepOfATakeover(2_000));
  }

  /** Every fourth task is a job, and so keeps a queue in memory. */
  private static long largestStepOfATakeover(int claims) {
    Stage stage = poolOf(claims / 100, 100);
    for (int sent = 0; sent < claims; sent += 500) {
      stage.submit(
          IntStream.range(sent, sent + 500)
              .mapToObj(n -> TaskRequest.builder("a").key("k" + n).job(n % 4 == 0 ? "j" + n : null))
              .map(task -> task.sleepMs(600_000L).build())
              .toList());
    }
    stage.world.runForMs(3_000);
    StepMeter meter = new StepMeter(stage.world);
    stage.replicas(0).getFirst().machine().crash();
    stage.world.runForMs(1_000);
    return meter.largestBytes();
  }

  @Test
  void aNewTokenCostsAWorkerTheSameHoweverManyThereAre() {
    Stage stage = poolOf(1, 1);
    List<Integer> briefingBytes = new ArrayList<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (envelope.body() instanceof MembershipMessage.Briefing) {
              briefingBytes.add(Wire.CODEC.encode(envelope).length);
            }
          }
        });

    for (int team = 0; team < 80; team++) {
      stage.addToken(new Token("team" + team, "a", null));
      stage.world.runForMs(100);
    }

    assertThat(briefingBytes.getLast()).isLessThan(2 * briefingBytes.getFirst());
    assertThat(workers(stage).getFirst().peer().view().poolConfig().tokens())
        .extracting(PoolConfig.TeamToken::name)
        .containsAll(IntStream.range(0, 80).mapToObj(team -> "team" + team).toList())
        .doesNotHaveDuplicates();
  }

  /** Counts the claims that each step takes from removed workers. */
  private static final class FencedInSteps implements Observer {
    final List<Long> fenced = new ArrayList<>();
    private LongSupplier orphans = () -> 0;
    private long left;

    @Override
    public void fact(Machine machine, PeerId peer, Record fact) {
      if (fact instanceof ShardFacts.Fencing(var view, var all, var _, var _)) {
        orphans =
            () ->
                all.stream()
                    .filter(
                        claim ->
                            claim.holdsSlots() && view.member(claim.workers().getFirst()) == null)
                    .count();
        left = orphans.getAsLong();
      }
    }

    @Override
    public void bulkStepEnded(Machine machine) {
      turnEnded(machine);
    }

    @Override
    public void turnEnded(Machine machine) {
      if (left > 0 && orphans.getAsLong() < left) {
        fenced.add(left - orphans.getAsLong());
        left = orphans.getAsLong();
      }
    }
  }

  private static Stage poolOf(int workers, int slots) {
    var fleet = new Workload.Group(workers, slots, List.of(), "", null, 0, Map.of(), true);
    return new Stage(1, Map.of("a", lane(1)), peers(4, 0), fleet);
  }

  private static List<SimulatedHost> workers(Stage stage) {
    return stage.pool.hosts().stream().filter(host -> host.group().workerOnly()).toList();
  }
}
