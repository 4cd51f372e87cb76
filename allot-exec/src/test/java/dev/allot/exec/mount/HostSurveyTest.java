package dev.allot.exec.mount;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.exec.host.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A plan that is kept must be the very one that would be made anew. */
class HostSurveyTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "a/a", "a/b", "b/a", "a/a/a");
  private static final List<String> MODES = List.of("rwx------", "rwxr-xr-x", "rwxrwxrwx");

  @TempDir Path folder;

  @Test
  @Tag("sweep")
  void noChangeOfTheFilesLeavesAnOldPlanInUse() throws IOException {
    var random = new Random(1);
    List<Path> hidden = Stream.of("a/a/a", "a/b", "b/a", "c").map(folder::resolve).toList();
    var survey = new HostSurvey();
    List<?> kept = plan(hidden, survey);
    Set<List<?>> seen = new HashSet<>();
    int timesKept = 0;
    for (int step = 0; step < 10_000; step++) {
      change(random);
      if (survey.holds()) {
        timesKept++;
      } else {
        survey = new HostSurvey();
        kept = plan(hidden, survey);
      }
      assertThat(kept).as("step %d", step).isEqualTo(plan(hidden, new HostSurvey()));
      seen.add(kept);
    }
    assertThat(seen).hasSizeGreaterThan(100);
    assertThat(timesKept).isGreaterThan(1_000);
  }

  /** Without the count of the host's mounts, which other programs change. */
  private static List<?> plan(List<Path> hidden, HostSurvey survey) throws IOException {
    FilePlan plan =
        FilePlan.of(ResolvedPath.ofAll(hidden, survey), List.of(), FilePlan.Viewer.USUAL, survey);
    return List.of(plan.covers(), plan.shielded());
  }

  private void change(Random random) {
    Path path = folder.resolve(NAMES.get(random.nextInt(NAMES.size())));
    Path other = folder.resolve(NAMES.get(random.nextInt(NAMES.size())));
    String mode = MODES.get(random.nextInt(MODES.size()));
    try {
      switch (random.nextInt(8)) {
        case 0 -> Folders.wipe(path);
        case 1 -> Files.createFile(path);
        case 2 -> {
          Files.deleteIfExists(path);
          Files.createSymbolicLink(path, other);
        }
        case 3 -> Files.move(other, path, StandardCopyOption.ATOMIC_MOVE);
        case 4 -> Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
        case 5 ->
            Files.setAttribute(path, "unix:uid", random.nextInt(3), LinkOption.NOFOLLOW_LINKS);
        default -> Files.createDirectories(path);
      }
    } catch (IOException _) {
      // Many of these changes do not fit the files as they are.
    }
  }
}
