package dev.allot.sim.stories;

import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.TaskRequest;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Map;

/** What the stories of pipelines share. Host 0 takes the calls, so no fault strikes it. */
final class PipelineStage {

  private PipelineStage() {}

  static Stage open() {
    return new Stage(8, Map.of("a", Stage.lane(1), "b", Stage.lane(1)), Stage.peers(8, 8));
  }

  static TaskRequest.Builder sleep(String job, long sleepMs) {
    return TaskRequest.builder("a").job(job).sleepMs(sleepMs);
  }

  static TaskRequest.Builder failing(String job) {
    return TaskRequest.builder("a").job(job).command(List.of("false"));
  }

  static Job job(Stage stage, String name) {
    return stage.jobs(name).stream().reduce(Job::plus).orElseThrow();
  }

  static List<Stage.Run> runsOf(Stage stage, String job) {
    return stage.runs(run -> job.equals(run.request().job()));
  }

  static String whyText(Stage stage, String id) {
    return stage.<Explanation>call((api, reply) -> api.why(id, reply)).message();
  }

  static void cancel(Stage stage, String job) {
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", job, reply));
  }

  /** Kills the other hosts in turn, or cuts them off, and brings each back. */
  static void strikeEachHost(Stage stage, boolean split) {
    for (SimulatedHost host : stage.pool.hosts().subList(1, stage.pool.hosts().size())) {
      if (split) {
        stage.world.network().split(List.of(host.machine()));
      } else {
        host.machine().crash();
      }
      stage.world.runForMs(8_000);
      if (split) {
        stage.world.network().heal();
      } else {
        stage.pool.start(host);
      }
      stage.world.runForMs(7_000);
    }
  }
}
