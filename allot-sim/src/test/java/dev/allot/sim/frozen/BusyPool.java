package dev.allot.sim.frozen;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.allot.api.ApiException;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.shard.ShardFacts;
import dev.allot.sim.check.AuditCheck;
import dev.allot.sim.check.CommitCheck;
import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.view.View;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A pool whose lanes all have a deep backlog. Every commit and every audit is checked. */
final class BusyPool implements Observer {
  static final int PEERS = 25;
  static final int SLOTS_EACH = 16;
  static final int SHARDS = 4;

  /** Weights that sum to 1, so each is its lane's share. */
  static final Map<String, Double> SHARES = new TreeMap<>(Map.of("a", 0.5, "b", 0.3, "c", 0.2));

  private static final int BACKLOG_TASKS = 32_000;
  private static final int TASKS_PER_CALL = 10_000;
  private static final long SHORTEST_TASK_MS = 1000;
  private static final long LONGEST_TASK_MS = 7000;
  private static final long CALL_LIMIT_MS = 10_000;

  final World world = new World(1);
  final SimulatedPool pool = new SimulatedPool(world);
  private final ViewCheck views = new ViewCheck(_ -> {});
  private final Map<Attempt, Run> running = new HashMap<>();
  private final long[] chargedMs = new long[SHARDS];

  private record Attempt(String taskId, int number) {}

  private record Run(Machine machine, String lane) {}

  BusyPool() {
    world.watch(views);
    world.watch(new CommitCheck(views));
    world.watch(this);
    for (int peer = 0; peer < PEERS; peer++) {
      pool.add(new Workload.Group(PEERS, SLOTS_EACH, List.of(), ""));
    }
    pool.form(new Lanes(new TreeMap<>(Maps.transformValues(SHARES, Lanes.Node::of))), SHARDS);
    world.runForMs(10_000);
    submitBacklog();
  }

  View view() {
    return views.latest();
  }

  LedgerReport audit() {
    LedgerReport audit = call(PoolApi::ledger);
    AuditCheck.check(audit);
    return audit;
  }

  /** An audit waits seconds for a lost shard, so these overlap. */
  List<LedgerReport> auditEverySecond(long forMs) {
    List<LedgerReport> audits = new ArrayList<>();
    int asked = 0;
    for (long endMs = world.nowMs() + forMs; world.nowMs() < endMs; asked++) {
      send(PoolApi::ledger, audits);
      world.runForMs(1000);
    }
    await(audits, asked);
    audits.forEach(AuditCheck::check);
    return audits;
  }

  /** By the workers' own record. */
  long slotsRunning(String lane) {
    return running.values().stream().filter(run -> run.lane().equals(lane)).count();
  }

  /** By the results that the shard has committed. */
  long chargedMs(int shard) {
    return chargedMs[shard];
  }

  private void submitBacklog() {
    SplittableRandom random = world.forkRandom();
    List<TaskRequest> tasks = new ArrayList<>();
    SHARES.forEach(
        (lane, share) ->
            random
                .longs((long) (share * BACKLOG_TASKS), SHORTEST_TASK_MS, LONGEST_TASK_MS)
                .forEach(sleepMs -> tasks.add(TaskRequest.sleep(lane, null, sleepMs))));
    for (List<TaskRequest> batch : Lists.partition(tasks, TASKS_PER_CALL)) {
      List<Submission> answers = call((api, reply) -> api.submit(batch, reply));
      assertThat(answers).allMatch(answer -> answer.status() == Submission.Status.ACCEPTED);
    }
  }

  private <T> T call(BiConsumer<PoolApi, Reply<T>> call) {
    List<T> answers = new ArrayList<>();
    send(call, answers);
    await(answers, 1);
    return answers.getFirst();
  }

  private <T> void send(BiConsumer<PoolApi, Reply<T>> call, List<T> answers) {
    SimulatedHost gateway =
        pool.hosts().stream().filter(SimulatedHost::ready).findFirst().orElseThrow();
    gateway.call(
        call,
        Reply.of(
            answers::add,
            error -> {
              throw new ApiException(error);
            }));
  }

  private void await(List<?> answers, int count) {
    assertThat(world.runUntil(() -> answers.size() == count, CALL_LIMIT_MS)).isTrue();
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof ShardFacts.Committed batch) {
      batch
          .results()
          .forEach(task -> chargedMs[batch.shard()] += requireNonNull(task.result()).chargedMs());
    }
  }

  @Override
  public void runStarted(
      Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {
    running.put(new Attempt(taskId, attempt), new Run(machine, request.lane()));
  }

  @Override
  public void runEnded(Machine machine, PeerId peer, String taskId, int attempt, boolean killed) {
    running.remove(new Attempt(taskId, attempt));
  }

  @Override
  public void crashed(Machine machine) {
    running.values().removeIf(run -> run.machine().equals(machine));
  }
}
