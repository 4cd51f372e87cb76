package dev.allot.lab;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds the layers of docs/internals/architecture.md. Only this module sees all the code. */
class LayersTest {
  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("dev.allot");

  @Test
  void packagesDependOneWay() {
    slices().matching("dev.allot.(*)..").should().beFreeOfCycles().check(CODE);
  }

  @Test
  void soDoThePackagesWithinEachPart() {
    slices().matching("dev.allot.(**)").should().beFreeOfCycles().check(CODE);
  }

  @ParameterizedTest
  @CsvSource({
    "scheduler|worker, membership|replication|shard|dispatch",
    "membership|replication, scheduler|worker|shard",
    "shard|dispatch|rpc, membership",
    "gateway|rpc, replication",
    "exec, membership|replication|scheduler|worker|shard",
    "client|slurm|workload, env|view|ledger|scheduler|worker|shard|node",
  })
  void aPartKnowsNothingOfThoseBesideIt(String part, String others) {
    noClasses()
        .that()
        .resideInAPackage(packages(part))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(packages(others))
        .check(CODE);
  }

  @Test
  void theProductUsesNoMeasuringCode() {
    String measuring = packages("testkit|workload|sim|bench|lab");
    noClasses()
        .that()
        .resideOutsideOfPackage(measuring)
        .should()
        .dependOnClassesThat()
        .resideInAPackage(measuring)
        .check(CODE);
  }

  @Test
  void noTwoSourceFilesShareAName() throws IOException {
    List<String> names = new ArrayList<>();
    try (DirectoryStream<Path> modules =
        Files.newDirectoryStream(Path.of(".."), each -> Files.exists(each.resolve("pom.xml")))) {
      for (Path module : modules) {
        try (Stream<Path> files = Files.walk(module.resolve("src"))) {
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> name.endsWith(".java") && !name.equals("package-info.java"))
              .forEach(names::add);
        }
      }
    }
    assertThat(names).contains("Proposer.java").doesNotHaveDuplicates();
  }

  private static String packages(String names) {
    return "dev.allot.(" + names + ")..";
  }
}
