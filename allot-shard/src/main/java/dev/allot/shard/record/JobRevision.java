package dev.allot.shard.record;

import com.google.common.base.Splitter;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.allot.api.ApiException;
import dev.allot.api.Since;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * What a caller has seen of a job and its reruns. A change names it, so that a copy which comes
 * late cannot undo what was done since.
 *
 * @param controls a digest of their controls' versions, which every change raises
 * @param contents a digest of what was sent of the job itself
 * @param rerunContents the same of its reruns
 * @param lastId that of the last of them, or 0 if there is no such job
 * @param ageMs their home's age when they were read
 * @param dateMs the pool's date then, as a shard does not age in an outage
 */
@Since(6)
public record JobRevision(
    long controls, long contents, long rerunContents, long lastId, long ageMs, long dateMs) {
  /** A job that is being sent moves on between any read and the change that follows it. */
  public static final long SENDING_SLACK_MS = 2_000;

  /** Two peers' dates differ by no more. */
  static final long DATE_SLACK_MS = 4_000;

  /** {@code line} is the job, its rerun, that one's rerun and so on. It may be empty. */
  public static JobRevision of(List<JobRecord> line) {
    return new JobRevision(
        digest(
            line.stream()
                .filter(job -> job.control.version() > 0)
                .flatMapToLong(job -> LongStream.of(job.id, job.control.version()))),
        digest(line.stream().limit(1).mapToLong(JobRecord::contents)),
        digest(line.stream().skip(1).mapToLong(JobRecord::contents)),
        line.isEmpty() ? 0 : line.getLast().id,
        line.stream().mapToLong(job -> Math.max(job.sentAtAgeMs, job.readAtAgeMs)).max().orElse(0),
        0);
  }

  public JobRevision at(long date) {
    return new JobRevision(controls, contents, rerunContents, lastId, ageMs, date);
  }

  private static long digest(LongStream numbers) {
    Hasher digest = Hashing.murmur3_128().newHasher();
    numbers.forEachOrdered(digest::putLong);
    return digest.hash().asLong();
  }

  /** Whether nobody has changed or rerun the job, and senders have had no more than a moment. */
  public boolean standsSince(JobRevision seen) {
    return controls == seen.controls
        && lastId == seen.lastId
        && (gainedNothingSince(seen) || isSoonAfter(seen));
  }

  private boolean isSoonAfter(JobRevision seen) {
    return ageMs - seen.ageMs < SENDING_SLACK_MS
        && dateMs - seen.dateMs < SENDING_SLACK_MS + DATE_SLACK_MS;
  }

  public boolean gainedNothingSince(JobRevision seen) {
    return contents == seen.contents && rerunContents == seen.rerunContents;
  }

  /** Whether nothing has happened to it but reruns. */
  public boolean wasOnlyRerunSince(JobRevision seen) {
    return controls == seen.controls && contents == seen.contents;
  }

  /**
   * Whether another job, whose revision the caller has not seen, was surely cancelled after this
   * read. A cancel whose date is still to come had a wrong clock, and says nothing.
   */
  public boolean precedesCancelOf(JobRecord other, long nowDateMs) {
    Long atMs = other.control.cancelledAtMs();
    return atMs != null && atMs - dateMs > DATE_SLACK_MS && atMs - nowDateMs <= DATE_SLACK_MS;
  }

  /** A close by hand makes the job whole, so it must have seen all that was declared. */
  public boolean allowsClose(boolean abandon, JobRevision seen) {
    return abandon ? standsSince(seen) : wasOnlyRerunSince(seen);
  }

  /** As a client sees it. */
  public String text() {
    return LongStream.of(controls, contents, rerunContents, lastId, ageMs, dateMs)
        .mapToObj(Long::toHexString)
        .collect(Collectors.joining("-"));
  }

  /** Throws an {@link ApiException} if it is no revision's {@link #text}. */
  public static JobRevision parse(String text) {
    if (!text.matches("\\p{XDigit}{1,16}(-\\p{XDigit}{1,16}){5}")) {
      throw ApiException.invalid("revision: must be as GET /v1/jobs/revision gives it");
    }
    long[] parts =
        Splitter.on('-').splitToStream(text).mapToLong(HexFormat::fromHexDigitsToLong).toArray();
    return new JobRevision(parts[0], parts[1], parts[2], parts[3], parts[4], parts[5]);
  }
}
