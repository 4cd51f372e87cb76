package dev.allot.exec.limit;

import static dev.allot.exec.TestRunner.shell;

import com.google.common.base.Splitter;
import dev.allot.env.Runner;
import dev.allot.exec.TestRunner;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.host.Folders;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.linux.Architecture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Shows how many cores each of several tasks gets, and how far tasks pass a memory ceiling. The
 * peer has a slot for each core, so choose those with {@code taskset}. The argument is the seconds
 * for each mix. With a second, of any value, tasks get no cgroups.
 */
final class SpeedBenchmark {
  private record Kind(int count, int processes, double speed) {}

  private SpeedBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    int cores = Runtime.getRuntime().availableProcessors();
    int few = cores / 4;
    int most = cores - few;
    List<List<Kind>> mixes =
        List.of(
            List.of(new Kind(few, 16, 1), new Kind(most, 1, 1)),
            List.of(new Kind(cores, 1, 0.75), new Kind(few, 1, 1)),
            List.of(new Kind(cores, 1, 0.25), new Kind(most, 1, 1)),
            List.of(new Kind(cores, 16, 0.25), new Kind(most, 1, 1)),
            List.of(new Kind(cores, 1, 0.75), new Kind(few, 16, 1)),
            List.of(new Kind(cores, 1, 0.75), new Kind(cores, 16, 0.25)),
            List.of(new Kind(cores, 1, 0.4), new Kind(cores, 1, 0.1), new Kind(cores / 2, 1, 1)),
            List.of(new Kind(cores, 1, 0.1)));
    Path folder = Files.createTempDirectory("allot-speed-");
    var means = new TestRunner.Means(Isolation.NAMESPACES, arguments.length == 1);
    try (var peer = new TestRunner(folder, means, TaskUsers.DEFAULT, TaskLimits.DEFAULT, cores)) {
      // The first mix runs twice, as the JVM compiles meanwhile.
      share(peer, mixes.getFirst(), Integer.parseInt(arguments[0]));
      for (List<Kind> mix : mixes) {
        share(peer, mix, Integer.parseInt(arguments[0]));
      }

      twoLendersOnOneCore(peer);
      overshoot(peer, 1);
      overshoot(peer, cores);

    } finally {
      Folders.wipe(folder);
    }
  }

  private static void share(TestRunner peer, List<Kind> mix, int seconds)
      throws IOException, InterruptedException {
    String spin = "for i in $(seq $1); do while :; do :; done & done; wait";
    List<Kind> kinds = new ArrayList<>();
    mix.forEach(kind -> kinds.addAll(Collections.nCopies(kind.count(), kind)));
    List<TestRunner.Started> tasks =
        kinds.stream().map(k -> peer.start(shell("a", spin, k.processes()), k.speed())).toList();
    double waitMs = workLikeAPeer(seconds);
    tasks.forEach(task -> task.run().kill());
    for (Kind kind : mix) {
      System.out.printf("%d processes at %.2f:", kind.processes(), kind.speed());
      for (TestRunner.Started task :
          tasks.subList(kinds.indexOf(kind), kinds.lastIndexOf(kind) + 1)) {
        Runner.Exit exit = task.exit().join();
        System.out.printf(" %.2f", exit.cpuMs() / 1000.0 / seconds);
      }
      long keptMs = tasks.get(kinds.indexOf(kind)).exit().join().keptFromCpuMs();
      System.out.printf(" (the first was kept %.2f); ", keptMs / 1000.0 / seconds);
    }
    System.out.printf("the peer waited %.2f ms%n", waitMs);
  }

  /**
   * Forks put lenders together by chance. Here one moves itself, and may then use a borrower's core
   * too. Linux parts them the more slowly, the more cores it balances. The aim is 1.10.
   */
  private static void twoLendersOnOneCore(TestRunner peer) throws InterruptedException {
    String firstCore = "awk '/Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status";
    int first = Integer.parseInt(peer.said(firstCore).strip());
    String pinned = "exec taskset -c $1 sh -c \"$2\"";
    String spin = "echo; while :; do :; done";
    String wide = "for i in $(seq 16); do (" + spin + ") & done; wait";
    List<TestRunner.Started> others =
        List.of(
            peer.start(shell("a", pinned, first, spin)),
            peer.start(shell("b", pinned, first + 2, wide), 0.2));
    TestRunner.await(() -> others.stream().noneMatch(task -> peer.printed(task).isEmpty()));
    String rounds =
        """
        sub allow { my $mask = "\\0" x 128; vec($mask, $_, 1) = 1 for @_; syscall(%d, 0, 128, $mask) }
        my ($first, $began) = (shift, (POSIX::times())[0]);
        for my $round (1 .. 10) {
          allow($first);
          allow($first, $first + 2);
          1 while (times)[0] + (times)[1] < 0.02 * $round;
        }
        print 10 * ((POSIX::times())[0] - $began);
        """
            .formatted(Architecture.HOST == Architecture.X86_64 ? 203 : 122);
    Runner.Exit lender = peer.sh("exec perl -MPOSIX= -e \"$1\" $2", rounds, first);
    others.forEach(task -> task.run().kill());
    others.forEach(task -> task.exit().join());
    System.out.printf(
        "a lender on another's core, beside a borrower's, took %.2f times its CPU time%n",
        Double.parseDouble(lender.output()) / (double) lender.cpuMs());
  }

  /** Works for 1 ms in every 20, and returns the mean wait for a CPU each time. */
  private static double workLikeAPeer(int seconds) throws IOException, InterruptedException {
    long waitedNanos = waitedNanos();
    int turns = 0;
    for (long end = System.nanoTime() + seconds * 1_000_000_000L;
        System.nanoTime() < end;
        turns++) {
      TimeUnit.MILLISECONDS.sleep(19);
      for (long done = System.nanoTime() + 1_000_000; System.nanoTime() < done; ) {
        Thread.onSpinWait();
      }
    }
    return (waitedNanos() - waitedNanos) / 1e6 / turns;
  }

  private static long waitedNanos() throws IOException {
    String counts = Files.readString(Path.of("/proc/thread-self/schedstat"));
    return Long.parseLong(Splitter.on(' ').splitToList(counts).get(1));
  }

  private static void overshoot(TestRunner peer, int processes) throws InterruptedException {
    String fill = "sleep 0.3; for i in $(seq $1); do perl -e '$x = 1; $x x= 9e8' & done; wait";
    System.out.printf("MiB past a ceiling of 200, with %d processes:", processes);
    for (int round = 0; round < 8; round++) {
      TestRunner.Started task = peer.start(shell("a", fill, processes));
      task.run().setMemoryCeilingMb(200);
      TestRunner.await(() -> task.run().atCeiling() || task.exit().isDone());
      TimeUnit.MILLISECONDS.sleep(300);
      task.measure();
      System.out.print(" " + (task.run().memoryMb() - 200));
      task.run().kill();
      task.exit().join();
    }
    System.out.println();
  }
}
