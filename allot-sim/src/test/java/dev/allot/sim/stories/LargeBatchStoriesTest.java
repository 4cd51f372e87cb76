package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Job;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.replication.Change;
import dev.allot.replication.ReplicationMessage;
import dev.allot.replication.ShardFact;
import dev.allot.replication.ShardMessage;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** However many large tasks end at one moment, their results go to the disks in small batches. */
class LargeBatchStoriesTest implements Observer {
  private static final int TASKS = 150;

  private final Stage stage =
      new Stage(1, Map.of("a", lane(1)), peers(4, 1), peers(1, TASKS, "big"));
  private final Machine worker = stage.pool.host(4).machine();
  private final NavigableMap<Long, Integer> uncommitted = new TreeMap<>();
  private int mostUncommittedBytes;

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    if (envelope.body() instanceof ReplicationMessage.Parcel parcel) {
      for (ShardMessage message : parcel.messages()) {
        if (message instanceof ShardMessage.Append append) {
          uncommitted.put(append.index(), append.batch().stream().mapToInt(Change::bytes).sum());
          int bytes = uncommitted.values().stream().mapToInt(each -> each).sum();
          mostUncommittedBytes = Math.max(mostUncommittedBytes, bytes);
        }
      }
    }
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof ShardFact.Committed committed) {
      uncommitted.headMap(committed.index(), true).clear();
    }
  }

  @AfterEach
  void littleWasOnItsWayAtOnce() {
    assertThat(mostUncommittedBytes).isBetween(1, 16 << 20);
  }

  @Test
  void theirWorkerIsRemoved() {
    start(large().atMostOnce(true));

    worker.crash();
    stage.world.runForMs(60_000);

    assertThat(job().lost()).isEqualTo(TASKS);
  }

  @Test
  void theirWorkerReportsThemTogether() {
    start(large().timeLimitMs(20_000L));

    stage.world.runForMs(14_000);
    stage.world.network().splitOneWay(List.of(worker));
    stage.world.runForMs(2_000);
    stage.world.network().heal();
    stage.world.runForMs(60_000);

    assertThat(job().failed()).isEqualTo(TASKS);
  }

  @Test
  void theyAreCancelledWhileTheirWorkerIsSilent() {
    List<String> ids = start(large());

    worker.pause();
    for (String id : ids) {
      stage
          .pool
          .host(0)
          .<Task>call((api, reply) -> api.cancel(id, reply), Reply.of(_ -> {}, _ -> {}));
    }
    stage.world.runForMs(10_000);

    assertThat(job().cancelled()).isEqualTo(TASKS);
  }

  private static TaskRequest.Builder large() {
    return TaskRequest.builder("a")
        .job("j")
        .command(List.of("sleep", "900"))
        .needs(List.of("big"))
        .stdin("x".repeat(240_000));
  }

  private List<String> start(TaskRequest.Builder task) {
    List<String> ids = new ArrayList<>();
    while (ids.size() < TASKS) {
      ids.addAll(stage.submit(10, task.build()));
    }
    stage.world.runForMs(5_000);
    assertThat(job().running()).isEqualTo(TASKS);
    stage.world.watch(this);
    stage.world.machines().forEach(machine -> machine.disk().setSlowMs(50));
    return ids;
  }

  private Job job() {
    return stage.jobs("j").getFirst();
  }
}
