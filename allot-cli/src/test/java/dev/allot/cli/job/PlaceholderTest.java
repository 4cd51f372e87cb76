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
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The words of a command are written with two spaces between them. */
class PlaceholderTest {
  private static final Placeholder BRACES = new Placeholder("{}", false, Set.of("TYPED"));
  private static final Placeholder CHOSEN_BRACES = new Placeholder("{}", true, Set.of());
  private static final Placeholder ATS = new Placeholder("@@", true, Set.of());

  @Test
  void itStandsForAMachineToo() {
    TaskRequest template =
        TaskRequest.builder("batch").hosts(List.of("{}")).excludeHosts(List.of("old-{}")).build();

    TaskRequest filled = BRACES.fill(template, "a");

    assertThat(filled.hosts()).containsExactly("a");
    assertThat(filled.excludeHosts()).containsExactly("old-a");
  }

  @Test
  void everySourceFillsEveryTypedField() throws IOException {
    TaskRequest template =
        TaskRequest.builder("batch")
            .env(Map.of("TYPED", "part-{}", "PASSED", "{}"))
            .cwd("run-{}")
            .stdout("out-{}")
            .stderr("err-{}")
            .near("near-{}")
            .needs(List.of("label-{}"))
            .after(List.of("job-{}"))
            .stdin("{}")
            .build();
    TaskRequest run = template.toBuilder().command(List.of("run", "{}")).build();
    try (LineFile lines = file("1");
        LineFile json = file("{}");
        LineFile list = file("run {}")) {
      for (JobSource source :
          List.of(
              new ArraySource("1", run, BRACES),
              LineSources.eachLine(lines, run, BRACES, _ -> {}),
              LineSources.jsonLines(json, run, BRACES, _ -> {}),
              LineSources.eachLine(list, template, BRACES, _ -> {}))) {
        TaskRequest task = tasksOf(source).getFirst();

        assertThat(task.command()).isIn(List.of("run", "1"), List.of("bash", "-c", "run {}"));
        assertThat(task.env()).containsEntry("TYPED", "part-1").containsEntry("PASSED", "{}");
        assertThat(task.cwd()).isEqualTo(Path.of("run-1").toAbsolutePath().toString());
        assertThat(List.of(task.stdout(), task.stderr(), task.near(), task.stdin()))
            .containsExactly("out-1", "err-1", "near-1", "{}");
        assertThat(task.needs()).containsExactly("label-1");
        assertThat(task.after()).containsExactly("job-1");
      }
    }
  }

  @Test
  void aLineMayBeTheWholeWorkingFolder() throws IOException {
    try (LineFile lines = file("/data/a")) {
      TaskRequest template = command("make").toBuilder().cwd("{}").build();

      assertThat(tasksOf(LineSources.eachLine(lines, template, BRACES, _ -> {})).getFirst())
          .extracting(TaskRequest::cwd, TaskRequest::command)
          .containsExactly("/data/a", List.of("make"));
    }
  }

