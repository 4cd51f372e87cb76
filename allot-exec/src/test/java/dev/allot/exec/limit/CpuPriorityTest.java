package dev.allot.exec.limit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Folders stand in for the cgroups of several kinds of host. */
class CpuPriorityTest {
  @TempDir Path mounts;
  private final List<String> said = new ArrayList<>();

  @Test
  void aServiceWithAWeightAboveItNeedsNoOtherGroup() throws IOException {
    create("allot.service", "cpu.weight");
    CpuPriority priority = priority("0::/allot.service/allot-peer", true);
    priority.admitPeer();

    assertThat(priority.niceWorks()).isTrue();
    assertThat(mounts.resolve("allot.service/allot-peer")).doesNotExist();
    assertThat(said).isEmpty();
  }

  @Test
  void aPeerNeverLeavesAVersionOneGroupThatItWasGiven() throws IOException {
    create("cpu", "release_agent");
    create("cpu/limited", "tasks");
    CpuPriority priority = priority("3:cpu,cpuacct:/limited", true);
    priority.admitPeer();

    assertThat(priority.niceWorks()).isTrue();
    assertThat(mounts.resolve("cpu/allot")).doesNotExist();
  }

  @Test
  void aPeerInTheRootGroupJoinsItsNeighbours() throws IOException {
    create("cpu", "release_agent");
    create("cpu/allot", "tasks", "cgroup.procs");
    CpuPriority priority = priority("3:cpu,cpuacct:/", true);
    priority.admitPeer();

    assertThat(priority.niceWorks()).isTrue();
    assertThat(mounts.resolve("cpu/allot/cgroup.procs")).hasContent("0");
  }

  @Test
  void withNoGroupNiceIsUsedOnlyWhereSessionsAreNotGroups() {
    assertThat(priority("0::/user.slice", false).niceWorks()).isTrue();
    assertThat(said).isEmpty();

    assertThat(priority("0::/user.slice", true).niceWorks()).isFalse();
    assertThat(said).singleElement().asString().contains("no CPU cgroup");
  }

  private CpuPriority priority(String membership, boolean autogroups) {
    Cgroup own = Cgroup.of("cpu", List.of("4:cpuset:/other", membership), mounts);
    return CpuPriority.of(own, autogroups, new Log(said::add));
  }

  private void create(String group, String... files) throws IOException {
    Path folder = Files.createDirectories(mounts.resolve(group));
    for (String file : files) {
      Files.createFile(folder.resolve(file));
    }
  }
}
