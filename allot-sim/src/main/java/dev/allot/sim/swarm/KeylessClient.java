package dev.allot.sim.swarm;

import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.gateway.submit.MadeUpKeys;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.membership.message.MembershipFact;
import dev.allot.sim.check.TaskCheck;
import dev.allot.sim.check.TaskStory;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Sends tasks with no key, and then again with the key that the peer made up. It strikes at each
 * peer as it hears that a lane has spread, while others may still send its keys to other shards.
 */
final class KeylessClient implements Observer {
  private static final int TASKS_AT_ONCE = 2;
  private static final int RESENDS = 3;
  private static final int LONGEST_PAUSE_MICROS = 100_000;

  private final SimulatedPool pool;
  private final LanePlan lanes;
  private final TaskCheck check;
  private final Dice dice;
  private final SwarmSubmitter submitter;
  private final Map<String, TaskStory> byKey = new HashMap<>();
  private final Set<Spread> greeted = new HashSet<>();

  private record Spread(SimulatedHost heardBy, String lane, int width) {}

  KeylessClient(SimulatedPool pool, LanePlan lanes, TaskCheck check, Dice dice) {
    this.pool = pool;
    this.lanes = lanes;
    this.check = check;
    this.dice = dice;
    submitter = new SwarmSubmitter(pool, check, dice, new HashMap<>());
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof MembershipFact.ViewInstalled installed) {
      sendToSpreadLanes(installed.view().poolConfig().lanes(), pool.host(machine.index()));
    } else if (fact instanceof MadeUpKeys.KeyMadeUp(TaskRequest task)) {
      TaskStory story = check.open(task, lanes.timeLimitMs(task.lane()));
      byKey.put(story.key(), story);
      check.sent(List.of(story));
      for (int resend = 0; resend < RESENDS; resend++) {
        pool.world()
            .afterMicros(
                dice.logBetween(1, LONGEST_PAUSE_MICROS),
                () -> submitter.send(List.of(story), false));
      }
    }
  }

  private void sendToSpreadLanes(LaneTree tree, SimulatedHost host) {
    for (Lane lane : tree.all()) {
      if (!lane.formerWidths().isEmpty()
          && greeted.add(new Spread(host, lane.path(), lane.shards().size()))) {
        send(lane.path(), host);
      }
    }
  }

  void send(String lane, SimulatedHost host) {
    List<TaskRequest> tasks =
        Stream.generate(() -> check.keyless(TaskRequest.builder(lane).sleepMs(20L)))
            .limit(TASKS_AT_ONCE)
            .toList();
    host.call(
        (api, reply) -> api.submit(tasks, reply),
        Reply.of(this::answered, Teams::expectUnavailable));
  }

  /** A peer that is no member makes up no key. */
  private void answered(List<Submission> answers) {
    for (Submission answer : answers) {
      TaskStory story = byKey.get(answer.key());
      if (story != null) {
        check.answered(story, answer);
      }
    }
  }
}
