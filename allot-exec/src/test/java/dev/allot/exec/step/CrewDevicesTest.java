package dev.allot.exec.step;

import dev.allot.api.TaskRequest;
import dev.allot.env.Address;
import dev.allot.env.Crew;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CrewDevicesTest extends RunnerCase {
  @Test
  void mpichIsToldToLeaveTheNamesOfDevicesToSrun() {
    List<Crew.Mate> mates =
        Stream.of("near", "far")
            .map(host -> new Crew.Mate(host, new Address(host, 1), 1, "ticket"))
            .toList();
    TaskRequest task =
        TestRunner.shell("a", "echo $HYDRA_ENV $HYDRA_LAUNCHER_EXTRA_ARGS").toBuilder()
            .env(Map.of("ALLOT_DEVICES_GPU", "1", "HYDRA_LAUNCHER_EXTRA_ARGS", "--overlap"))
            .build();

    TestRunner.Started started =
        peer.start(TestRunner.launch(task, null).among(new Crew(0, mates)));

    TestRunner.assertEnded(
        started.exit().join(), 0, "none --export=ALL --preserve-env --overlap\n");
  }
}
