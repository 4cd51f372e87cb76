package dev.allot.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiException;
import dev.allot.api.FirstSender;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Sealer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SecretsTest {
  private static final Map<String, String> ENV =
      Map.of("DB_PASSWORD", "hunter2", "DB", "pg://me:hunter3@db/x", "SEED", "7", "PWD", "/a");

  private final Secrets secrets = new Secrets(() -> List.of("old"), Sealer.NONE);
  private final TaskRequest shown = shown("1-0-0");

  @Test
  void secretsAreHiddenAndTheRestIsNot() {
    assertThat(shown.env().toString()).doesNotContain("hunter");
    assertThat(shown.env()).containsEntry("SEED", "7").containsEntry("PWD", "/a");
    assertThat(shown).isEqualTo(shown("1-0-0"));
  }

  @Test
  @ExpectedToFail("N32: a secret is known only by its name, or as the password in a URL")
  void soIsOneWithAnInnocentName() {
    TaskRequest.Builder task = TaskRequest.builder("a").env(Map.of("WORD", "hunter2"));

    assertThat(shown("1-0-0", task).env().toString()).doesNotContain("hunter");
  }

  @Test
  void theSameWorkGetsThemBackAlsoWithOtherLimitsAndANewPoolKey() {
    TaskRequest again = shown.toBuilder().key("again").job("rerun").memoryMb(9).build();

    assertThat(new Secrets(() -> List.of("new", "old"), Sealer.NONE).open(again, 0).env())
        .isEqualTo(ENV);
  }

  @Test
  void otherWorkDoesNot() {
    List<TaskRequest.Builder> changed =
        List.of(
            shown.toBuilder().command(List.of("env")),
            shown.toBuilder().lane("b"),
            shown.toBuilder().image("mine.example/bash"),
            shown.toBuilder().send(List.of("0".repeat(64))),
            shown.toBuilder().stdin("env"),
            with("BASH_ENV", "/tmp/mine"),
            with("DB", "pg://mine"),
            with("DB", shown("2-0-0").env().get("DB")),
            with("DB", "allot-sealed:1-0-0:AA"));
    for (TaskRequest.Builder task : changed) {
      assertThatThrownBy(() -> secrets.open(task.build(), 3))
          .hasMessageStartingWith("tasks[3].env: a sealed value");
    }
  }

  @Test
  void theyOpenOnlyForTheSenderThatTheRequestShows() {
    FirstSender ann = new FirstSender("ann", "ann", null);
    TaskRequest anns = shown("1-0-0", TaskRequest.builder("a").firstSender(ann).env(ENV));

    assertThat(secrets.open(anns, 0).env()).isEqualTo(ENV);
    for (FirstSender other : Arrays.asList(null, new FirstSender("ann", "bob", null))) {
      assertThatThrownBy(() -> secrets.open(anns.toBuilder().firstSender(other).build(), 0))
          .hasMessageStartingWith("tasks[0].env: a sealed value");
    }
    assertThatThrownBy(() -> secrets.open(shown.toBuilder().firstSender(null).build(), 0))
        .hasMessageStartingWith("tasks[0].env: a sealed value");
  }

  @Test
  void aValueThatARetiredKeySealedGetsThatCause() {
    assertThatThrownBy(() -> new Secrets(() -> List.of("newer"), Sealer.NONE).open(shown, 0))
        .hasMessageContaining("the pool key that sealed it has been retired");
  }

  @ParameterizedTest
  @CsvSource({
    "DB_PWORD, hunter",
    "PWD_DB, hunter",
    "PWD2, hunter",
    "MAKEFLAGS, k -- MODE=x API_TOKEN=hunter",
    "SBATCH_EXPORT, 'ALL,API_TOKEN=hunter'",
    "SLURM_EXPORT_ENV, 'MODE=x,SECRET_FOR_DB=hunter'",
    "ADMINPWHASH, hunter",
    "MAIL, smtp://ann@example.invalid:hunter@mail.invalid",
    "SIGNER, -----BEGIN PGP PRIVATE KEY BLOCK----- hunter"
  })
  void allThatTheManualNamesIsSealed(String name, String value) {
    TaskRequest request = shown("1-0-0", TaskRequest.builder("a").env(Map.of(name, value)));

    assertThat(request.env().get(name)).doesNotContain("hunter");
  }

  @Test
  void halfACharacterIsTheSendersMistake() {
    for (TaskRequest.Builder task :
        List.of(with("DB", "allot-sealed:\ud800:AAAA"), shown.toBuilder().stdin("\ud800"))) {
      assertThatThrownBy(() -> secrets.open(task.build(), 0)).isInstanceOf(ApiException.class);
    }
  }

  private TaskRequest.Builder with(String name, String value) {
    Map<String, String> env = new HashMap<>(shown.env());
    env.put(name, value);
    return shown.toBuilder().env(env);
  }

  private TaskRequest shown(String id) {
    return shown(id, TaskRequest.builder("a").env(ENV));
  }

  private TaskRequest shown(String id, TaskRequest.Builder task) {
    TaskRequest sent = task.command(List.of("bash")).build();
    var failed = new Task(id, "k", "a", Task.State.FAILED, 0, 1, null, null);
    return secrets.seal(failed.withRequest(sent)).request();
  }
}
