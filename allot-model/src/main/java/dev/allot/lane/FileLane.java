package dev.allot.lane;

/**
 * A lane as the file store knows it.
 *
 * @param identity names its part of the store, as no later lane of the same path has it
 */
public record FileLane(String path, long identity, long quotaBytes, long retentionMs) {
  public static FileLane of(Lane lane, LaneTree tree, long retentionMs) {
    return new FileLane(
        lane.path(), lane.identity(), tree.fileQuotaBytesOf(lane.id()), retentionMs);
  }
}
