package dev.allot.task;

import dev.allot.api.Task;
import java.util.Collection;
import java.util.EnumSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names and keys that the pool gives to a rerun and its tasks. */
public final class Reruns {
  private static final Pattern NAME = Pattern.compile("(?s)(.*)\\.rerun-(\\d{1,9})");

  private Reruns() {}

  /** The same job always gives the same name, so that a rerun too is safe to repeat. */
  public static String nameAfter(String job) {
    Matcher earlier = NAME.matcher(job);
    return earlier.matches()
        ? earlier.group(1) + ".rerun-" + (Integer.parseInt(earlier.group(2)) + 1)
        : job + ".rerun-1";
  }

  /** The job that this one and all its reruns go back to. */
  public static String firstOf(String job) {
    Matcher rerun = NAME.matcher(job);
    return rerun.matches() ? rerun.group(1) : job;
  }

  /** How the parts begin that the pool closes once it has repeated the tasks in these states. */
  public static String stemOf(Collection<Task.State> states) {
    return "rerun " + EnumSet.copyOf(states) + "/";
  }

  public static String nameTaken(String rerun, String job) {
    return "as: the job '%s' has other tasks, perhaps of an earlier '%s'; give another name"
        .formatted(rerun, job);
  }

  public static String keyOf(String rerun, String taskId) {
    return rerun + ":" + taskId;
  }

  /** The id of the task that a job's task with this key repeats, or null if it repeats none. */
  public static @Nullable String repeatedBy(@Nullable String job, @Nullable String key) {
    if (job == null || key == null || !key.startsWith(job + ":")) {
      return null;
    }
    String id = key.substring(job.length() + 1);
    return id.contains("-") && TaskId.parse(id) != null ? id : null;
  }
}
