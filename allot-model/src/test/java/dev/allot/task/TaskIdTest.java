package dev.allot.task;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TaskIdTest {
  @Test
  void theLastQueueThatAShardCanOpenHasIdsThatReadBack() {
    TaskId id = new TaskId(1023, new TaskRef(1L << 60, 1L << 60));

    assertThat(TaskId.parse(id.toString())).isEqualTo(id);
    assertThat(TaskId.parse("0-zzzzzzzzzzzzz-0")).isNull();
  }
}
