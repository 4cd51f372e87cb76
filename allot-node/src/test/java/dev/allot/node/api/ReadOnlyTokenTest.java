package dev.allot.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Reply;
import dev.allot.api.Sender;
import dev.allot.api.TaskRequest;
import dev.allot.gateway.TeamApi;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The reading calls with which a read-only token could do more than read. */
class ReadOnlyTokenTest {
  private final CannedPool pool = new CannedPool();
  private final TeamApi watcher = new TeamApi(pool, "", true, new Sender("watch", null));
  private final List<ApiError> errors = new ArrayList<>();

  @Test
  void noTaskWaitsForItToRead() {
    var query = new OutputQuery(1, Output.Stream.STDOUT, 7, 5, true);
    watcher.output("t", query, Reply.of(_ -> {}, errors::add));

    assertThat(errors).isEmpty();
    assertThat(pool.lastOutputQuery)
        .isEqualTo(new OutputQuery(1, Output.Stream.STDOUT, 7, 5, false));
  }

  @Test
  void itCannotTestGuessesAtAStoredTask() {
    watcher.conflicts(
        List.of(TaskRequest.sleep("a", "k", 1)), null, Reply.of(_ -> {}, errors::add));

    assertThat(errors).map(ApiError::code).containsExactly(ApiError.Code.FORBIDDEN);
  }
}
