package dev.allot.view;

import dev.allot.lane.LaneTree;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** New values for some parts of the {@link Charter}. A part that is null stays as it is. */
public record Revision(
    LaneTree.@Nullable Change lanes,
    @Nullable List<Charter.TeamToken> tokens,
    @Nullable String adminTokenHash,
    @Nullable Long retentionMs,
    @Nullable List<Member> cordons) {

  public static Revision ofLanes(LaneTree.Change lanes) {
    return new Revision(lanes, null, null, null, null);
  }

  public static Revision ofTokens(List<Charter.TeamToken> tokens) {
    return new Revision(null, tokens, null, null, null);
  }

  public static Revision ofAdminToken(String hash) {
    return new Revision(null, null, hash, null, null);
  }

  public static Revision ofCordons(List<Member> cordons) {
    return new Revision(null, null, null, null, cordons);
  }
}
