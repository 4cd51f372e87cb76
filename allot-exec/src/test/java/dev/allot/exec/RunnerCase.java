package dev.allot.exec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.limit.Cgroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a runner of its own, on a host that can isolate. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public abstract class RunnerCase {
  /** Leaves three sleepers: one in its own session, one deaf to TERM, one orphaned. */
  static final String STUBBORN = "trap '' TERM; setsid sleep $1 & sleep $1 & (sleep $1 &); ";

  @TempDir public Path folder;
  public TestRunner peer;

  public Isolation isolation() {
    return Isolation.NAMESPACES;
  }

  public TestRunner.Means means() {
    return new TestRunner.Means(isolation(), true);
  }

  public int slots() {
    return TestRunner.SLOTS;
  }

  /** Skips the test unless tasks can be given the controller here. */
  public void assumeCgroup(String controller) throws IOException {
    Cgroup own = Cgroup.ofPeer(controller);
    assumeTrue(
        means().cgroups()
            && Files.isWritable(own.folder())
            && own.has("cgroup.procs")
            && (!own.unified()
                || controller.equals(Cgroup.UNIFIED)
                || own.folder().endsWith("allot-peer")
                || !own.has("cgroup.type")
                || own.read("cgroup.procs").lines().count() == 1),
        "no " + controller + " cgroup of its own");
  }

  @BeforeEach
  void openRunner() throws IOException {
    assumeTrue(hostHas(isolation()), "this host lacks " + isolation());
    assertThat(isolation().problem()).isNull();
    Folders.create(folder, "rwxr-xr-x");
    peer =
        new TestRunner(
            folder.resolve("pool/peer"), means(), TaskUsers.DEFAULT, TaskLimits.DEFAULT, slots());
    Folders.create(folder.resolve("pool"), "rwxr-xr-x");
  }

  /** Asks the host itself, so that a broken probe in the product cannot skip every test. */
  private static boolean hostHas(Isolation isolation) throws IOException {
    String userNamespace = TaskUser.PEER_IS_ROOT ? "" : "--map-current-user";
    String probe =
        isolation == Isolation.NAMESPACES
            ? "unshare $1 --pid --fork --mount-proc true"
            : "perl -e 'exit(syscall(444, 0, 0, 1) < 6)'";
    return TestRunner.onHost(probe + " && echo yes", userNamespace).equals("yes");
  }

  @AfterEach
  void closeRunner() {
    if (peer != null) {
      peer.close();
    }
  }
}
