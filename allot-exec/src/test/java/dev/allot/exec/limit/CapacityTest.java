package dev.allot.exec.limit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CapacityTest {
  @Test
  void theKernelKillsForAllTasksTogetherOnlyWellPastWhatTheWorkerPlans() {
    assertThat(Capacity.lastResortMb(32_000, 32_000)).isEqualTo(33_000);
    assertThat(Capacity.lastResortMb(16_000, 32_000)).isEqualTo(33_000);
    assertThat(Capacity.lastResortMb(400, 32_000)).isEqualTo(1728);
  }

  @Test
  void thePeersOwnMemoryIsNotGivenToTasks() {
    assertThat(Capacity.memoryMb(100_000, 2048, 8)).isEqualTo(90_000);
    assertThat(Capacity.memoryMb(8192, 2048, 8)).isEqualTo(8192 - 2048 - 512);
    assertThat(Capacity.memoryMb(2048, 2048, 8)).isEqualTo(1024);
  }

  @Test
  void noOneSlotCanTakeAllOfTheProcesses() {
    assertThat(Capacity.slotProcesses(3_000_000, 8)).isEqualTo(4096);
    assertThat(Capacity.slotProcesses(24_000, 16)).isEqualTo(1500);
    assertThat(Capacity.slotProcesses(24_000, 400)).isEqualTo(64);
    assertThat(Capacity.slotProcesses(1536, 8)).isEqualTo(192);
    assertThat(Capacity.slotProcesses(300, 1)).isEqualTo(150);
  }

  @Test
  void aTaskOfAllTheSlotsLeavesProcessesForItsNeighbours() {
    assertThat(Capacity.taskProcesses(8 * 192, 1536)).isEqualTo(1344);
    assertThat(Capacity.taskProcesses(192, 1536)).isEqualTo(192);
  }
}
