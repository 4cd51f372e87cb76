package dev.allot.exec.mount;

import dev.allot.exec.linux.FileStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that was asked of the host to make a {@link FilePlan}, with the answers. While every question
 * still gets its answer, the same plan would be made again. So this needs no clock and no watch,
 * which would miss what another machine does to a network file system.
 *
 * <p>One thread makes a survey. Any may then ask whether it holds.
 */
public final class HostSurvey {
  public interface Question<T extends @Nullable Object> {
    T ask() throws IOException;
  }

  /** What a plan may know of a name. A busy folder's times change, and must not bear on it. */
  record Entry(boolean folder, boolean link, int uid, int mode, long inode, long bornNanos) {}

  private record Finding(Question<?> question, @Nullable Object answer) {}

  private final List<Finding> findings = new ArrayList<>();
  private final Map<Path, @Nullable Entry> entries = new HashMap<>();

  public <T extends @Nullable Object> T ask(Question<T> question) throws IOException {
    try {
      T answer = question.ask();
      findings.add(new Finding(question, answer));
      return answer;
    } catch (IOException e) {
      // No answer equals this, so the survey never holds.
      findings.add(new Finding(question, e));
      throw e;
    }
  }

  /** Does not follow a link. Null if there is no such name, or the peer may not reach it. */
  @Nullable Entry entryOf(Path path) throws IOException {
    if (!entries.containsKey(path)) {
      entries.put(path, this.<@Nullable Entry>ask(() -> lookUp(path)));
    }
    return entries.get(path);
  }

  private static @Nullable Entry lookUp(Path path) throws IOException {
    return entryOf(FileStatus.ofName(path));
  }

  /** As {@link #entryOf(Path)}, but follows a link. */
  @Nullable Entry targetOf(Path path) throws IOException {
    Entry entry = entryOf(path);
    return entry != null && entry.link()
        ? this.<@Nullable Entry>ask(() -> entryOf(FileStatus.of(path)))
        : entry;
  }

  private static @Nullable Entry entryOf(@Nullable FileStatus file) {
    return file == null
        ? null
        : new Entry(
            file.isFolder(),
            file.isLink(),
            file.uid(),
            file.mode(),
            file.inode(),
            file.bornNanos());
  }

  public boolean holds() {
    try {
      for (Finding finding : findings) {
        if (!Objects.equals(finding.answer(), finding.question().ask())) {
          return false;
        }
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
