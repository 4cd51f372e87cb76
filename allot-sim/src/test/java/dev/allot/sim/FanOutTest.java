package dev.allot.sim;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.dispatch.DispatchMessage;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.task.OwnerMessage;
import dev.allot.task.WorkerMessage;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.Report;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FanOutTest {
  @Test
  @Tag("sweep")
  void busyOwnersPlaceBriefTasksFast() {
    Counts counts = new Counts();
    Report report = run(1, counts);

    assertThat(report.violations()).isEmpty();
    assertThat(report.tasksPerS()).isGreaterThan(5_000);
    assertThat(counts.messages / (10 * report.tasksPerS())).isLessThan(2.2);
  }

  @Test
  @Tag("sweep")
  @ExpectedToFail("a task takes from 1.1 to 2 messages, by the seed")
  void busyOwnersPlaceBriefTasksWithFewMessages() {
    for (int seed = 1; seed <= 5; seed++) {
      Counts counts = new Counts();
      Report report = run(seed, counts);
      assertThat(counts.messages / (10 * report.tasksPerS()))
          .as("messages that place a task")
          .isLessThan(1.5);
    }
  }

  private static Report run(int seed, Counts counts) {
    String lanes = IntStream.range(0, 8).mapToObj("\"l%d\": 1"::formatted).collect(joining(","));
    String streams =
        IntStream.range(0, 8)
            .mapToObj(
                """
                {"lane": "l%d", "arrival": {"outstanding": 60}, "duration_ms": {"fixed": 50}}
                """
                    ::formatted)
            .collect(joining(","));
    Simulation simulation =
        new Simulation(
            WorkloadFile.parse(
                """
                {"seed": %d, "run_s": 10, "warmup_s": 3,
                 "pool": [{"peers": 12, "slots": 50, "cpu_ms_per_task": 1}],
                 "lanes": {%s}, "streams": [%s]}
                """
                    .formatted(seed, lanes, streams)));
    simulation.world().watch(counts);
    return simulation.run(_ -> {});
  }

  private static final class Counts implements Observer {
    double messages;

    @Override
    public void sent(Machine from, Address to, Envelope envelope) {
      if (envelope.body() instanceof WorkerMessage
          || envelope.body() instanceof OwnerMessage
          || envelope.body() instanceof DispatchMessage.Letters) {
        messages++;
      }
    }
  }
}
