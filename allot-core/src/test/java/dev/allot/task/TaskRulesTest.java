package dev.allot.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TaskRulesTest {
  @Test
  void whatNoProcessCouldBeGivenIsRefused() {
    assertThat(TaskRules.problem(echo().build())).isNull();
    assertThat(TaskRules.problem(echo().command(List.of()).build())).startsWith("command:");
    assertThat(TaskRules.problem(echo().command(List.of("echo", "a\0b")).build()))
        .startsWith("command:");
    assertThat(TaskRules.problem(echo().env(Map.of("a=b", "")).build())).startsWith("env:");
    assertThat(TaskRules.problem(echo().cwd("/a\0").build())).startsWith("cwd:");
    assertThat(TaskRules.problem(echo().key("a\0").build())).startsWith("key:");
  }

  private static TaskRequest.Builder echo() {
    return TaskRequest.builder("a").command(List.of("echo"));
  }
}
