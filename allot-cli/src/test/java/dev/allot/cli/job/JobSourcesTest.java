package dev.allot.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.TaskRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobSourcesTest {
  @Test
  void anArrayPutsEachIndexInTheCommandAndTheEnvironment() throws IOException {
    List<JobSource.Item> items = itemsOf(array("10-30:10,7", command("run", "out-{}")));

    assertThat(items).extracting(JobSource.Item::number).containsExactly(7L, 10L, 20L, 30L);
    assertThat(items.getFirst().task().command()).containsExactly("run", "out-7");
    assertThat(items.getFirst().task().env())
        .isEqualTo(Map.of("ALLOT_ITEM", "7", "SLURM_ARRAY_TASK_ID", "7"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "9-1",
        "1-5,5-6",
        "1-5:0",
        "a",
        "0-999999999999",
        "1-10,000",
        "1 -5",
        "1:10",
        "8,009",
        "1,,2",
        "1-9:2,4,3-6:3",
        "0-999999999999:2,1-999999999999:2",
        "1-5%",
        "1-5%2%3"
      })
  void aBadArrayIsRefused(String ranges) {
    assertThatThrownBy(() -> array(ranges, command("run"))).hasMessageStartingWith("--array: ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          008-010       | 008 009 010
          8-010         | 008 009 010
          09-10,12      | 09 10 12
          0-2           | 0 1 2
          1-5:2,2-6:4   | 1 3 5 2 6
          1,3,5-9:2%4   | 1 3 5 7 9
          [1-2%4]       | 1 2
          {1..5..2}     | 1 3 5
          [1-2, 7]      | 1 2 7
          1 - 3         | 1 2 3
          1–2           | 1 2
          3 1 2,        | 1 2 3
          """)
  void anArrayIsReadAsItWasTyped(String ranges, String items) throws IOException {
    assertThat(itemsOf(array(ranges, command("{}"))))
        .extracting(item -> item.task().command().getFirst())
        .containsExactly(items.split(" ", -1));
  }

  @Test
  void anItemNamesItsFilesAndGoesToItsScript() throws IOException {
    TaskRequest template =
        TaskRequest.builder("batch").script("cat $1").stdout("{}.out").stderr("/dev/null").build();
    try (LineFile file = file("/data/a\nb")) {
      List<JobSource.Item> items = itemsOf(eachLine(file, template));

      assertThat(items)
          .extracting(item -> item.task().stdout())
          .containsExactly("/data/a.out", Path.of("b.out").toAbsolutePath().toString());
      assertThat(items.getLast().task().command()).containsExactly("b");
      assertThat(items.getLast().task().script()).isEqualTo("cat $1");
    }
  }

  @Test
  void aCommandListIsCutWhereBashWouldCutIt() throws IOException {
    String list = "#!/bin/bash\n # note\na \\\n b\nc &&\n d\ne \\\\\nX=1 f\ng &\n";
    try (LineFile file = file(list)) {
      assertThat(itemsOf(eachLine(file, TaskRequest.builder("batch").build())))
          .extracting(item -> String.join(" ", item.task().command()))
          .containsExactly(
              "bash -c a \\\n b",
              "bash -c c &&\n d",
              "bash -c e \\\\",
              "bash -c X=1 f",
              "bash -c g &\nwait $! && wait");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cd /data",
        "export A=1",
        "OUT=/data",
        "OUT=\"my results\"",
        "YEAR=$(date +%Y)",
        "A=1 B=2",
        "export D=$(pwd; pwd)",
        "cd \"$(dirname a/b)\" >/dev/null",
        "cd a || exit 1",
        "cd a || { echo no folder; exit 1; }",
        "cd $A || echo \"no $A\" >&2",
        "if [ -d a ]; then cd a; fi",
        "mkdir a && cd a",
        ". env/bin/activate",
        "sum() { echo $(($1 + 1)); }",
        "function go { a; b; }",
        "alias l='ls -l'",
        "trap 'rm -f x' EXIT",
        "module load gcc/12",
        "conda activate ml",
        "eval \"$(conda shell.bash hook)\"",
        "exec >log 2>&1",
        "exec > >(tee -a log)"
      })
  void aLineThatOnlySetsUpTheNextIsRefused(String line) throws IOException {
    try (LineFile file = file(line + " && run\n" + line + "\nrun")) {
      JobSource source = eachLine(file, TaskRequest.builder("batch").build());

      assertThatThrownBy(() -> itemsOf(source)).hasMessageStartingWith("input, line 2: each line");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "test -e backup &&  # only then\n  rm data",
        "test -e backup &&\n  # now it is safe\n\n  rm data",
        "a # ends in |",
        "a # ends in \\",
        "a '#' \\\n b",
        "echo 'one\n\n# two'",
        "for x in 1 2; do\n  a $x\ndone",
        "cat <<END\ncd a\nEND",
        "cd a && make && cd ..",
        "A=\"1 2\" run # cd",
        "run; code=$?; exit $code",
        "find . -name cd"
      })
  void aCommandIsOneTaskWhateverItsCommentsAndQuotes(String command) throws IOException {
    try (LineFile file = file(command + "\nnext\n")) {
      assertThat(itemsOf(eachLine(file, TaskRequest.builder("batch").build())))
          .extracting(item -> item.task().command().getLast())
          .containsExactly(command, "next");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for i in 1 2; do work $i & done; wait",
        "slow & quick",
        "echo 'a & done'",
        "one & two &",
        "slow & quick && wait $!",
        "serve & ask && kill $!; echo done",
        "serve & x=$(ask); kill $!; echo $x",
        "if cd a; then make; fi",
        "cd a && echo *",
        "cd a; echo one >b",
        "x=3; exit $x",
        "ulimit -a",
        "module list",
        "exec >log run",
        "exec run >log",
        "eval \"$(sed -n 3p steps)\"",
        "python3 -c 'main()'",
        "echo a & wait",
        "export -p >vars"
      })
  void aCommandThatUsesItsOwnSettingsAndWaitsIsTaken(String line) throws IOException {
    try (LineFile file = file(line + "\nrun\n")) {
      assertThat(itemsOf(eachLine(file, TaskRequest.builder("batch").build()))).hasSize(2);
    }
  }

  @Test
  void aStrayQuoteIsNotClosedByAnotherFarBelow() throws IOException {
    try (LineFile file = file("cat bob's\n" + "true\n".repeat(300) + "cat ann's\n")) {
      JobSource source = eachLine(file, TaskRequest.builder("batch").build());

      assertThatThrownBy(() -> itemsOf(source)).hasMessageStartingWith("input, line 1: ");
    }
  }

  @Test
  void workInTheBackgroundIsWaitedForThoughACommentFollows() throws IOException {
    try (LineFile file = file("slow '#' &  # one\n")) {
      assertThat(itemsOf(eachLine(file, TaskRequest.builder("batch").build())))
          .extracting(item -> item.task().command().getLast())
          .containsExactly("slow '#' &  # one\nwait $! && wait");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a &&", "echo 'open", "a )", "OUT=x  # results", "cd /tmp;"})
  void aListThatBashWouldReadOtherwiseIsRefusedAndNotRun(String last, @TempDir Path dir)
      throws IOException {
    try (LineFile file = file("touch " + dir + "/a $(touch " + dir + "/b)\n" + last + "\n")) {
      JobSource source = eachLine(file, TaskRequest.builder("batch").build());

      assertThatThrownBy(() -> itemsOf(source)).hasMessageStartingWith("input, line 2: ");
      assertThat(dir).isEmptyDirectory();
    }
  }

  @Test
  void aLineIsOneArgumentHoweverTheFileWasSaved() throws IOException {
    try (LineFile file = file("\ufeffa b; $(c)\r\n\r\n  \n{}\rlast")) {
      JobSource source = eachLine(file, command("gzip"));

      assertThat(itemsOf(source))
          .extracting(item -> item.task().command())
          .containsExactly(
              List.of("gzip", "a b; $(c)"), List.of("gzip", "{}"), List.of("gzip", "last"));
      assertThat(itemsOf(source).getLast().origin().get()).isEqualTo("input, line 5");
    }
  }

  @Test
  void spacesAroundALineAreKeptAndPointedOutUnlessTrimmed() throws IOException {
    try (LineFile file = file("a\nb \n")) {
      JobSource source = eachLine(file, command("gzip"));
      assertThat(itemsOf(source).getLast().task().command()).containsExactly("gzip", "b ");
      assertThat(file.firstPaddedLine()).contains("input, line 2");

      file.trim();
      assertThat(itemsOf(source).getLast().task().command()).containsExactly("gzip", "b");
    }
  }

  @Test
  void jsonLinesTakeTheOptionsAsDefaultsAndKeepTheirOwnKeys() throws IOException {
    try (LineFile file = file("{}\n{\"lane\": \"web\", \"key\": \"own\", \"sleep_ms\": 5.0}")) {
      List<TaskRequest> tasks =
          itemsOf(jsonLines(file, command("run"))).stream()
              .map(item -> Templates.inJob(item.task(), "nightly", item.number()))
              .toList();

      assertThat(tasks).extracting(TaskRequest::key).containsExactly("nightly:1", "own");
      assertThat(tasks).extracting(TaskRequest::lane).containsExactly("batch", "web");
      assertThat(tasks).extracting(TaskRequest::command).containsExactly(List.of("run"), null);
      assertThat(tasks).extracting(TaskRequest::sleepMs).containsExactly(null, 5L);
      assertThat(tasks).extracting(TaskRequest::job).containsOnly("nightly");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"sleep\": 1}",
        "{\"command\": \"ls\"}",
        "[]",
        "{\"slots\": 2.5}",
        "{\"slots\": 1e99}",
        "{} {}",
        "{\"job\": \"other\"}",
        "\0"
      })
  void aBadJsonLineIsNamed(String line) throws IOException {
    try (LineFile file = file("{}\n\n" + line)) {
      assertThatThrownBy(() -> itemsOf(jsonLines(file, command("run"))))
          .hasMessageStartingWith("input, line 3: ");
    }
  }

  private static JobSource array(String ranges, TaskRequest template) {
    return new ArraySource(ranges, template, Placeholder.DEFAULT);
  }

  private static JobSource eachLine(LineFile file, TaskRequest template) {
    return LineSources.eachLine(file, template, Placeholder.DEFAULT, _ -> {});
  }

  private static JobSource jsonLines(LineFile file, TaskRequest defaults) {
    return LineSources.jsonLines(file, defaults, Placeholder.DEFAULT, _ -> {});
  }

  private static TaskRequest command(String... command) {
    return TaskRequest.command("batch", null, List.of(command));
  }

  private static LineFile file(String text) throws IOException {
    return new LineFile("input", new ByteArrayInputStream(text.getBytes(UTF_8)));
  }

  private static List<JobSource.Item> itemsOf(JobSource source) throws IOException {
    var items = new ArrayList<JobSource.Item>();
    source.forEach(items::add);
    return items;
  }
}