  @Test
  void underAnotherPlaceholderBracesAreText() throws IOException {
    assertThat(tasksOf(new ArraySource("7", command("run  {}  @@"), ATS)).getFirst().command())
        .containsExactly("run", "{}", "7");
    try (LineFile lines = file("a")) {
      assertThat(
              tasksOf(LineSources.eachLine(lines, command("run  {}"), ATS, _ -> {}))
                  .getFirst()
                  .command())
          .containsExactly("run", "{}", "a");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "find  .  -exec  rm  {}  ;",
        "bash  -c  find d$ALLOT_ITEM -type f -execdir echo {} ';'",
        "bash  -c  ls | xargs -n1 -I{} echo {}-of-12",
        "xargs  -I  {}  echo  {}",
        "parallel  gzip  {}",
        "sh  -c  parallel gzip {} <list",
        "sh  -c  ls | xargs -P 4 -0 -i gzip {}",
        "python3  -c  print('loss={} x'.format(1))",
        "run  --query={\"filters\": {}}",
        "convert  {}  {.}.png",
        "cp  {}  out/{/}"
      })
  void bracesThatAreAnothersAreRefusedUntilThePlaceholderIsNamed(String words) {
    for (boolean lines : List.of(false, true)) {
      assertThatThrownBy(() -> warnings(command(words), BRACES, lines))
          .hasMessageContaining("--placeholder");
      assertThat(warnings(command(words), ATS, lines)).isEmpty();
    }
    assertThat(warnings(command(words), CHOSEN_BRACES, false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sh  -c  gzip {}",
        "sh  -c  ./t/{}",
        "env  /bin/bash  -o  pipefail  -ec  --  t/{}",
        "python3  -c  x={}",
        "ssh  host  gzip {} && sync"
      })
  void codeTakesAnIndexWithAWarningAndALineNever(String words) {
    assertThat(warnings(command(words), BRACES, false)).singleElement().asString().contains("code");
    assertThat(warnings(command(words), CHOSEN_BRACES, false)).isEmpty();
    for (Placeholder placeholder : List.of(BRACES, CHOSEN_BRACES)) {
      assertThatThrownBy(() -> warnings(command(words), placeholder, true))
          .hasMessageContainingAll("would run each line as code", "$ALLOT_ITEM");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"run  --mode  parallel  {}", "run  fd  {}", "nice  parallel  gzip  {}"})
  void anArgumentThatIsNamedLikeSuchAProgramIsOnlyWarnedOf(String words) {
    assertThat(warnings(command(words), BRACES, false)).singleElement().asString().contains("fd");
  }

  @Test
  void slurmsJobIdInAFilesNameIsNamedThoughItsIndexIsThePlaceholder() {
    TaskRequest.Builder task = command("run").toBuilder();
    var index = new Placeholder("%a", true, Set.of());

    assertThat(warnings(task.stdout("out-%a").build(), index, false)).isEmpty();
    assertThat(warnings(task.stdout("out-%a_%A").build(), index, false))
        .containsExactly("%A in 'out-%a_%A' stays as it is");
  }

  @Test
  void aVariablesValueIsHeldToTheSameRule() {
    TaskRequest json = command("run").toBuilder().env(Map.of("TYPED", "{\"a\":{}}")).build();

    assertThatThrownBy(() -> warnings(json, BRACES, false)).hasMessageContaining("JSON");
    assertThat(warnings(json, Placeholder.DEFAULT, false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "run  --seed  %a",
        "run  {}  out-%A_%3a.txt",
        "gzip  {1}",
        "sh  -c  gzip {1}",
        "run  $(Process)",
        "run  in-$ALLOT_ITEM.txt",
        "run  ${SLURM_ARRAY_TASK_ID}",
        "gzip  :::  a  b"
      })
  void anotherToolsPlaceholderIsNamed(String words) {
    assertThat(warnings(command(words), BRACES, false))
        .singleElement()
        .asString()
        .contains("stays as it is");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sh  t.sh  -c  t/{}",
        "sh  -c  {}",
        "sh  -c  gzip \"$ALLOT_ITEM\"",
        "sh  -c  $ALLOT_ITEM",
        "sh  -c  gzip \"${1}\" ${#}  sh  {}",
        "ssh  host  gzip $ALLOT_ITEM",
        "find  {}  -exec  sync  ;",
        "date  -d  {}  +%j",
        "grep  -E  [0-9]{3}  {}",
        "curl  http://a/b%3A%2F{}",
        "run  --parallel  {}",
        "run  -exec  fast  {}",
        "sh  -c  ls | xargs -0 grep -i a >$ALLOT_ITEM",
        "docker  inspect  --format  {{.}}  {}",
        "python3  -m  train  -c  conf/{}"
      })
  void ordinaryCommandsPassInSilence(String words) {
    assertThat(warnings(command(words), BRACES, false)).isEmpty();
    assertThat(warnings(command(words), BRACES, true)).isEmpty();
  }

  @Test
  void soAreBracesInAScriptThatLearnsItsItemInNoOtherWay() {
    TaskRequest.Builder task = TaskRequest.builder("batch").script("run >out-{}");

    assertThat(warnings(task.build(), BRACES, false)).hasSize(1);
    assertThat(warnings(task.command(List.of("{}")).build(), BRACES, false)).isEmpty();
  }

  @Test
  @Timeout(20)
  void aCommandOfManyWordsIsCheckedQuickly() {
    assertThat(warnings(command("python3  run" + "  word".repeat(20_000)), BRACES, true)).isEmpty();
  }

  @Test
  void aLoneTaskIsToldThatItsFileHasNoItem() {
    var said = new ArrayList<String>();
    TaskRequest task = command("run  {}").toBuilder().stdout("o-{}").stderr("slurm-%j").build();
    new PlaceholderCheck(task, BRACES, said::add).ofOneTask();

    assertThat(said)
        .containsExactly("{} in 'o-{}' stays as it is", "%j in 'slurm-%j' stays as it is");
  }

  @Test
  void tasksThatWouldOverwriteOneFileAreRefused() throws IOException {
    TaskRequest.Builder task = command("run").toBuilder().stderr("/dev/null");
    for (String name : List.of("log", "{}/../log")) {
      assertThatThrownBy(() -> SharedFiles.check(task.stdout(name).build(), BRACES))
          .hasMessageContaining("overwrite log");
    }
    SharedFiles.check(command("run").toBuilder().stdout("log").append(true).build(), BRACES);
    SharedFiles.check(task.stdout("log").cwd("run-{}").build(), BRACES);

    try (LineFile lines = file("a\nb\na/");
        LineFile json = file("{\"stdout\": \"/x\"}\n{\"cwd\": \"/\", \"stderr\": \"x\"}");
        LineFile twice =
            file("{\"key\": \"k\", \"stdout\": \"/x\", \"stderr\": \"/x\"}\n".repeat(2))) {
      assertThatThrownBy(
              () -> SharedFiles.check(LineSources.eachLine(lines, task.build(), BRACES, _ -> {})))
          .hasMessageStartingWith("input, line 3");
      assertThatThrownBy(
              () -> SharedFiles.check(LineSources.jsonLines(json, command("a"), BRACES, _ -> {})))
          .hasMessageContainingAll("line 2", "overwrite /x", "line 1");
      SharedFiles.check(LineSources.jsonLines(twice, command("a"), BRACES, _ -> {}));
    }
  }

  private static List<String> warnings(TaskRequest task, Placeholder placeholder, boolean lines) {
    var said = new ArrayList<String>();
    new PlaceholderCheck(task, placeholder, said::add).ofJob(lines);
    return said;
  }

  private static TaskRequest command(String words) {
    return TaskRequest.command("batch", null, List.of(words.split("  ", -1)));
  }

  private static LineFile file(String text) throws IOException {
    return new LineFile("input", new ByteArrayInputStream(text.getBytes(UTF_8)));
  }

  private static List<TaskRequest> tasksOf(JobSource source) throws IOException {
    var tasks = new ArrayList<TaskRequest>();
    source.forEach(item -> tasks.add(item.task()));
    return tasks;
  }
}
