package dev.allot.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.FirstSender;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RerunTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResultThatNamesNoLaneIsSaidToBeOfTodaysOnlyIfItsJobIs(boolean present) {
    Task old =
        new Task("0-0-0", null, "a", Task.State.FAILED, 0, 1, null, "job")
            .withRequest(TaskRequest.command("a", null, List.of("false")));
    List<JobSource.Item> items = new ArrayList<>();

    new Rerun(() -> Stream.of(old), Set.of(Task.State.FAILED), "again", null, present)
        .forEach(items::add);

    assertThat(items)
        .map(item -> item.task().firstSender())
        .containsExactly(new FirstSender("", null, present ? FirstSender.PRESENT_LANE : null));
  }
}
