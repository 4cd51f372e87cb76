package dev.allot.node.exec;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ProcessTreeTest {
  @Test
  @Timeout(60)
  void aTaskThatKeepsForkingIsLowered() throws IOException {
    String task = "echo forking; while :; do sleep 0.2 & sleep 0.01; done";
    Process cell = new ProcessBuilder("sh", "-c", "sh -c \"$0\" & wait", task).start();
    try {
      assertThat(cell.inputReader().readLine()).isEqualTo("forking");
      String taskId = Long.toString(cell.children().findFirst().orElseThrow().pid());

      ProcessTree.lowerDescendants(
          cell.toHandle(), new TaskUser("own", TaskUser.peerUid(), List.of()));

      assertThat(Shell.run("cut -d' ' -f19 /proc/$1/stat", List.of(taskId))).isEqualTo("19");
    } finally {
      cell.children().forEach(ProcessHandle::destroyForcibly);
      cell.destroyForcibly();
    }
  }
}
