package dev.allot.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.TaskRequest;
import dev.allot.cli.input.VariableOption;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Input that was written for another tool is honoured or named. */
class OtherToolsTest {
  private static final TaskRequest NO_WORK = TaskRequest.builder("batch").build();

  private final List<String> warnings = new ArrayList<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sed -n "${SLURM_ARRAY_TASK_ID}p" steps | SLURM_ARRAY_TASK_ID
          cd $SLURM_SUBMIT_DIR && run            | SLURM_SUBMIT_DIR
          cd "$PBS_O_WORKDIR" && run             | PBS_O_WORKDIR
          SGE_TASK_ID=$SGE_TASK_ID run           | SGE_TASK_ID
          """)
  void aShellThatWouldPickItsWorkByAnEmptyVariableIsRefusedFromEverySource(String code, String name)
      throws IOException {
    TaskRequest script = NO_WORK.toBuilder().script(code).build();
    TaskRequest command = TaskRequest.command("batch", null, List.of("sh", "-c", code));

    assertThatThrownBy(() -> check(script)).hasMessageStartingWith(name);
    assertThatThrownBy(() -> check(command)).hasMessageStartingWith(name);
    assertThatThrownBy(() -> list("a\n" + code)).hasMessageStartingWith("input, line 2: " + name);
    try (LineFile file = file("{\"script\": \"" + code.replace("\"", "") + "\"}")) {
      JobSource json = LineSources.jsonLines(file, NO_WORK, Placeholder.DEFAULT, warnings::add);
      assertThatThrownBy(() -> json.forEach(_ -> {})).hasMessageContaining(name);
    }

    check(script.toBuilder().env(Map.of(name, "")).build());
    check(script.toBuilder().script(name + "=$ALLOT_ITEM\n" + code).build());
    check(script.toBuilder().script("# Once: " + code).build());
    assertThat(warnings).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "echo \"SGE_TASK_ID=\" $SGE_TASK_ID\nsed -n ${SGE_TASK_ID}p steps",
        "echo task: SGE_TASK_ID=[$SGE_TASK_ID]\nsed -n ${SGE_TASK_ID}p steps",
        "echo ${SGE_TASK_ID:-none}\nsed -n ${SGE_TASK_ID}p steps",
        "run ${files[SGE_TASK_ID]}",
        "run $(( SGE_TASK_ID - 1 ))",
        "SGE_TASK_ID=$(( SGE_TASK_ID + 1000 ))\nrun $SGE_TASK_ID",
        "if [ $SGE_TASK_ID -eq 1 ]; then run; fi",
        "echo \"item # $SGE_TASK_ID\" >out"
      })
  void alsoIfItIsPrintedFirstOrReadInASum(String code) {
    assertThatThrownBy(() -> check(NO_WORK.toBuilder().script(code).build()))
        .hasMessageStartingWith("SGE_TASK_ID");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "run ${ALLOT_ITEM:-$SGE_TASK_ID}",
        "if [ \"$SGE_TASK_ID\" != \"\" ]; then run $SGE_TASK_ID; fi",
        "if [[ -n \"${SGE_TASK_ID:-}\" ]]; then run $SGE_TASK_ID; fi",
        "if [ -n \"$SLURM_JOB_ID\" ]; then cd $SLURM_SUBMIT_DIR; fi",
        "if [ \"$PBS_ENVIRONMENT\" = PBS_BATCH ]; then cd $PBS_O_WORKDIR; fi",
        "run 1  # was $SGE_TASK_ID",
        "SGE_TASK_ID=${SGE_TASK_ID:-1}\nrun $SGE_TASK_ID",
        ": ${SGE_TASK_ID:=1}\nrun $SGE_TASK_ID",
        "run ${SGE_TASK_ID:+--part $SGE_TASK_ID}",
        "  export A=1 SGE_TASK_ID=$1\nrun $SGE_TASK_ID",
        "for SGE_TASK_ID in 1 2; do run $SGE_TASK_ID; done",
        "print((os.getenv('SGE_TASK_ID'), 1))"
      })
  void aScriptThatIsWrittenToRunElsewhereTooIsTaken(String code) {
    assertThatCode(() -> check(NO_WORK.toBuilder().script(code).build()))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          run ${SLURM_ARRAY_TASK_ID:-1}                        | SLURM_ARRAY_TASK_ID
          [ -n "$PBS_O_WORKDIR" ] && cd $PBS_O_WORKDIR         | PBS_O_WORKDIR
          n = os.environ.get("SLURM_ARRAY_TASK_ID")            | ALLOT_ITEM
          make -j $NSLOTS                                      | ALLOT_SLOTS
          echo $SLURM_NODELIST                                 | SLURM_NODELIST
          '#SBATCH --array=0-9'                                | #SBATCH
          '#PBS -l walltime=1:00'                              | #PBS
          '#$ -cwd'                                            | #$
          '#BSUB -n 4'                                         | #BSUB
          """)
  void otherVariablesAndDirectivesAreNamed(String line, String named) {
    check(NO_WORK.toBuilder().script(line + "\nrun\n").build());

    assertThat(warnings).singleElement().asString().contains(named);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a &\nwait\nmerge",
        "a &\nwait  # for all\nmerge",
        "a &\necho waiting; wait $pid\nmerge",
        "a &\nb &\nwait && merge",
        "a &\nb &\nwait; merge &",
        "a\nb\n#DISBATCH BARRIER\nmerge",
        "a\nb\nf() {\n  c\n}\nf"
      })
  void aLineThatWouldOrderOrChangeNothingIsRefused(String text) {
    assertThatThrownBy(() -> list(text)).hasMessageStartingWith("input, line 3: ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a &\nb &\nwait\n", "a &\nwait; echo done\nexit 0\n", "a || exit 1\nb"})
  void aLastWaitOrExitDoesNoHarm(String text) throws IOException {
    list(text);

    assertThat(warnings).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\nexit 0\nb", "#SBATCH -t 5\na", "#SWARM --module gcc\na", "a\u00a0b"})
  void otherLinesWithNoEffectAreNamed(String text) throws IOException {
    list(text);

    assertThat(warnings).isNotEmpty();
  }

  @Test
  void aListOfVariablesIsNotTakenForOneInSilence() {
    for (String option : List.of("ALL,RATE=3", "A,B", "A = 1", "ALL")) {
      assertThatThrownBy(() -> variable(option)).hasMessageStartingWith("--env ");
    }
    for (String option : List.of("GPUS=0,1", "OPTS=a=b,server=y", "COLUMNS=A,B", "MINE")) {
      assertThat(variable(option).getKey()).isEqualTo(option.split("=", 2)[0]);
    }
    assertThat(warnings).isEmpty();

    assertThat(variable("RATE=3,SEED=7")).isEqualTo(Map.entry("RATE", "3,SEED=7"));
    assertThat(variable("rate=3,MINE").getValue()).isEqualTo("3,MINE");
    assertThat(warnings).hasSize(2);
  }

  private Map.Entry<String, String> variable(String option) {
    return VariableOption.parse(option, Map.of("MINE", "1,X=2"), warnings::add);
  }

  private void check(TaskRequest task) {
    OtherSchedulers.check(task, warnings::add);
  }

  /** Reads it twice, as a sender does. */
  private void list(String text) throws IOException {
    try (LineFile file = file(text)) {
      JobSource source = LineSources.eachLine(file, NO_WORK, Placeholder.DEFAULT, warnings::add);
      source.forEach(_ -> {});
      source.forEach(_ -> {});
    }
  }

  private static LineFile file(String text) throws IOException {
    return new LineFile("input", new ByteArrayInputStream(text.getBytes(UTF_8)));
  }
}
