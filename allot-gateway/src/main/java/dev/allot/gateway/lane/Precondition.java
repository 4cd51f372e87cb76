package dev.allot.gateway.lane;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.view.PoolConfig;
import org.jspecify.annotations.Nullable;

/**
 * What must hold when a call acts: for a revision, of the very configuration to which it applies.
 */
public interface Precondition {
  Precondition NONE = _ -> {};

  /** Throws {@link ApiException} if the change may not be made. */
  void check(PoolConfig poolConfig);

  /** Whose token it checks, for the audit log. */
  default @Nullable String caller() {
    return null;
  }

  /** A check that knows its caller. */
  record Named(Precondition rule, @Nullable String caller) implements Precondition {
    @Override
    public void check(PoolConfig poolConfig) {
      rule.check(poolConfig);
    }
  }

  default Precondition and(Precondition other) {
    Precondition both =
        poolConfig -> {
          check(poolConfig);
          other.check(poolConfig);
        };
    return new Named(both, caller() != null ? caller() : other.caller());
  }

  /** The edit, checked each time that it is worked out again, and entered in the audit log. */
  default ConfigEditor.Edit guard(ConfigEditor.Edit edit) {
    return new ConfigEditor.Guarded(this, edit);
  }

  static Precondition revisionIs(long revision) {
    return poolConfig -> {
      if (poolConfig.revision() != revision) {
        throw new ApiException(
            ApiError.Code.OVERTAKEN,
            "revision: the pool is at %d, not %d, so this request changed nothing"
                .formatted(poolConfig.revision(), revision));
      }
    };
  }

  static Precondition adminIs(String tokenHash) {
    return poolConfig -> {
      if (!poolConfig.adminTokenHash().equals(tokenHash)) {
        throw new ApiException(
            ApiError.Code.UNAUTHORIZED, "Authorization: the admin token was replaced");
      }
    };
  }
}
