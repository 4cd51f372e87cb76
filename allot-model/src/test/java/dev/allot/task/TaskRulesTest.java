package dev.allot.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.codec.Codec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaskRulesTest {
  @Test
  void whatNoProcessCouldBeGivenIsRefused() {
    assertThat(TaskRules.problem(echo().build())).isNull();
    assertThat(TaskRules.problem(echo().command(List.of()).build())).startsWith("command:");
    assertThat(TaskRules.problem(echo().command(List.of("echo", "a\0b")).build()))
        .startsWith("command:");
    assertThat(TaskRules.problem(echo().env(Map.of("a=b", "")).build())).startsWith("env:");
    assertThat(TaskRules.problem(echo().env(Map.of("日".repeat(20_000), "")).build()))
        .startsWith("env: a name has at most");
    assertThat(TaskRules.problem(echo().cwd("/a\0").build())).startsWith("cwd:");
    assertThat(TaskRules.problem(echo().key("a\0").build())).startsWith("key:");
  }

  @Test
  void aTasksSizeCountsWordsVariablesAndWideCharacters() {
    List<String> words = Collections.nCopies(100_000, "a");
    TaskRequest wide = echo().stdin("\u20ac".repeat(TaskRules.MAX_CHARS - 100)).build();

    assertThat(TaskRules.size(echo().command(words).build())).isGreaterThan(600_000);
    assertThat(TaskRules.size(echo().env(variables(5_000)).build())).isGreaterThan(500_000);
    assertThat(TaskRules.size(wide)).isGreaterThan(750_000);
    assertThat(TaskRules.problem(wide)).isNull();
    assertThat(TaskRules.problem(echo().env(variables(10_001)).build())).startsWith("env: at most");
  }

  private static Map<String, String> variables(int count) {
    return IntStream.range(0, count).boxed().collect(Collectors.toMap(i -> "V" + i, _ -> ""));
  }

  @Test
  void aCommandOfManyWordsIsKeptPacked() {
    List<String> words = IntStream.range(0, 100_000).mapToObj(i -> "\u00e9".repeat(i % 3)).toList();
    TaskRequest task = echo().command(words).build();
    TaskRequest stored = Codec.PLAIN.decode(Codec.PLAIN.encode(task), TaskRequest.class);

    assertThat(stored.command()).isEqualTo(words);
    assertThat(stored.command().getClass().getSimpleName()).isEqualTo("PackedWords");
    assertThat(stored).isEqualTo(task);
  }

  @Test
  void whatNoPeerCouldStartIsRefused() {
    String longest = "x".repeat(LaunchLimits.MAX_WORD_BYTES);
    String folders =
        IntStream.rangeClosed(0, LaunchLimits.MAX_PATH_FOLDERS)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(":"));
    List<String> many = new ArrayList<>(Collections.nCopies(LaunchLimits.MAX_WORDS + 1, ""));
    many.set(0, "echo");

    assertThat(TaskRules.problem(echo().command(List.of("echo", longest)).build())).isNull();
    assertThat(TaskRules.problem(echo().command(List.of("echo", longest + "x")).build()))
        .startsWith("command: Linux takes no word");
    assertThat(TaskRules.problem(echo().command(many).build())).startsWith("command:");
    assertThat(TaskRules.problem(echo().env(Map.of("A", "日".repeat(50_000))).build()))
        .startsWith("env: Linux takes no variable");
    assertThat(TaskRules.problem(echo().env(Map.of("PATH", folders)).build()))
        .startsWith("env: PATH");
    assertThat(TaskRules.problem(echo().cwd("/a".repeat(2_048)).build())).startsWith("cwd:");
  }

  @Test
  void devicesGraceAndJobSettingsAreBounded() {
    assertThat(TaskRules.problem(echo().devices(Map.of("gpu", 2)).graceMs(0L).build())).isNull();
    assertThat(TaskRules.problem(echo().devices(Map.of("a=b", 1)).build())).startsWith("devices:");
    assertThat(TaskRules.problem(echo().devices(Map.of("gpu", 0)).build()))
        .startsWith("devices.gpu:");
    assertThat(TaskRules.problem(echo().graceMs(300_001L).build())).startsWith("grace_ms:");
    assertThat(TaskRules.problem(echo().maxRunning(1).build())).startsWith("max_running:");
    assertThat(TaskRules.problem(echo().job("j").maxRunning(0).build())).startsWith("max_running:");
    assertThat(TaskRules.problem(echo().job("j").after(List.of("j")).build())).startsWith("after:");
  }

  @Test
  void aScriptNeedsNoCommand() {
    TaskRequest.Builder script = TaskRequest.builder("a").script("#!/bin/sh\n");

    assertThat(TaskRules.problem(script.build())).isNull();
    assertThat(TaskRules.problem(script.command(List.of("", "b")).build())).isNull();
    assertThat(TaskRules.problem(script.sleepMs(1L).build())).startsWith("command:");
    assertThat(TaskRules.problem(echo().script(" ").build())).startsWith("script:");
  }

  @Test
  void inputAndOutputThatWouldBeChangedOrLostAreRefused() {
    assertThat(TaskRules.problem(echo().stdin("\ud800").build())).startsWith("stdin:");
    assertThat(TaskRules.problem(echo().stdinBase64("*").build())).startsWith("stdin_base64:");
    assertThat(TaskRules.problem(echo().stdin("a").stdinBase64("YQ==").build()))
        .startsWith("stdin:");
    assertThat(TaskRules.problem(echo().stdout("out").build())).startsWith("stdout:");
    assertThat(TaskRules.problem(echo().stdout("out").cwd("/a").build())).isNull();
  }

  @Test
  void everyFieldThatChangesTheWorkChangesTheDigest() {
    assertThat(
            Stream.of(
                    echo(),
                    echo().script("a"),
                    echo().stdout("a"),
                    echo().stderr("a"),
                    echo().stdinBase64("a"),
                    echo().memoryMb(1),
                    echo().suspend(false),
                    echo().devices(Map.of("gpu", 1)),
                    echo().devices(Map.of("gpu", 2)),
                    echo().graceMs(0L),
                    echo().after(List.of("a")),
                    echo().maxRunning(1),
                    echo().near("a"))
                .map(task -> TaskRules.digest(task.build())))
        .doesNotHaveDuplicates();
    assertThat(
            TaskRules.digest(
                echo()
                    .suspend(true)
                    .followed(true)
                    .devices(Map.of())
                    .graceMs(TaskRequest.DEFAULT_GRACE_MS)
                    .after(List.of())
                    .jobSize(2)
                    .build()))
        .isEqualTo(TaskRules.digest(echo().build()));
  }

  private static TaskRequest.Builder echo() {
    return TaskRequest.builder("a").command(List.of("echo"));
  }
}
