package dev.allot.exec.step;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ExecRequest;
import dev.allot.api.Output;
import dev.allot.api.TaskRequest;
import dev.allot.env.Address;
import dev.allot.env.Crew;
import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.entry.RankControl;
import dev.allot.exec.host.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A step passes on every byte of its input and output, or it fails. */
class StepStreamsTest extends RunnerCase {
  /** Keeps its writer waiting for most of the time, which is when a freeze cuts a call short. */
  private static final String SLOW =
      "perl -e 'while (sysread STDIN, $_, 9000) { print; select undef, undef, undef, 0.001 }'";

  private static final String UNBLOCK = "perl -MFcntl -e 'fcntl(%s, F_SETFL, O_NONBLOCK)'";

  private final SplittableRandom random = new SplittableRandom(1);
  private Path work;

  @BeforeEach
  void writeLinesOfAllLengths() throws IOException {
    work = Folders.create(folder.resolve("work"), "rwxrwxrwx");
    String lines =
        IntStream.range(0, 400)
            .mapToObj(n -> (n + " ").repeat(random.nextInt(1 << random.nextInt(1, 16))) + "\n")
            .collect(joining());
    Folders.replace(work.resolve("whole"), lines, "rw-r--r--");
  }

  static List<String> steps() {
    return List.of(
        "srun cat whole | %s >got".formatted(SLOW),
        "{ %s; srun cat whole; } | %s >got".formatted(UNBLOCK.formatted("STDOUT"), SLOW),
        "for n in $(seq 20); do srun -o got cat whole; cmp got whole; done",
        "srun -n2 -o got%%t %s <whole; cmp got0 got1; mv got0 got".formatted(SLOW),
        "%s <whole | { %s; srun -n2 -o got%%t cat; }; cmp got0 got1; mv got0 got"
            .formatted(SLOW, UNBLOCK.formatted("STDIN")),
        // The calls that start such a rank are more than a socket holds.
        "for n in $(seq 9); do export V$n=$(printf %0100000d 0); done;"
            + " for n in $(seq 10); do srun cat whole >got; done");
  }

  @Tag("sweep")
  @ParameterizedTest
  @MethodSource("steps")
  void freezesAtRandomMomentsChangeNoByte(String step) throws Exception {
    TestRunner.Started job = start(step);
    while (!job.exit().isDone()) {
      job.run().freeze();
      Thread.sleep(random.nextInt(1, 4));
      job.run().thaw();
      Thread.sleep(random.nextInt(1, 6));
    }
    assertWhole(job.exit().join());
  }

  @Test
  void aRankThatClosesItsInputHoldsUpNoOther() {
    String rank =
        "if [ $SLURM_PROCID = 0 ]; then cat >got; : >read;"
            + " else exec <&-; until [ -e read ]; do sleep 0.01; done; fi";
    assertWhole(start("srun -n2 sh -c '" + rank + "' <whole").exit().join());
  }

  @Tag("sweep")
  @Test
  void aFreezeDoesNotUseUpTheTimeOfAFilterThatARankLeaves() throws InterruptedException {
    String filter = "{ sleep 0.2; : >left; until [ -e go ]; do sleep 0.01; done; cat whole; } &";
    TestRunner.Started job = start("srun -n1 sh -c '" + filter + "' >got");
    TestRunner.await(() -> work.resolve("left").toFile().exists());
    job.run().freeze();
    Thread.sleep(3000);
    job.run().thaw();
    assertThat(work.resolve("go").toFile().mkdir()).isTrue();

    assertWhole(job.exit().join());
  }

  @Test
  void anInputThatCannotBeReadIsNotTakenForAnEmptyOne() {
    Runner.Exit exit = start("srun -n2 sh -c 'cat; : >ended' <.").exit().join();

    assertThat(exit.code()).isOne();
    assertThat(exit.errors()).contains("cannot read the step's input");
    assertThat(work.resolve("ended")).doesNotExist();
  }

  /** The output's copier is srun's first child, and the input's its second. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aStepWhoseCopierIsKilledFails(int child) {
    // The ranks end while most of their output still waits, unless they wait for more input.
    String script =
        """
        mkfifo in out; exec 8<>in 9<>out
        srun -n2 sh -c 'head -c 50000 whole; : >printed$SLURM_PROCID; %s' <in >out 8>&- &
        until [ -e printed0 -a -e printed1 ]; do sleep 0.01; done; sleep 0.2
        kill -9 $(cut -d' ' -f%d /proc/$!/task/$!/children); cat out >/dev/null 8>&- &
        wait %%1
        """
            .formatted(child == 1 ? "" : "cat", child);
    TestRunner.Started job = start(script);

    assertThat(job.exit().join().code()).isOne();
    assertThat(job.exit().join().errors()).contains("was killed");
  }

  @Test
  void aFarRankWhoseLinkBreaksAfterItsExitFailsItsStep() {
    peer.runner.startFarRanksBy(
        (_, _, listener, _) -> {
          listener.exited(0);
          listener.ended(ExecRequest.FAILED_CODE, "lost the connection");
          return new EndedRank();
        });
    List<Crew.Mate> mates =
        Stream.of("near", "far")
            .map(host -> new Crew.Mate(host, new Address(host, 1), 1, "ticket"))
            .toList();
    TaskRequest task = TestRunner.shell("a", "$ALLOT_SLURM_SRUN -N1 -w far true");

    Runner.Exit exit =
        peer.start(TestRunner.launch(task, null).among(new Crew(0, mates))).exit().join();

    assertThat(exit.code()).isOne();
    assertThat(exit.errors()).contains("lost the connection", "some output of step");
  }

  private static final class EndedRank implements RankControl {
    @Override
    public void write(byte[] bytes) {}

    @Override
    public void signal(int number) {}

    @Override
    public void abandon() {}

    @Override
    public void kill() {}

    @Override
    public void closeOutput(Output.Stream stream) {}

    @Override
    public void wake() {}

    @Override
    public boolean isGone() {
      return true;
    }

    @Override
    public long cpuMicros() {
      return 0;
    }
  }

  private TestRunner.Started start(String script) {
    Map<String, String> variables =
        Map.of("SLURM_JOB_PARTITION", "all", "SLURM_CPUS_ON_NODE", "2", "SLURM_JOB_ID", "1");
    String all = "set -eo pipefail; " + script.replace("srun ", "$ALLOT_SLURM_SRUN ");
    return peer.start(
        TestRunner.request(List.of("bash", "-c", all), variables, work.toString(), "").toBuilder()
            .killLeftovers(true)
            .build());
  }

  private void assertWhole(Runner.Exit exit) {
    assertThat(exit.code()).as(exit.errors() + exit.output()).isZero();
    assertThat(work.resolve("got")).hasSameBinaryContentAs(work.resolve("whole"));
  }
}
