package dev.allot.exec.step;

import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Steps for which there is no room yet wait for it. */
@Isolated("one test takes the room that all jobs of its JVM share")
class StepFarmTest extends RunnerCase {
  @Tag("sweep")
  @ParameterizedTest
  @ValueSource(strings = {"--exact", "--overlap"})
  void stepsWhoseVariablesAreTooManyToHoldAtOnceAllRun(String option) throws IOException {
    Runner.Exit exit =
        run(
            """
            for n in $(seq 9); do export V$n=$(printf %%0100000d 0); done
            for n in $(seq 90); do
              srun -n1 %s sh -c 'until [ -e go ]; do sleep 0.1; done; echo ${#V9} >>done' &
            done
            sleep 1; : >go; wait; grep -c 100000 done
            """
                .formatted(option));

    TestRunner.assertEnded(exit, 0, "90\n");
  }

  @Test
  void aStepThatIsKilledWhileItWaitsLetsTheNextOnePass() throws IOException {
    Runner.Exit exit =
        run(
            """
            srun -n1 sh -c ': >begun; until [ -e passed ]; do sleep 0.01; done' &
            until [ -e begun ]; do sleep 0.01; done
            timeout 0.4 srun -n2 echo never &
            sleep 0.2; srun -n1 touch passed; wait
            """);

    TestRunner.assertEnded(exit, 0, "");
  }

  @Test
  @Tag("sweep")
  void aStepCanStartAnotherThoughOverAThousandWait() throws IOException {
    assertANestedStepPassesAFarm(1_200);
  }

  @Test
  @Tag("sweep")
  @ExpectedToFail(
      value = "phase-5: a running step's call comes after those of all waiting steps",
      withExceptions = AssertionError.class)
  void alsoOnceAnotherJobHasBorrowedAllThatThePeerLends() throws IOException {
    var other = new CallRoom();
    int calls = 0;
    // So the first call that would wait throws.
    Thread.currentThread().interrupt();
    try {
      while (true) {
        other.take();
        calls++;
      }
    } catch (InterruptedException _) {
      // More than the farm of the last test had, which may still be giving its room back.
      assertANestedStepPassesAFarm(1_400);
    } finally {
      for (; calls > 0; calls--) {
        other.giveBack();
      }
    }
  }

  private void assertANestedStepPassesAFarm(int steps) throws IOException {
    Runner.Exit exit =
        run(
            """
            srun -n1 sh -c ': >begun; until [ -e go ]; do sleep 0.1; done; srun -n1 touch done' &
            until [ -e begun ]; do sleep 0.01; done
            for n in $(seq %d); do srun -n2 true & done 2>/dev/null
            stats=$(printf '/proc/%%s/stat ' $(jobs -p))
            while grep -qE '[(]bash[)]|[)] [RD] ' $stats; do sleep 0.1; done
            sleep 2; : >go
            for n in $(seq 50); do [ -e done ] || sleep 0.1; done
            ls done; kill -9 $(jobs -p) 2>/dev/null; exit 0
            """
                .formatted(steps));

    TestRunner.assertEnded(exit, 0, "done\n");
  }

  private Runner.Exit run(String script) throws IOException {
    Path work = Folders.create(folder.resolve("work"), "rwxrwxrwx");
    Map<String, String> variables =
        Map.of("SLURM_JOB_PARTITION", "all", "SLURM_CPUS_ON_NODE", "2", "SLURM_JOB_ID", "1");
    List<String> command = List.of("bash", "-c", script.replace("srun ", "$ALLOT_SLURM_SRUN "));
    return peer.run(TestRunner.request(command, variables, work.toString(), ""));
  }
}
