package dev.allot.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * Says that a sender has more tasks for a job than one request holds. The job is not whole until
 * the part is closed.
 *
 * @param part a name of the sender's choice
 * @param remaining how many tasks will follow this request, if the sender knows
 * @param last whether this request closes the part, as the pool has answered all its earlier ones
 * @param remainingDigest the sum of {@link #digestOf} over the keys that will follow. The part
 *     closes by itself if other senders bring exactly those.
 */
public record OpenPart(
    String lane,
    String job,
    String part,
    @Nullable Long remaining,
    @Nullable Boolean last,
    @Nullable Long remainingDigest) {

  public OpenPart(
      String lane, String job, String part, @Nullable Long remaining, @Nullable Boolean last) {
    this(lane, job, part, remaining, last, null);
  }

  /** The first 8 bytes of the key's SHA-256. */
  public static long digestOf(String key) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(key.getBytes(UTF_8)))
          .getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }
}
