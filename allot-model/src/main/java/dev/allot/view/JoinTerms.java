package dev.allot.view;

import com.google.common.hash.Hashing;
import dev.allot.api.Since;
import dev.allot.api.WorkerBounds;
import java.util.List;
import java.util.stream.Stream;

/**
 * What makes a token a join token. Each has an authority of its own, which signs its workers'
 * certificates. So they outlast any pool key, and all end with the token.
 *
 * @param authority the public key, in Base64
 * @param sealedKey its private key, sealed as a task's secrets are
 * @param revoked the disks of the workers that were revoked one by one. From level 8, a {@link
 *     Credential#place} stands for the disk of one that the view had forgotten.
 */
@Since(7)
public record JoinTerms(
    WorkerBounds bounds, String authority, String sealedKey, List<Long> revoked) {

  /** A {@link Credential#serial}, from the hex SHA-256 of its token. */
  public static long serialOf(String tokenHash) {
    return Hashing.sha256().hashUnencodedChars(tokenHash).asLong();
  }

  public JoinTerms revoking(List<Long> disks) {
    return new JoinTerms(
        bounds,
        authority,
        sealedKey,
        Stream.concat(revoked.stream(), disks.stream()).distinct().toList());
  }
}
