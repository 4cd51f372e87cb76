package dev.allot.peer;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.allot.api.Since;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The protocol gets the world only through its environment, which is what lets a seed repeat. */
class ArchitectureTest {
  private static final JavaClasses PROTOCOL =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("/testkit/"))
          .importPackages("dev.allot");

  @Test
  void theProtocolTouchesNoFileSocketOrThread() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..",
            "java.nio.file..",
            "java.nio.channels..",
            "java.util.concurrent..",
            "javax..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.io\\.(File|RandomAccess|Print).*|java\\.lang\\.(Thread|Process|Runtime$).*")
        .check(PROTOCOL);
  }

  @Test
  void theProtocolReadsNoClockAndDrawsNoRandomnessOfItsOwn() {
    noClasses()
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Math.class, "random")
        .orShould()
        .callConstructor(SplittableRandom.class)
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.time\\.(Clock|Instant)|java\\.util\\.(Random|UUID)|java\\.security\\.SecureRandom")
        .check(PROTOCOL);
  }

  @Test
  void theSchedulerKnowsNoShardLogOrLink() {
    classes()
        .that()
        .resideInAnyPackage("dev.allot.scheduler..", "dev.allot.meter")
        .should()
        .onlyDependOnClassesThat(
            JavaClass.Predicates.resideInAnyPackage(
                    "dev.allot.scheduler..",
                    "dev.allot.(meter|ledger|lane|task|view|env)",
                    "java..",
                    "com.google..",
                    "org.jspecify..")
                .or(JavaClass.Predicates.equivalentTo(Since.class)))
        .check(PROTOCOL);
  }
}
