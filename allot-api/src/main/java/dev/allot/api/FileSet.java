package dev.allot.api;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists files that travel together. It is stored as JSON, under the SHA-256 of that text, and each
 * piece of a file under its own.
 *
 * @param item that of the task which collected it, if it was spelled with leading zeros
 */
public record FileSet(List<Entry> entries, @Since(6) @Nullable String item) {
  /** Of every piece of a file but its last. */
  public static final int PIECE_BYTES = 4 << 20;

  /** Of the JSON. */
  public static final int MAX_BYTES = 16 << 20;

  /** With the times that follow the JSON. */
  public static final int MAX_STORED_BYTES = MAX_BYTES + (3 << 20);

  public FileSet(List<Entry> entries) {
    this(entries, null);
  }

  /**
   * A file if it has a size, a symbolic link if it has a target, and otherwise a folder.
   *
   * @param path relative, with slashes
   * @param pieces the digests of its content
   * @param mtimeMs when a file was last changed
   */
  public record Entry(
      String path,
      @Nullable Long size,
      @Nullable Boolean executable,
      @Nullable List<String> pieces,
      @Nullable String link,
      @Since(6) @Nullable Long mtimeMs) {
    public static Entry file(String path, long size, boolean executable, List<String> pieces) {
      return new Entry(path, size, executable ? true : null, pieces, null, null);
    }

    public static Entry folder(String path) {
      return new Entry(path, null, null, null, null, null);
    }

    public static Entry link(String path, String target) {
      return new Entry(path, null, null, null, target, null);
    }

    public Entry under(String folder) {
      return new Entry(folder + "/" + path, size, executable, pieces, link, mtimeMs);
    }

    public Entry changedAt(@Nullable Long atMs) {
      return new Entry(path, size, executable, pieces, link, atMs);
    }

    public boolean namesFolder() {
      return size == null && link == null;
    }

    /**
     * The folders that it is or lies in, from the top down, but for those that the entry before it
     * has too.
     */
    public Stream<String> foldersAfter(@Nullable Entry previous) {
      String own = asPrefix();
      String known = previous == null ? "" : previous.asPrefix();
      int shared = Arrays.mismatch(own.toCharArray(), known.toCharArray());
      return IntStream.range(shared < 0 ? own.length() : shared, own.length())
          .filter(at -> own.charAt(at) == '/')
          .mapToObj(end -> own.substring(0, end));
    }

    private String asPrefix() {
      return namesFolder() ? path + "/" : path;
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

  /** Whether it has none of the parts of level 6. */
  public boolean suitsLevel5() {
    return item == null && entries.stream().allMatch(entry -> entry.mtimeMs() == null);
  }

  /** How many digits its task's folder has, or 0 if that is not known to have leading zeros. */
  public int paddedDigits(String folder) {
    return item != null && item.equals(spell(folder, 0)) ? item.length() : 0;
  }

  /**
   * The name of its task's folder, with the zeros that the task's item had. A set from level 5 does
   * not say, so it goes by the most {@link #paddedDigits} in its job.
   */
  public String spell(String folder, int digitsInJob) {
    if (suitsLevel5() && folder.matches("[0-9]+")) {
      return "0".repeat(Math.max(0, digitsInJob - folder.length())) + folder;
    }
    return item != null && item.replaceFirst("^0+(?=.)", "").equals(folder) ? item : folder;
  }

  public FileSet under(String folder) {
    return new FileSet(entries.stream().map(entry -> entry.under(folder)).toList());
  }

  /** Each entry is followed by all that lies under it. */
  public List<Entry> inTreeOrder() {
    return entries.stream().sorted((a, b) -> compare(a.path(), b.path())).toList();
  }

  private static int compare(String a, String b) {
    for (int i = 0; i < Math.min(a.length(), b.length()); i++) {
      if (a.charAt(i) != b.charAt(i)) {
        return a.charAt(i) == '/' ? -1 : b.charAt(i) == '/' ? 1 : a.charAt(i) - b.charAt(i);
      }
    }
    return a.length() - b.length();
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
