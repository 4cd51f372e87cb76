package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.api.FileRules;
import dev.allot.files.FileSets;

/** Names a lane's objects. docs/internals/files.md describes each kind. */
record ObjectKeys(long identity) {
  static final String LANES = "lanes/";

  /** Comes between a task's {@link #outputs} and the digest of a set that it has collected. */
  static final String COLLECTED = "set.";

  /** Ends the key of a stable peer's copy of output, which is no part of the quota. */
  static final String EXTRA = ".extra";

  /**
   * Begins the name of a pin which says that its job ended without success. Peers of 0.7.0 would
   * delete one that lay in a folder of its own.
   */
  static final String ENDED = "ended.";

  String all() {
    return LANES + identity + "/";
  }

  String sets() {
    return all() + "sets/";
  }

  String set(String digest) {
    return sets() + spread(digest);
  }

  /** Names the set that tasks get in place of this one, which is lost. */
  String standIn(String digest) {
    return all() + "stand-ins/" + digest;
  }

  String piece(String digest) {
    return all() + "pieces/" + spread(digest);
  }

  String pins() {
    return all() + "pins/";
  }

  String pins(String job) {
    return pins() + FileSets.digest(job.getBytes(UTF_8)) + "/";
  }

  String outputs() {
    return all() + "output/";
  }

  /** A restored pool may give out an id again, but not at the same time. */
  String outputs(String taskId, long acceptedAtMs) {
    return outputs() + taskId + "." + acceptedAtMs + "_";
  }

  /** Is followed by the digest of a piece that has read wrongly. */
  String suspects() {
    return all() + "suspect/";
  }

  String backups() {
    return all() + "backup/";
  }

  String spared() {
    return backups() + "spared";
  }

  String usage() {
    return all() + "usage";
  }

  String doomed() {
    return all() + "doomed";
  }

  /** Any other name is a draft, which a killed peer may have left. */
  static boolean isFinished(String key) {
    String name = nameOf(key);
    return FileRules.isDigest(name.startsWith(ENDED) ? name.substring(ENDED.length()) : name);
  }

  static String nameOf(String key) {
    return key.substring(key.lastIndexOf('/') + 1);
  }

  /** A folder of a file system should not hold millions. */
  private static String spread(String digest) {
    return digest.substring(0, 2) + "/" + digest;
  }
}
