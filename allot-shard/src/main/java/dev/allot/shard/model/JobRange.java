package dev.allot.shard.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The names of jobs from one on, and before another unless that is null. */
public record JobRange(String from, @Nullable String until) {
  public static final JobRange ALL = new JobRange("", null);

  /** That of their rows. */
  public static final Comparator<String> ORDER =
      Comparator.comparing(name -> name.getBytes(UTF_8), Arrays::compareUnsigned);

  public boolean contains(String name) {
    return ORDER.compare(from, name) <= 0 && (until == null || ORDER.compare(name, until) < 0);
  }

  /** Null leaves it as it is. */
  public JobRange before(@Nullable String name) {
    return name != null && contains(name) ? new JobRange(from, name) : this;
  }
}
