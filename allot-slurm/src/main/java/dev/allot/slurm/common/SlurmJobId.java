package dev.allot.slurm.common;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ArrayIndexes;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A job, or some elements of an array.
 *
 * @param indexes empty for the whole job
 */
public record SlurmJobId(long job, Set<Long> indexes) {
  private static final Pattern ELEMENT = Pattern.compile("1(\\d{9,16})(\\d{6})");
  private static final Pattern PLAIN = Pattern.compile("(\\d{1,15})(?:_(.+))?");

  /**
   * Reads {@code 12}, {@code 12_3}, {@code 12_[3-5]} or an element's long number. {@link
   * SlurmJobs#resolve} tells the short ones.
   */
  public static SlurmJobId parse(String typed) {
    // A listing shows an array's limit among its indexes.
    String text = typed.replaceFirst("\\.batch$|%\\d+(?=]$)", "");
    Matcher element = ELEMENT.matcher(text);
    Matcher parts = element.matches() ? element : PLAIN.matcher(text);
    if (parts.matches()) {
      List<Long> indexes = ArrayIndexes.parse(requireNonNullElse(parts.group(2), ""));
      if (parts.group(2) == null || !indexes.isEmpty()) {
        return new SlurmJobId(Long.parseLong(parts.group(1)), Set.copyOf(indexes));
      }
    }
    throw new SlurmError("Invalid job id " + typed);
  }

  /** Each text may be a list. */
  public static List<SlurmJobId> parseAll(List<String> texts) {
    return entries(texts.stream()).map(SlurmJobId::parse).toList();
  }

  private static Stream<String> entries(Stream<String> texts) {
    return texts
        .flatMap(text -> Stream.of(text.split("\\s+|,(?![\\d,:%-]*+])", -1)))
        .filter(text -> !text.isEmpty());
  }

  public static List<SlurmJobId> in(SlurmOptions options) {
    return typedIn(options).stream().map(SlurmJobId::parse).toList();
  }

  /** The entries of its {@code --jobs}. */
  public static List<String> typedIn(SlurmOptions options) {
    return entries(
            options.settings().stream()
                .filter(each -> each.name().equals("jobs"))
                .map(SlurmOptions.Setting::value))
        .toList();
  }

  @Override
  public String toString() {
    String list = ArrayIndexes.format(indexes.stream().sorted().toList());
    return job + (indexes.isEmpty() ? "" : indexes.size() == 1 ? "_" + list : "_[" + list + "]");
  }
}
