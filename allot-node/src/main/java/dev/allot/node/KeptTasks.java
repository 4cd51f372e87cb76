package dev.allot.node;

import dev.allot.env.RecoveredRun;
import dev.allot.exec.config.ExecConfig;
import dev.allot.node.desk.OwnCredential;
import dev.allot.worker.KeptNeeds;
import java.nio.file.Files;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Refuses a start whose options would end tasks that the peer's last process has left. */
final class KeptTasks {
  private KeptTasks() {}

  static void requireFit(NodeConfig config, List<RecoveredRun.Saved> runs)
      throws MisconfiguredException {
    for (RecoveredRun.Saved run : runs) {
      String change = harmfulChange(config, KeptNeeds.of(run));
      if (change != null) {
        throw new MisconfiguredException(
            "its last process has left tasks, which %s would kill; start it as before, and end it with `allot stop` first"
                .formatted(change));
      }
    }
  }

  /** Fewer slots or devices do no harm, as a run keeps what it has until it ends. */
  static @Nullable String harmfulChange(NodeConfig config, KeptNeeds needs) {
    boolean byToken = config.joining() != null;
    ExecConfig exec = config.execConfig();
    Integer memoryMb = exec.limits().memoryMb();
    if (Files.exists(config.data().resolve(OwnCredential.FILE)) != byToken) {
      return byToken ? "a change to --join-token" : "a change to --key";
    }
    if (exec.slots() == 0 || !exec.isolate()) {
      return exec.slots() == 0 ? "--slots 0" : "--no-isolation";
    }
    if (memoryMb != null && memoryMb < needs.memoryMb()) {
      return "a --task-memory under " + needs.memoryMb() + " MiB";
    }
    return needs.fileStore() && !byToken && config.files() == null
        ? "the lack of a --file-store"
        : null;
  }
}
