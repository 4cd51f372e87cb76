package dev.allot.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SwarmTest {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int SEEDS = Math.min(2_000, 125 * CORES);
  private static final int REPEATED_SEEDS = 12;

  /** Each of these once failed. journal/simulation.md says why. */
  private static final List<Long> ONCE_FAILED =
      List.of(
          4L,
          10L,
          39L,
          47L,
          92L,
          103L,
          107L,
          112L,
          144L,
          157L,
          159L,
          174L,
          184L,
          188L,
          484L,
          660L,
          667L,
          721L,
          950L,
          1115L,
          2345L,
          2422L,
          3405L,
          3491L,
          3612L,
          3972L,
          4203L,
          4563L,
          4910L,
          5699L,
          5768L,
          7466L,
          8049L,
          8616L,
          9609L,
          9995L,
          10507L,
          10733L,
          11251L,
          12854L,
          13162L,
          14234L,
          14626L,
          15199L,
          16638L,
          17166L,
          21854L,
          54986L,
          56582L,
          544098L,
          550168L,
          591136L,
          628723L,
          700127L,
          700767L,
          702278L,
          703110L,
          704379L,
          706094L,
          706529L,
          711031L,
          712042L,
          713846L,
          729385L,
          745104L,
          782824L,
          1182704L,
          1223823L,
          1224539L,
          1230778L,
          1234999L,
          1000000013L,
          1000000063L);

  @Test
  @Tag("sweep")
  void everyPromiseHoldsOnTheFirstSeeds() {
    Swarm.Summary summary = Swarm.run(1, SEEDS, CORES, (_, _) -> {});
    assertThat(summary.failures()).isEmpty();
    assertThat(summary.tally().results()).isGreaterThan(20 * summary.seeds());
    assertThat(summary.tally().repeatedRuns()).isGreaterThan(summary.seeds());
    assertThat(summary.tally().suspensions()).isGreaterThan(5 * summary.seeds());
    assertThat(summary.tally().suspensionsCutShort()).isGreaterThan(summary.seeds());
    assertThat(summary.tally().adoptions()).isGreaterThan(summary.seeds() / 10);
  }

  @Test
  @Tag("sweep")
  void everyPromiseHoldsForTasksOnSeveralMachines() {
    Swarm.Summary summary =
        Swarm.run(GangTrial.ALONE_FROM_SEED, GangTrial.ALONE_FROM_SEED + 150, CORES, (_, _) -> {});

    assertThat(summary.failures()).isEmpty();
    assertThat(summary.tally().adoptions()).isGreaterThan(5);
  }

  @Test
  void seedsThatOnceFailedPass() {
    assertThat(ONCE_FAILED.parallelStream().map(Trial::run).filter(verdict -> !verdict.passed()))
        .isEmpty();
  }

  @Test
  void aSeedRepeatsExactlyWhetherOrNotItIsWatched() {
    for (long seed = 2; seed < 6; seed++) {
      List<String> story = new ArrayList<>();
      List<String> retold = new ArrayList<>();
      Verdict watched = Trial.run(seed, Trial.Detail.EVENTS, story::add);
      Trial.run(seed, Trial.Detail.EVENTS, retold::add);
      assertThat(retold).isNotEmpty().isEqualTo(story);
      assertThat(Trial.run(seed)).isEqualTo(watched);
    }
  }

  /** Another JVM salts {@code Set.of} differently, and this one also changes identity hashes. */
  @Test
  void aSeedRepeatsExactlyInAnotherJvm(@TempDir Path folder) throws Exception {
    Path output = folder.resolve("fingerprints");
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:hashCode=3",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                SwarmTest.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    List<String> here = fingerprints();
    assertThat(other.waitFor()).isZero();
    assertThat(Files.readAllLines(output)).containsSequence(here);
    assertThat(here).doesNotHaveDuplicates();
  }

  private static List<String> fingerprints() {
    return LongStream.range(2, 2 + REPEATED_SEEDS)
        .mapToObj(Trial::run)
        .map(verdict -> verdict.fingerprint() + " " + verdict.tally())
        .toList();
  }

  public static void main(String[] arguments) {
    fingerprints().forEach(System.out::println);
  }
}
