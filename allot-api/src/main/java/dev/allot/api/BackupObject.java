package dev.allot.api;

/** An object of the file store that a backup's rows name, by its key there. */
public record BackupObject(String key, Need need) {
  /** What it means if the object cannot be had. */
  public enum Need {
    /** The pool has said that it is stored, so the backup fails. */
    REQUIRED,
    /** It may never have been stored, so the backup goes on, and says so. */
    WANTED,
    /** Most tasks have none. */
    OPTIONAL
  }
}
