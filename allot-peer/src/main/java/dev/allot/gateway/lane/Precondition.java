package dev.allot.gateway.lane;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.view.Charter;

/** What must hold when a call acts: for a revision, of the very charter to which it applies. */
public interface Precondition {
  Precondition NONE = _ -> {};

  /** Throws {@link ApiException} if the change may not be made. */
  void check(Charter charter);

  default Precondition and(Precondition other) {
    return charter -> {
      check(charter);
      other.check(charter);
    };
  }

  /** The edit, checked each time that it is worked out again. */
  default CharterEditor.Edit guard(CharterEditor.Edit edit) {
    return (charter, revision) -> {
      check(charter);
      edit.on(charter, revision);
    };
  }

  static Precondition revisionIs(long revision) {
    return charter -> {
      if (charter.revision() != revision) {
        throw new ApiException(
            ApiError.Code.OVERTAKEN,
            "revision: the pool is at %d, not %d, so this request changed nothing"
                .formatted(charter.revision(), revision));
      }
    };
  }

  static Precondition adminIs(String tokenHash) {
    return charter -> {
      if (!charter.adminTokenHash().equals(tokenHash)) {
        throw new ApiException(
            ApiError.Code.UNAUTHORIZED, "Authorization: the admin token was replaced");
      }
    };
  }
}
