package dev.allot.files;

import dev.allot.api.ApiException;
import dev.allot.api.ByteSizes;
import dev.allot.api.FileSet;
import org.jspecify.annotations.Nullable;

/**
 * Counts what a set expands to, entry by entry. The limits hold where a set is made, admitted or
 * given to a task. A sweep must read any set that was ever stored.
 */
public final class SetLimits {
  static final int MAX_DEPTH = 256;
  static final String TOO_DEEP = "it lies over " + MAX_DEPTH + " folders deep";

  private static final int MAX_FILES = 100_000;
  private static final int MAX_FOLDERS = 100_000;
  static final long MAX_BYTES = 512L << 30;

  private FileSet.@Nullable Entry previous;
  private long files;
  private long folders;
  private long bytes;

  /** Throws {@link ApiException} if the set is over a limit. */
  public static SetLimits check(FileSet set) {
    var count = new SetLimits();
    set.inTreeOrder().forEach(count::add);
    return count;
  }

  /** Throws {@link ApiException}, and counts nothing, if the entry does not fit. */
  void add(FileSet.Entry entry) {
    if (entry.path().chars().filter(c -> c == '/').count() > MAX_DEPTH) {
      throw ApiException.invalid(entry.path() + ": " + TOO_DEEP);
    }
    long newFiles = entry.namesFolder() ? 0 : 1;
    long newFolders = entry.foldersAfter(previous).count();
    if (files + newFiles > MAX_FILES
        || folders + newFolders > MAX_FOLDERS
        || entry.bytes() > MAX_BYTES - bytes) {
      throw ApiException.invalid(
          "%s: one set takes at most %,d files, %,d folders and %s; pack small files in an archive"
              .formatted(entry.path(), MAX_FILES, MAX_FOLDERS, ByteSizes.format(MAX_BYTES)));
    }
    files += newFiles;
    folders += newFolders;
    bytes += entry.bytes();
    previous = entry;
  }

  /** Files, links and folders, with those folders that paths only imply. */
  public long names() {
    return files + folders;
  }

  public long bytes() {
    return bytes;
  }
}
