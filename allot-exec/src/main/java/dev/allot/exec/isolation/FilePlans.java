package dev.allot.exec.isolation;

import dev.allot.exec.mount.FilePlan;
import dev.allot.exec.mount.HiddenPaths;
import dev.allot.exec.mount.HostSurvey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Gives every launch the plan for the host as it is now, and makes one only after a change. */
public final class FilePlans {
  private record Made(FilePlan plan, HostSurvey survey) {}

  private final Isolation isolation;
  private final HiddenPaths hidden;
  private final Map<FilePlan.Viewer, Made> last = new ConcurrentHashMap<>();

  public FilePlans(Isolation isolation, HiddenPaths hidden) {
    this.isolation = isolation;
    this.hidden = hidden;
  }

  public FilePlan current(FilePlan.Viewer viewer) throws IOException {
    if (isolation == Isolation.NONE) {
      return FilePlan.NONE;
    }
    Made made = last.get(viewer);
    if (made == null || !made.survey().holds()) {
      made = make(viewer);
      last.put(viewer, made);
    }
    return made.plan();
  }

  private Made make(FilePlan.Viewer viewer) throws IOException {
    HostSurvey survey = new HostSurvey();
    // In this order, a path that appears meanwhile is in one list or both.
    List<Path> missing = isolation == Isolation.LANDLOCK ? survey.ask(hidden::missing) : List.of();
    return new Made(FilePlan.of(hidden.current(survey), missing, viewer, survey), survey);
  }
}
