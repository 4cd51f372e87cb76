package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * A token that is good for one lane and the lanes under it.
 *
 * @param lane empty for the whole pool, which only a read-only token or a join token can have
 * @param token the secret, shown only when it is made
 * @param readOnly true if it can neither submit nor cancel
 * @param expiresAtMs when it stops working, by the clock of the peer that is asked
 * @param account the Unix account that its tasks run under, on peers that allow it
 * @param worker set for a join token, which lets workers join and opens no call of the API
 */
public record Token(
    String name,
    String lane,
    @Nullable String token,
    @Nullable Boolean readOnly,
    @Nullable Long expiresAtMs,
    @Nullable String account,
    @Nullable WorkerBounds worker) {
  public Token(
      String name,
      String lane,
      @Nullable String token,
      @Nullable Boolean readOnly,
      @Nullable Long expiresAtMs,
      @Nullable String account) {
    this(name, lane, token, readOnly, expiresAtMs, account, null);
  }

  public Token(
      String name,
      String lane,
      @Nullable String token,
      @Nullable Boolean readOnly,
      @Nullable Long expiresAtMs) {
    this(name, lane, token, readOnly, expiresAtMs, null);
  }

  public Token(String name, String lane, @Nullable String token) {
    this(name, lane, token, null, null);
  }

  public Token withSecret(String secret) {
    return new Token(name, lane, secret, readOnly, expiresAtMs, account, worker);
  }
}
