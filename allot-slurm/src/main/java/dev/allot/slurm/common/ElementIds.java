package dev.allot.slurm.common;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives each element of an array one of its job's spare ids as its SLURM_JOB_ID. Scripts make file
 * names, seeds and ports of that, so it must be unique and small.
 *
 * @param last the highest index
 * @param step divides the distance between any two indexes
 * @param shards the pool's, which is the distance between spare ids
 */
public record ElementIds(long last, long step, long shards) {
  /** For a job with no spare ids. It is larger than any job's id, and suits bash's printf too. */
  static final String LONG_FORMAT = "1%09d%06d";

  private static final Pattern TAG = Pattern.compile("(\\d{1,6}),([1-9]\\d{0,5}),([1-9]\\d{0,5})");

  /** The indexes must be in order. */
  public static ElementIds of(List<Long> indexes, int shards) {
    long last = indexes.getLast();
    BigInteger step = BigInteger.ZERO;
    for (int i = 0; i < indexes.size() && !step.equals(BigInteger.ONE); i++) {
      step = step.gcd(BigInteger.valueOf(last - indexes.get(i)));
    }
    return new ElementIds(last, Math.max(1, step.longValue()), shards);
  }

  static Optional<ElementIds> of(SlurmJob job) {
    return Optional.of(TAG.matcher(job.tag(SlurmTag.IDS, "")))
        .filter(Matcher::matches)
        .map(
            tag ->
                new ElementIds(
                    Long.parseLong(tag.group(1)),
                    Long.parseLong(tag.group(2)),
                    Long.parseLong(tag.group(3))));
  }

  public String tag() {
    return last + "," + step + "," + shards;
  }

  /** How many spare ids the elements from this one on take. */
  public long countFrom(long index) {
    return 1 + (last - index) / step;
  }

  long idOf(long job, long index) {
    return job - shards * countFrom(index);
  }

  long indexOf(long job, long id) {
    return last - step * ((job - id) / shards - 1);
  }

  /** The line of bash that sets {@code allot_element}, for the index in {@code $1}. */
  public static String inShell(Optional<ElementIds> ids) {
    return ids.map(
            each ->
                "allot_element=$((ALLOT_JOB_ID - %s * (1 + (%s - $1) / %s)))\n"
                    .formatted(each.shards, each.last, each.step))
        .orElse("printf -v allot_element " + LONG_FORMAT + " \"$ALLOT_JOB_ID\" \"$1\"\n");
  }
}
