package dev.allot.node.exec;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a runner of its own, on a host that can isolate. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class RunnerCase {
  /** Leaves three sleepers: one in its own session, one deaf to TERM, one orphaned. */
  static final String STUBBORN = "trap '' TERM; setsid sleep $1 & sleep $1 & (sleep $1 &); ";

  @TempDir Path folder;
  TestRunner peer;

  Isolation isolation() {
    return Isolation.NAMESPACES;
  }

  @BeforeEach
  void openRunner() throws IOException {
    assumeTrue(isolation().problem() == null, "this host lacks " + isolation());
    Folders.create(folder, "rwxr-xr-x");
    peer = new TestRunner(folder.resolve("pool/peer"), isolation());
    Folders.create(folder.resolve("pool"), "rwxr-xr-x");
  }

  @AfterEach
  void closeRunner() {
    if (peer != null) {
      peer.close();
    }
  }
}
