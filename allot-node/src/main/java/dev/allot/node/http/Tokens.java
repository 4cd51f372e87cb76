package dev.allot.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.api.Sender;
import dev.allot.env.Sealer;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.TeamApi;
import dev.allot.gateway.lane.Precondition;
import dev.allot.task.AttemptToken;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens. Only their hashes are kept, and are compared in constant time. */
public final class Tokens {
  private static final String BEARER = "Bearer ";
  private static final int SECRET_BYTES = 24;

  private static final ApiError NEEDS_KEY =
      new ApiError(
          ApiError.Code.UNAUTHORIZED,
          "this call needs the pool key that is in the peer's --key file");

  private static final ApiError CUT_OFF =
      new ApiError(
          ApiError.Code.UNAVAILABLE,
          "this peer is cut off from most of the pool, so it cannot tell whether the token still holds; try another peer, or see `allot status`. An operator can give the pool key with --key");

  private final PoolCalls pool;
  private final BooleanSupplier cutOff;
  private final Supplier<List<String>> operatorTokens;
  private final Supplier<@Nullable String> adminHash;
  private final Predicate<String> isTeamHash;
  private AttemptTokens attempts = new AttemptTokens(Sealer.NONE, () -> null);

  /**
   * @param adminHash null until this peer has first seen its pool
   * @param isTeamHash may be a turn of the loop out of date, either way
   * @param cutOff is asked on the loop
   */
  public Tokens(
      PoolCalls pool,
      Supplier<List<String>> operatorTokens,
      Supplier<@Nullable String> adminHash,
      Predicate<String> isTeamHash,
      BooleanSupplier cutOff) {
    this.cutOff = cutOff;
    this.isTeamHash = isTeamHash;
    this.pool = pool;
    this.operatorTokens = operatorTokens;
    this.adminHash = adminHash;
  }

  /** Call it before the server starts. */
  public void admitAttempts(AttemptTokens ofPool) {
    attempts = ofPool;
  }

  public static String newToken() {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return "allot_" + HexFormat.of().formatHex(secret);
  }

  public static String hash(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }

  /**
   * The pool as the Authorization header may use it. This first look only spares reading a
   * stranger's body, and needs the loop only for an unknown token. Fails with {@link ApiException}.
   */
  CompletableFuture<PoolCalls> admit(Route route, @Nullable String header) {
    Access needed = route.access();
    if (needed == Access.ANYONE) {
      return CompletableFuture.completedFuture(pool);
    }
    if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      return refuse(
          ApiError.Code.UNAUTHORIZED, "no token: send the header `Authorization: Bearer TOKEN`");
    }
    String bearer = header.substring(BEARER.length()).strip();
    AttemptToken attempt = attempts.of(bearer);
    if (attempt != null && needed != Access.TEAM) {
      return refuse(
          ApiError.Code.FORBIDDEN,
          "this call needs the admin token, and a job has only the token of its attempt");
    }
    String given = attempt == null ? hash(bearer) : attempt.senderHash();
    PoolCalls calls =
        pool.judgedBy(
                (api, allowed) ->
                    judge(
                        route,
                        given,
                        api,
                        attempt == null
                            ? allowed
                            : Reply.of(
                                senders -> attempts.admit(attempt, api, senders, allowed),
                                allowed::fail)))
            .withBearer(new Bearer(bearer, given));
    if (isOperator(given)) {
      return CompletableFuture.completedFuture(calls);
    }
    if (needed == Access.OPERATOR) {
      return CompletableFuture.failedFuture(new ApiException(NEEDS_KEY));
    }
    String admin = adminHash.get();
    if (admin == null) {
      // Not 401: the token may well be right, and another peer may know it.
      return refuse(
          ApiError.Code.UNAVAILABLE,
          "this peer has not joined a pool yet, so it cannot check the token;"
              + " a new pool needs `allot init`");
    }
    if (same(given, admin) || (needed == Access.TEAM && isTeamHash.test(given))) {
      return CompletableFuture.completedFuture(calls);
    }
    return calls.change((_, reply) -> reply.ok(calls));
  }

  private void judge(Route route, String given, PoolApi api, Reply<PoolApi> reply) {
    Access needed = route.access();
    String admin = adminHash.get();
    boolean isAdmin = admin != null && same(given, admin);
    boolean servedCutOff =
        route.accessIfCutOff() == needed || (route.accessIfCutOff() == Access.ADMIN && isAdmin);
    if (isOperator(given)) {
      reply.ok(api.onlyIf(new Precondition.Named(_ -> requireOperator(given), Sender.OPERATOR)));
    } else if (needed == Access.OPERATOR) {
      reply.fail(NEEDS_KEY);
    } else if (!servedCutOff && cutOff.getAsBoolean()) {
      reply.fail(CUT_OFF);
    } else if (isAdmin) {
      reply.ok(api.onlyIf(Precondition.adminIs(given)));
    } else {
      // It may also be a new admin token, of which this peer has yet to hear.
      api.forTeam(
          given,
          Reply.of(
              allowed -> {
                if (needed == Access.ADMIN && allowed instanceof TeamApi) {
                  reply.fail(
                      new ApiError(ApiError.Code.FORBIDDEN, "this call needs the admin token"));
                } else if (!servedCutOff && allowed instanceof TeamApi team && team.suspended()) {
                  reply.fail(TeamApi.SUSPENDED);
                } else {
                  reply.ok(allowed);
                }
              },
              reply::fail));
    }
  }

  private void requireOperator(String given) {
    if (!isOperator(given)) {
      throw new ApiException(NEEDS_KEY);
    }
  }

  private boolean isOperator(String given) {
    return operatorTokens.get().stream().anyMatch(token -> same(given, hash(token)));
  }

  private static CompletableFuture<PoolCalls> refuse(ApiError.Code code, String message) {
    return CompletableFuture.failedFuture(new ApiException(code, message));
  }

  private static boolean same(String hash, String other) {
    return MessageDigest.isEqual(hash.getBytes(UTF_8), other.getBytes(UTF_8));
  }
}
