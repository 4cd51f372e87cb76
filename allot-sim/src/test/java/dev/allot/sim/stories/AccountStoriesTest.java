package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Explanation;
import dev.allot.api.Revocation;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.testkit.Machine;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A task that must run as some Unix account goes only to the peers that can do that. */
class AccountStoriesTest {
  private final Stage stage = new Stage(8, Map.of("a", lane(1), "b", lane(1)), peers(4, 4));
  private int keys;

  @Test
  void aPersonsTasksAvoidThePeersThatRefuseThem() {
    refuse("ann", 0, 1, 2);
    stage.addToken(new Token("ann", "a", null, null, null, "ann"));
    List<String> ids = submitAs("ann", 40, "0.2");
    stage.world.runForMs(3_000);

    assertThat(ids)
        .map(stage::task)
        .allMatch(task -> task.state() == Task.State.SUCCEEDED && task.attempts() == 1);
    assertThat(stage.runs(_ -> true)).map(Stage.Run::machine).containsOnly(machine(3));
  }

  @Test
  void tasksWaitWhileEveryHostLacksTheirAccountAndOtherLanesRunOn() {
    stage.addToken(new Token("ann", "a", null, null, null, "ann"));
    List<String> ids = submitAs("ann", 400, "0.1");
    stage.world.runForMs(1_250);

    refuse("ann", 0, 1, 2, 3);
    stage.world.runForMs(200);
    List<String> others = stage.submit(16, TaskRequest.command("b", null, List.of("true")));
    stage.world.runForMs(500);
    assertThat(others).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
    stage.world.runForMs(5_000);
    stage.world.machines().forEach(machine -> machine.commands().refuseAccounts());
    stage.world.runForMs(30_000);

    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
    assertThat(ids).map(id -> stage.task(id).attempts()).contains(2).allMatch(count -> count <= 5);
  }

  @Test
  void aTaskThatNoPeerMayRunSaysSoAndStartsOnceOneMay() {
    refuse("ann", 0, 1, 2, 3);
    stage.addToken(new Token("ann", "a", null, null, null, "ann"));
    String id = submitAs("ann", 1, "0").getFirst();
    String other = stage.submit(1, Stage.sleep("a", 10)).getFirst();
    stage.world.runForMs(500);

    Explanation why = stage.call((api, reply) -> api.why(id, reply));
    assertThat(why.cause()).isEqualTo(Explanation.Cause.NO_ELIGIBLE_PEER);
    assertThat(why.message()).contains("--allow-account ann");
    assertThat(stage.task(other).state()).isEqualTo(Task.State.SUCCEEDED);

    machine(2).commands().refuseAccounts();
    stage.world.runForMs(3_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void theTasksOfARevokedTokenAreStillPlacedByItsAccountAfterARestart() {
    refuse("ann", 0, 1, 2, 3);
    stage.addToken(new Token("ann", "a", null, null, null, "ann"));
    List<String> ids = submitAs("ann", 8, "0");
    stage.<Revocation>call((api, reply) -> api.revokeToken("ann", reply));
    stage.world.machines().forEach(Machine::powerOff);
    machine(1).commands().refuseAccounts();
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(60_000);

    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.runs(_ -> true)).map(Stage.Run::machine).containsOnly(machine(1));
  }

  @Test
  void aLanesNewAccountConfinesItsWaitingTasksAndTheOthersGetTheRest() {
    refuse("etl", 0, 1, 2);
    stage.submit(600, Stage.sleep("a", 900));
    stage.submit(1_200, Stage.sleep("b", 1_100));
    stage.forceLanes(Map.of("a", lane(1).withAccount("etl"), "b", lane(1)));
    stage.world.runForMs(40_000);

    assertThat(stage.slotsUsed(30_000, "a")).isCloseTo(4, withinPercentage(5));
    assertThat(stage.slotsUsed(30_000, "b")).isCloseTo(12, withinPercentage(5));
  }

  @Test
  void moreThanAHundredPeopleCanWaitInOneLane() {
    stage.submit(100, Stage.sleep("a", 600_000));
    for (int person = 0; person < 120; person++) {
      stage.addToken(new Token("p" + person, "a", null, null, null, "p" + person));
      assertThat(submitAs("p" + person, 16, "600")).hasSize(16);
    }
  }

  private Machine machine(int index) {
    return stage.pool.host(index).machine();
  }

  private void refuse(String account, int... hosts) {
    IntStream.of(hosts).forEach(host -> machine(host).commands().refuseAccounts(account));
  }

  private List<String> submitAs(String token, int count, String seconds) {
    List<TaskRequest> tasks =
        IntStream.range(0, count)
            .mapToObj(_ -> TaskRequest.command("a", "p" + keys++, List.of("sleep", seconds)))
            .toList();
    List<Submission> answers = stage.as(token, (api, reply) -> api.submit(tasks, reply));
    return answers.stream().map(answer -> requireNonNull(answer.id(), "refused")).toList();
  }
}
