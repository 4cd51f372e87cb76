package dev.allot.spec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskDigestTest {
  @Test
  void longAndForeignTextKeepsTheDigestThatIsStored() {
    TaskRequest task =
        TaskRequest.builder("a")
            .command(List.of("cat", "", "hé 😀"))
            .stdin("0123456789€".repeat(1001))
            .build();

    assertThat(TaskDigest.of(TaskSpec.of(task))).isEqualTo(7838001657845324049L);
  }
}
