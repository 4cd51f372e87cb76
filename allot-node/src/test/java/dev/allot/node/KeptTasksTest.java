package dev.allot.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.image.PeerImages;
import dev.allot.worker.KeptNeeds;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeptTasksTest {
  @ParameterizedTest
  @CsvSource({
    "1, true,  500, false,",
    "0, true,  500, false, --slots 0",
    "1, false, 500, false, --no-isolation",
    "1, true,  499, false, a --task-memory under 500 MiB",
    "1, true,  500, true,  the lack of a --file-store",
  })
  void onlyOptionsThatWouldKillAKeptRunAreRefused(
      int slots,
      boolean isolate,
      int memoryMb,
      boolean hasFiles,
      @Nullable String change,
      @TempDir Path data) {
    var address = new Address("localhost", 1);
    var config =
        new NodeConfig(
            data.resolve("key"),
            data,
            "node",
            data.resolve("node-id"),
            address,
            null,
            address,
            List.of(),
            List.of(address),
            slots,
            List.of(),
            Map.of(),
            "",
            false,
            Duration.ZERO,
            List.of(),
            isolate,
            TaskUsers.DEFAULT,
            new TaskLimits(memoryMb, null, null),
            null,
            null,
            null,
            PeerImages.Config.DEFAULT,
            null,
            null);

    assertThat(KeptTasks.harmfulChange(config, new KeptNeeds(500, hasFiles))).isEqualTo(change);
  }
}
