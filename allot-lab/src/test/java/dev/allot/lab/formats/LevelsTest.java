package dev.allot.lab.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.allot.api.Since;
import dev.allot.env.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the code to the description of each level whose data it reads, in `formats`. */
class LevelsTest {
  private static final Path ROOT = Path.of("..");
  private static final String REWRITE = "formats.rewrite";
  private static final String HEADER =
      """
      # What peers send and store at this level. `formats/rewrite` draws this file from the code.
      # Records in CBOR come first, then those in JSON, and last the keys, digests and headers.

      """;

  /** Leaves out the measuring code, and what is laid out only for the kernel. */
  private static final Pattern NO_FORMATS =
      Pattern.compile(
          "-tests\\.jar|/dev/allot/(testkit|workload|sim|bench|lab|exec/(linux|launch))/");

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !NO_FORMATS.matcher(location.asURI().toString()).find())
          .importPackages("dev.allot");

  static IntStream levels() {
    return IntStream.rangeClosed(Release.FIRST_LEVEL, Release.OWN.highestLevel());
  }

  @ParameterizedTest
  @MethodSource("levels")
  void theFormatsAreAsDescribed(int level) throws IOException {
    Path file = ROOT.resolve("formats/level-" + level + ".txt");
    String drawn = HEADER + recordsAt(level) + "\n" + ByteLayouts.of(PRODUCT, level);
    if (Boolean.getBoolean(REWRITE) && !isReleased(level)) {
      Files.writeString(file, drawn);
    }

    assertThat(Files.writeString(Path.of("target").resolve(file.getFileName()), drawn))
        .as(
            isReleased(level)
                ? "Level %d is released, so its description is not rewritten. This change needs a new level; see 'Changing a format' in CONTRIBUTING.md"
                : "A format has changed. Level %d is not released, so run formats/rewrite",
            level)
        .hasSameTextualContentAs(file, UTF_8);
  }

  private static String recordsAt(int level) {
    return FormatDescription.of(EncodedTypes.in(PRODUCT), level)
        + "\n"
        + FormatDescription.ofJson(EncodedTypes.asJsonIn(PRODUCT), level);
  }

  @Test
  void eachCollectionHasABound() throws IOException {
    String table = Files.readString(ROOT.resolve("formats/bounds.txt"));
    Set<String> listed = Set.copyOf(DeclaredBounds.listedIn(table));
    Set<String> found =
        Set.copyOf(DeclaredBounds.collectionsIn(recordsAt(Release.OWN.highestLevel())));
    Set<String> constants =
        PRODUCT.stream()
            .flatMap(type -> type.getFields().stream())
            .map(field -> field.getOwner().getSimpleName() + "." + field.getName())
            .collect(Collectors.toSet());

    assertThat(Sets.difference(found, listed))
        .as("Bound these in the code, and name the bound in formats/bounds.txt")
        .isEmpty();
    assertThat(Sets.difference(listed, found)).as("Take these out of formats/bounds.txt").isEmpty();
    assertThat(Sets.difference(Set.copyOf(DeclaredBounds.constantsIn(table)), constants))
        .as("formats/bounds.txt names constants that are gone")
        .isEmpty();
  }

  @Test
  void aReleaseSpeaksItsOwnLevelAndTheOneBefore() {
    assertThat(Release.OWN.lowestLevel()).isEqualTo(Release.OWN.highestLevel() - 1);
  }

  @Test
  void theChangelogTellsWhichLevelsAreReleased() throws IOException {
    assertThat(changelog()).containsPattern(mentionOf(Release.OWN.highestLevel()));
    for (int level = 2; level < Release.OWN.highestLevel(); level++) {
      assertThat(isReleased(level)).as("level %d", level).isTrue();
    }
  }

  @Test
  void aNewComponentMustBeLastAndNullable() {
    record Sound(int old, @Since(9) @Nullable String added) {}
    record First(@Since(9) @Nullable String added, int old) {}
    record Required(int old, @Since(9) int added) {}

    assertThat(FormatDescription.of(List.of(Sound.class), 8)).endsWith("  old: int\n");
    assertThat(FormatDescription.of(List.of(Sound.class), 9)).endsWith("  added: String or null\n");
    assertThatThrownBy(() -> FormatDescription.of(List.of(First.class), 8))
        .hasMessageContaining("last");
    assertThatThrownBy(() -> FormatDescription.of(List.of(Required.class), 8))
        .hasMessageContaining("@Nullable");
  }

  /** Whether the changelog names it under a version, so that no step of a release can be missed. */
  private static boolean isReleased(int level) throws IOException {
    return mentionOf(level).matcher(changelog().split("\n## \\d", 2)[1]).find();
  }

  private static Pattern mentionOf(int level) {
    return Pattern.compile("(?i)(level|data format) " + level + "\\b");
  }

  private static String changelog() throws IOException {
    return Files.readString(ROOT.resolve("CHANGELOG.md"));
  }
}
