package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.runsOf;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static dev.allot.sim.stories.PipelineStage.whyText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tasks that name the machines which they want, or do not want. */
class NamedHostStoriesTest {
  private final Stage stage = PipelineStage.open();

  @Test
  void tasksKeepToTheirHostsAndOffTheExcludedOnesInAFullPool() {
    stage.submit(2_000, Stage.sleep("b", 1_000));
    List<String> two = List.of(stage.pool.host(2).name(), stage.pool.host(5).name());
    stage.submit(60, sleep("only", 500).hosts(two).build());
    stage.submit(60, sleep("except", 500).excludeHosts(two).build());
    stage.submit(20, sleep("both", 500).hosts(two).excludeHosts(two.subList(0, 1)).build());
    stage.world.runForMs(15_000);

    assertThat(machinesOf("only")).hasSize(60).containsOnly(2, 5);
    assertThat(machinesOf("except")).hasSize(60).doesNotContain(2, 5);
    assertThat(machinesOf("both")).hasSize(20).containsOnly(5);
  }

  @Test
  void aTaskWaitsForItsHostToComeBackAndSaysSo() {
    SimulatedHost host = stage.pool.host(3);
    host.machine().crash();
    stage.world.runForMs(20_000);
    String id = stage.submit(1, sleep("j", 10).hosts(List.of(host.name())).build()).getFirst();
    stage.world.runForMs(2_000);
    assertThat(whyText(stage, id)).contains("a machine named " + host.name());

    stage.pool.start(host);
    stage.world.runForMs(10_000);
    assertThat(machinesOf("j")).containsExactly(3);
  }

  private List<Integer> machinesOf(String job) {
    return runsOf(stage, job).stream().map(run -> run.machine().index()).toList();
  }
}
