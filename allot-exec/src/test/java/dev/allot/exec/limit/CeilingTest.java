package dev.allot.exec.limit;

import static dev.allot.exec.TestRunner.assertEnded;
import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

public class CeilingTest extends RunnerCase {
  /** Reads into memory that it has not touched, which a hard limit would answer with an error. */
  private static final String GROW =
      """
      exec perl -e 'open Z, "/dev/zero";
        for (1 .. 300) { sysread(Z, $held[$_], 1 << 20) or die $!; select undef, undef, undef, 0.002 }
        print "whole"'
      """;

  @Test
  void aTaskWaitsAtItsCeilingAndGoesOnUnharmed() throws InterruptedException {
    TestRunner.Started task = peer.start(shell("a", GROW));
    for (int ceilingMb : new int[] {50, 160}) {
      task.run().setMemoryCeilingMb(ceilingMb);
      task.measure();
      await(task.run()::atCeiling);
      TimeUnit.MILLISECONDS.sleep(300);
      task.measure();
      assertThat(task.run().memoryMb()).isBetween((long) ceilingMb, ceilingMb + 100L);
    }
    task.run().setMemoryCeilingMb(1024);

    assertEnded(task.exit().join(), 0, "whole");
  }

  @Test
  void ceilingsAtWhatItHoldsDoNotLetItCreep() throws InterruptedException {
    TestRunner.Started task = peer.start(shell("a", GROW));
    task.run().setMemoryCeilingMb(20);
    await(task.run()::atCeiling);
    for (int round = 0; round < 5; round++) {
      task.run().setMemoryCeilingMb(task.run().memoryMb());
      task.measure();
      assertThat(task.run().atCeiling()).isTrue();
    }
  }

  @Test
  void aTaskAtItsCeilingCanBeKilledAndTheNextHasNone() throws InterruptedException {
    TestRunner.Started task = peer.start(shell("a", GROW));
    task.run().setMemoryCeilingMb(20);
    await(task.run()::atCeiling);
    task.run().kill();

    assertThat(task.exit().join().killed()).isTrue();
    assertEnded(peer.sh(GROW), 0, "whole");
  }

  @Test
  void thePageCacheMakesNoTaskWait() {
    TestRunner.Started task =
        peer.start(shell("a", "truncate -s 150M holes; cat holes holes | wc -c; sleep 0.2"));
    task.run().setMemoryCeilingMb(20);

    assertEnded(task.exit().join(), 0, (300 << 20) + "\n");
  }

  @Test
  void aCeilingBelowWhatATaskHoldsDoesNotStopIt() throws InterruptedException {
    TestRunner.Started task =
        peer.start(
            shell("a", "exec perl -e '$| = 1; $x = 1; $x x= 6e7; print 1; sleep 1; print 2'"));
    await(() -> !peer.printed(task).isEmpty());
    task.run().setMemoryCeilingMb(10);

    assertEnded(task.exit().join(), 0, "12");
  }
}
