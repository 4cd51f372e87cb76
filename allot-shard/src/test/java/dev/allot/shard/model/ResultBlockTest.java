package dev.allot.shard.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Task;
import dev.allot.codec.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ResultBlockTest {
  /** A part that does not would be decoded on the protocol's thread for each reader of a job. */
  @Test
  void aPartNamesItsJobs() {
    List<Task> tasks = List.of(inJob("x"), inJob(null), inJob("y"), inJob("x"));

    assertThat(ResultBlock.LaneResults.of(1, tasks, 8).jobs()).containsExactly("x", "y");
    assertThat(ResultBlock.LaneResults.of(1, List.of(inJob(null)), 8).jobs()).isEmpty();
  }

  private static Task inJob(@Nullable String job) {
    @Nullable Object[] first = {"id", null, "a", Task.State.SUCCEEDED, 0, 1, null, job};
    return Codec.PLAIN.decode(Codec.PLAIN.encode(first), Task.class);
  }
}
