package dev.allot.exec.cell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.exec.TestRunner;
import dev.allot.exec.host.ProcessTree;
import dev.allot.exec.host.TaskUser;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryCountTest {
  /** Two processes share 40 MiB, and each has 20 more. They end with their input. */
  private static final String FORKING =
      "$| = 1; $x = 'x'; $x x= 40 << 20; fork; $y = 'y'; $y x= 20 << 20; print 1; <STDIN>";

  @Test
  void rootCountsSharedPagesOnceWithoutTheRightToTraceAsInDocker() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    Process task =
        new ProcessBuilder(
                "setpriv", "--reuid=4321", "--regid=4321", "--clear-groups", "perl", "-e", FORKING)
            .start();
    try (var _ = task.getOutputStream()) {
      assertThat(task.getInputStream().readNBytes(2)).hasSize(2);
      List<String> count = TestRunner.java(MemoryCountTest.class, task.pid());
      String said =
          TestRunner.onHost(
              "setpriv --bounding-set=-all,+setuid,+setgid,+dac_override \"$@\"", count.toArray());

      assertThat(Long.parseLong(said) >> 10).isBetween(80L, 90L);
    }
  }

  public static void main(String[] arguments) {
    long pid = Long.parseLong(arguments[0]);
    List<Long> both = List.of(pid, ProcessTree.children(pid).getFirst());
    MemoryCount count = new MemoryCount();
    var _ = count.sureKb(both);
    System.out.println(count.sureKb(both));
  }
}
