package dev.allot.view;

import dev.allot.env.Credential;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The join tokens of one configuration, by their serials. It is immutable. */
public final class JoinTokens {
  public static final JoinTokens NONE = new JoinTokens(List.of());

  private final List<PoolConfig.TeamToken> all;
  private final Map<Long, PoolConfig.TeamToken> bySerial = new HashMap<>();
  private final Set<Long> revoked = new HashSet<>();

  private JoinTokens(List<PoolConfig.TeamToken> all) {
    this.all = all;
    for (PoolConfig.TeamToken token : all) {
      if (token.join() != null) {
        bySerial.put(JoinTerms.serialOf(token.hash()), token);
        revoked.addAll(token.join().revoked());
      }
    }
  }

  /** It is this very object while the tokens stay the same, so it is cheap to call often. */
  @SuppressWarnings("ReferenceEquality")
  public JoinTokens following(PoolConfig poolConfig) {
    return poolConfig.tokens() == all ? this : new JoinTokens(poolConfig.tokens());
  }

  public PoolConfig.@Nullable TeamToken withSerial(long serial) {
    return bySerial.get(serial);
  }

  /** Null if the worker or its token has been revoked. A token's expiry ends no credential. */
  public @Nullable JoinTerms termsOf(Credential credential) {
    PoolConfig.TeamToken token = bySerial.get(credential.serial());
    return token == null
            || revoked.contains(credential.disk())
            || revoked.contains(credential.place())
        ? null
        : token.join();
  }
}
