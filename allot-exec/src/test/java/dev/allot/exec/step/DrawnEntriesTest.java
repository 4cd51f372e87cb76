package dev.allot.exec.step;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.sleepers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Step;
import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.entry.Visitor;
import dev.allot.exec.host.Folders;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.limit.Cgroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws a job's steps, further entries, and what befalls the job meanwhile, on real processes.
 * Whatever is drawn, success means whole output, and no process or caller outlasts the job.
 */
class DrawnEntriesTest {
  @Nested
  class InNamespaces extends Cases {}

  @Nested
  class UnderLandlock extends Cases {
    @Override
    public Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class WithNoCgroups extends Cases {
    @Override
    public TestRunner.Means means() {
      return new TestRunner.Means(isolation(), false);
    }
  }

  enum Fate {
    FINISH,
    SCRIPT_ENDS,
    KILL,
    TERMINATE,
    PEER_STOPS,
    SUSPEND,
    PARK
  }

  @Tag("sweep")
  abstract static class Cases extends RunnerCase {
    private static final int LINES = 2000;
    private static final long LONG_LEASE_MICROS = 600_000_000;
    private static final String AWAIT_GO = "until [ -e go ]; do sleep 0.01; done";

    private final String seconds = TestRunner.uniqueSeconds();

    static IntStream seeds() {
      return IntStream.range(0, Integer.getInteger("entries.seeds", 2 * Fate.values().length));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aJobKeepsItsPromisesWhateverBefallsItsEntries(int seed) throws Exception {
      var random = new SplittableRandom(seed);
      Fate fate = List.of(Fate.values()).get(seed % Fate.values().length);
      if (fate == Fate.PARK) {
        assumeCgroup(Cgroup.UNIFIED);
      }
      Path work = Folders.create(folder.resolve("work"), "rwxrwxrwx");
      List<Integer> ranks = random.ints(random.nextInt(1, 7), 1, 4).boxed().toList();
      TestRunner.Started job = start(ranks, fate, random, work);
      await(() -> Files.exists(work.resolve("begun")));

      List<Visitor> visitors = new ArrayList<>();
      for (int left = random.nextInt(4); left > 0; left--) {
        Thread.sleep(random.nextInt(30));
        String script = "setsid sleep $1 & " + AWAIT_GO + "; exit 7";
        visitors.add(Visitor.sh(peer, job, script, seconds));
      }
      Thread.sleep(random.nextInt(random.nextBoolean() ? 20 : 300));
      befall(fate, job, work);
      Runner.Exit exit = job.exit().join();

      assertThat(sleepers(seconds)).isEmpty();
      assertThat(visitors).allSatisfy(each -> assertThat(each.end.join().code()).isIn(7, 125, 143));
      switch (fate) {
        case FINISH, SUSPEND, PARK -> assertWhole(exit, job.run().steps(), ranks, work);
        case SCRIPT_ENDS -> assertThat(exit.code()).isEqualTo(9);
        case KILL, TERMINATE, PEER_STOPS -> assertThat(exit.code()).isNotZero();
      }
    }

    private TestRunner.Started start(
        List<Integer> ranks, Fate fate, SplittableRandom random, Path work) {
      var script = new StringBuilder(": >begun; trap 'wait; exit 1' TERM\n");
      for (int step = 0; step < ranks.size(); step++) {
        script.append(
            "$ALLOT_SLURM_SRUN -l -n%d %s sh -c 'timeout 999 sleep %s & seq %d; %s; kill $!' >out.%d &\n"
                .formatted(
                    ranks.get(step),
                    random.nextBoolean() ? "--overlap" : "",
                    seconds,
                    LINES,
                    AWAIT_GO,
                    step));
      }
      script.append(
          fate == Fate.SCRIPT_ENDS
              ? "until [ -e end ]; do sleep 0.01; done; exit 9"
              : "for pid in $(jobs -p); do wait $pid || exit; done");
      Map<String, String> variables =
          Map.of("SLURM_JOB_PARTITION", "all", "SLURM_CPUS_ON_NODE", "3", "SLURM_JOB_ID", "1");
      List<String> command = List.of("bash", "-c", script.toString());
      return peer.start(
          TestRunner.request(command, variables, work.toString(), "").toBuilder()
              .killLeftovers(true)
              .build());
    }

    private void befall(Fate fate, TestRunner.Started job, Path work)
        throws IOException, InterruptedException {
      switch (fate) {
        case FINISH -> Files.createFile(work.resolve("go"));
        case SCRIPT_ENDS -> Files.createFile(work.resolve("end"));
        case KILL -> job.run().kill();
        case TERMINATE -> job.run().terminate();
        case PEER_STOPS -> {
          peer.close();
          peer = null;
        }
        case SUSPEND -> {
          job.run().freeze();
          Thread.sleep(100);
          Files.createFile(work.resolve("go"));
          job.run().thaw();
        }
        case PARK -> {
          peer.lapse();
          Visitor late = Visitor.sh(peer, job, ": >late");
          Files.createFile(work.resolve("go"));
          Thread.sleep(200);
          assertThat(work.resolve("late")).doesNotExist();
          assertThat(job.exit()).isNotDone();
          peer.runner.renewLease(LONG_LEASE_MICROS);
          assertThat(late.end.join().code()).isIn(0, 125);
        }
      }
    }

    private static void assertWhole(
        Runner.Exit exit, List<Step> steps, List<Integer> ranks, Path work) throws IOException {
      assertThat(exit.code()).as(exit.errors()).isZero();
      assertThat(steps).extracting(Step::exitCode).hasSize(ranks.size()).containsOnly(0);
      for (int step = 0; step < ranks.size(); step++) {
        List<String> lines = Files.readAllLines(work.resolve("out." + step));
        assertThat(lines).hasSize(ranks.get(step) * LINES).doesNotHaveDuplicates();
        assertThat(lines).allMatch(line -> line.matches("\\d: \\d+"));
      }
    }
  }
}
