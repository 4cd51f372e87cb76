package dev.allot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.allot.api.Charges;
import dev.allot.api.Job;
import dev.allot.api.Json;
import dev.allot.api.Task;
import dev.allot.cli.output.ChargesText;
import dev.allot.cli.output.JobText;
import dev.allot.cli.output.TaskTable;
import dev.allot.cli.output.TaskText;
import dev.allot.cli.output.Text;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

/** The words for what is hard to bring about on a real pool. */
class TextTest {
  private static final ObjectMapper JSON = Json.builder().build();

  @Test
  void aFailureSaysHowMuchItWasSlowedAndForWhom() throws IOException {
    String json =
        """
        {"id": "1-0-0", "lane": "batch", "state": "failed", "result": {"exit_code": 124,
         "output": "", "slowed_ms": 83400, "mean_speed": 0.358, "slowed_for": ["web", "ci"]}}""";

    Task slowed = JSON.readValue(json, Task.class);
    Task plain =
        JSON.readValue(
            "{\"id\": \"2-0-0\", \"lane\": \"batch\", \"state\": \"failed\"}", Task.class);
    var table = new StringWriter();
    new TaskTable().print(List.of(slowed), new PrintWriter(table));

    assertThat(table.toString()).contains("exit code 124 (was slowed to 35% for web, ci)");
    assertThat(JobText.slowingOf(List.of(plain))).isNull();
    assertThat(JobText.slowingOf(List.of(plain, slowed)))
        .startsWith(
            "Slowing may have caused 1 of the latest 2 failures: task 1-0-0 was slowed for 1m23s");
    assertThat(TaskText.outcome(slowed))
        .isEqualTo(
            "failed, exit code 124; it was slowed for 1m23s, to a mean speed of 35%, to make way for lanes web, ci");
  }

  @Test
  void aSmallShareDoesNotReadAsNone() {
    assertThat(DoubleStream.of(0, 0.024, 0.25, 1234.56).mapToObj(Text::decimal))
        .containsExactly("0.0", "0.024", "0.3", "1,234.6");
  }

  @Test
  void suspendedTasksAreNotCountedAsRunning() throws IOException {
    String json =
        "{\"lane\": \"a\", \"job\": \"j\", \"running\": 9, \"suspended\": 2, \"slowed\": 3, \"open_parts\": []}";

    assertThat(JobText.summary(JSON.readValue(json, Job.class)))
        .isEqualTo("7 running (3 slowed), 2 suspended");
  }

  @Test
  void aJobsNameStaysOneCellOfText() {
    var row = new Charges.Row("a", "=1,\"x\"", null, 1, 2, 3);
    var csv = new StringWriter();
    ChargesText.printCsv(
        new Charges(0, 86_400_000, List.of(row), List.of()), Charges.By.JOB, new PrintWriter(csv));

    assertThat(csv.toString()).endsWith("\na,\"'=1,\"\"x\"\"\",1970-01-01,1970-01-01,1,2,3\n");
  }
}
