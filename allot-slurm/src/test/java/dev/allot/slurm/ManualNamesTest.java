package dev.allot.slurm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmSyntax;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class ManualNamesTest {
  @ParameterizedTest
  @CsvFileSource(resources = "manual-names.txt")
  void eachIsInATable(String line) {
    List<String> words = List.of(line.split(" ", -1));
    var caller =
        new SlurmCaller(
            Map.of(),
            Path.of("/"),
            InputStream.nullInputStream(),
            true,
            false,
            System.out,
            System.err,
            Assertions::fail);
    SlurmSyntax syntax = SlurmTool.named(words.getFirst()).orElseThrow().program(caller).syntax();

    assertThat(words.subList(1, words.size())).allMatch(syntax::knows);
  }
}
