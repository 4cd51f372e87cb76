package dev.allot.slurm.submit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.slurm.common.SlurmOptions;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectivesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          -N1 -n 4 -c2 --mem-per-cpu=1gb             | 4 | 8 | 8192 | 0
          --nodes=1-4 --tasks-per-node 3 --mem 1.5G  | 3 | 3 | 1536 | 0
          --mem-per-cpu=9 --mem="1025K" # --mem=1T   | 1 | 1 | 2    | 0
          --gres gpu --cpus-per-t=2                  | 1 | 2 | 0    | 1
          --gres=gpu:2080ti:2 --cpus-per-gpu=3       | 1 | 6 | 0    | 2
          -n2 --gpus-per-task=a100:2 --mem-per-gpu 5 | 2 | 2 | 20   | 4
          -G2 --ntasks-per-gpu=2                     | 4 | 4 | 0    | 2
          -On8 --gres=gpu:0                          | 8 | 1 | 0    | 0
          """)
  void sizes(String line, int tasks, int cpus, int memoryMb, int gpus) {
    JobSize size = sizeOf(line);
    assertThat(List.of(size.tasks(), size.cpus(), size.memoryMb(), size.gpus()))
        .containsExactly(tasks, cpus, memoryMb, gpus);
  }

  @ParameterizedTest
  @CsvSource({
    "-N1 -n 8 --ntasks-per-node 4, above --nodes",
    "-N65, may have 64",
    "-N0, nodes",
    "--mem = 4G, Invalid directive",
    "\u2013mem=4G, Invalid directive",
    "hetjob, Invalid directive",
    "-J \"open, Unmatched quote",
    "--hold=no, doesn't allow",
    "--time, requires an argument"
  })
  void mistakes(String line, String message) {
    assertThatThrownBy(() -> sizeOf(line)).hasMessageContaining(message);
  }

  private static JobSize sizeOf(String line) {
    var script = new BatchScript(("#!/bin/sh\n#SBATCH " + line + "\ntrue\n").getBytes(UTF_8));
    return JobSize.of(
        new SlurmOptions(script.directives(SubmitSyntax.ofSbatch(), _ -> {}), List.of()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          -N3                                 | 1(x3)   | 1 | 0
          -N3 -n7 -c2                         | 3,2(x2) | 6 | 0
          -n8 --ntasks-per-node=4             | 4(x2)   | 4 | 0
          -N4 -n2                             | 1(x2)   | 1 | 0
          -w a,b --ntasks-per-node=2 --gpus=6 | 2(x2)   | 2 | 3
          -N2-8 -n12 --ntasks-per-node=4      | 4(x3)   | 4 | 0
          -N2 -n4 --gpus-per-task=2           | 2(x2)   | 2 | 4
          """)
  void sizesOnEachOfSeveralMachines(String line, String tasksPerNode, int cpus, int gpus) {
    JobSize size = sizeOf(line);
    assertThat(size.tasksPerNode()).isEqualTo(tasksPerNode);
    assertThat(List.of(size.cpus(), size.gpus())).containsExactly(cpus, gpus);
  }
}
