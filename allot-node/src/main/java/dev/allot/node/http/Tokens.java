package dev.allot.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import java.security.MessageDigest;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens. Only their hashes are kept, and are compared in constant time. */
public final class Tokens {
  private static final String BEARER = "Bearer ";

  private final String operatorHash;
  private final Supplier<@Nullable String> adminHash;

  /** The admin token's hash is null until this peer has first seen its pool. */
  public Tokens(String operatorToken, Supplier<@Nullable String> adminHash) {
    this.operatorHash = hash(operatorToken);
    this.adminHash = adminHash;
  }

  public static String hash(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }

  /** Throws {@link ApiException} unless the Authorization header gives this access. */
  void require(Access needed, @Nullable String header) {
    if (needed == Access.ANYONE) {
      return;
    }
    if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new ApiException(
          ApiError.Code.UNAUTHORIZED, "no token: send the header `Authorization: Bearer TOKEN`");
    }
    String given = hash(header.substring(BEARER.length()).strip());
    if (same(given, operatorHash)) {
      return;
    }
    if (needed == Access.OPERATOR) {
      throw new ApiException(
          ApiError.Code.UNAUTHORIZED,
          "this call needs the pool key that the peer was started with");
    }
    String admin = adminHash.get();
    if (admin == null) {
      // Not 401: the token may well be right, and another peer may know it.
      throw new ApiException(
          ApiError.Code.UNAVAILABLE,
          "this peer has not joined a pool yet, so it cannot check the token;"
              + " a new pool needs `allot init`");
    }
    if (!same(given, admin)) {
      throw new ApiException(ApiError.Code.UNAUTHORIZED, "the token is not one of this pool's");
    }
  }

  private static boolean same(String hash, String other) {
    return MessageDigest.isEqual(hash.getBytes(UTF_8), other.getBytes(UTF_8));
  }
}
