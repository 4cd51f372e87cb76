package dev.allot.api;

/** An object of the file store that a backup's rows name, by its key there. */
public record BackupObject(String key, Need need) {
  /** What it means if the object cannot be had. */
  public enum Need {
    /** The pool has said that it is stored, so it is lost. */
    REQUIRED,
    /** It may never have been stored. It is a gap unless its peer has dropped it. */
    WANTED,
    /** The pool gave it up with its peer, so the backup is whole without it. */
    OPTIONAL
  }
}
