package dev.allot.view;

import dev.allot.api.Lanes;

/** The part of the view that says who may use how much. */
public record Charter(Lanes lanes, String adminTokenHash) {
  public static Charter founding(Lanes lanes, String adminTokenHash, int shards, int slots) {
    return new Charter(lanes, adminTokenHash);
  }

  /** Returns this very object if the amendment changes nothing. */
  public Charter amend(CharterAmendment amendment, int slots) {
    return this;
  }
}
