package dev.allot.api;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lists files that travel together. It is stored as JSON, under the SHA-256 of that text, and each
 * piece of a file under its own.
 */
public record FileSet(List<Entry> entries) {
  /** Of every piece of a file but its last. */
  public static final int PIECE_BYTES = 4 << 20;

  /** Of the JSON. */
  public static final int MAX_BYTES = 16 << 20;

  /**
   * A file if it has a size, a symbolic link if it has a target, and otherwise a folder.
   *
   * @param path relative, with slashes
   * @param pieces the digests of its content
   */
  public record Entry(
      String path,
      @Nullable Long size,
      @Nullable Boolean executable,
      @Nullable List<String> pieces,
      @Nullable String link) {
    public static Entry file(String path, long size, boolean executable, List<String> pieces) {
      return new Entry(path, size, executable ? true : null, pieces, null);
    }

    public static Entry folder(String path) {
      return new Entry(path, null, null, null, null);
    }

    public static Entry link(String path, String target) {
      return new Entry(path, null, null, null, target);
    }

    public Entry under(String folder) {
      return new Entry(folder + "/" + path, size, executable, pieces, link);
    }

    public long bytes() {
      return size == null ? 0 : size;
    }

    public boolean mayRun() {
      return Boolean.TRUE.equals(executable);
    }

    public List<String> digests() {
      return pieces == null ? List.of() : pieces;
    }

    public int bytesOfPiece(int index) {
      return (int) Math.min(PIECE_BYTES, bytes() - (long) index * PIECE_BYTES);
    }
  }

  public long bytes() {
    return entries.stream().mapToLong(Entry::bytes).sum();
  }

  /** The size of each different piece, by its digest. */
  public Map<String, Integer> pieces() {
    Map<String, Integer> sizes = new LinkedHashMap<>();
    for (Entry entry : entries) {
      for (int i = 0; i < entry.digests().size(); i++) {
        sizes.put(entry.digests().get(i), entry.bytesOfPiece(i));
      }
    }
    return sizes;
  }
}
