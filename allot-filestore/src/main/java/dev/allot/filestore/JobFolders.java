package dev.allot.filestore;

import dev.allot.api.ApiException;
import dev.allot.api.JobInput;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Names the folders in which a task finds other jobs' files. */
public final class JobFolders {
  private JobFolders() {}

  static String of(JobInput input) {
    return input.job().replaceAll("/|^\\.", "_");
  }

  /** Throws {@link ApiException} if two of these jobs would have one folder. */
  public static void requireApart(List<JobInput> inputs) {
    Map<String, String> jobs = new HashMap<>();
    for (JobInput input : inputs) {
      String other = jobs.put(of(input), input.job());
      if (other != null && !other.equals(input.job())) {
        throw ApiException.invalid(
            "input_from: the jobs %s and %s would share the folder %s; give one another name"
                .formatted(other, input.job(), of(input)));
      }
    }
  }
}
