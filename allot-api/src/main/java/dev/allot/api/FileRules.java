package dev.allot.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a {@link FileSet} may hold. Whoever makes, stores or unpacks one checks it. */
public final class FileRules {
  private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");
  private static final int MAX_NAME_BYTES = 255;

  /** It leaves room for the folder that the set is unpacked in. */
  private static final int MAX_PATH_BYTES = 2_048;

  private FileRules() {}

  public static boolean isDigest(@Nullable String text) {
    return text != null && DIGEST.matcher(text).matches();
  }

  /** Whether it is a number with leading zeros. */
  public static boolean isPadded(@Nullable String item) {
    return item != null && item.matches("0[0-9]{1,254}");
  }

  /** Throws {@link ApiException} unless every path and link stays within the set's folder. */
  public static FileSet check(FileSet set) {
    if (set.entries() == null) {
      throw ApiException.invalid("entries: missing");
    }
    for (FileSet.Entry entry : set.entries()) {
      if (entry == null || entry.path() == null) {
        throw ApiException.invalid("entries: each needs a path");
      }
      check(entry);
    }
    if (set.item() != null && !isPadded(set.item())) {
      throw ApiException.invalid("item: must be up to 255 digits, with a leading zero");
    }
    FileSet.Entry previous = null;
    for (FileSet.Entry entry : set.inTreeOrder()) {
      if (previous != null) {
        require(!entry.path().equals(previous.path()), entry, "it is listed twice");
        require(
            previous.namesFolder() || !entry.path().startsWith(previous.path() + "/"),
            entry,
            "it lies under a file or a link");
      }
      previous = entry;
    }
    return set;
  }

  public static void check(FileSet.Entry entry) {
    List<String> names = List.of(entry.path().split("/", -1));
    require(
        entry.path().getBytes(UTF_8).length <= MAX_PATH_BYTES,
        entry,
        "its path is over " + MAX_PATH_BYTES + " bytes");
    require(
        names.stream().allMatch(FileRules::isName),
        entry,
        "a path is relative, with no . or .. in it, and names of up to 255 bytes");
    require(
        entry.bytes() >= 0
            && entry.digests().size() == Math.ceilDiv(entry.bytes(), FileSet.PIECE_BYTES)
            && entry.digests().stream().allMatch(FileRules::isDigest),
        entry,
        "it needs a SHA-256, in small hex digits, for each 4 MiB of its size");
    if (entry.link() != null) {
      require(entry.size() == null, entry, "it cannot be both a file and a link");
      require(
          staysInside(entry.link(), names.size() - 1),
          entry,
          "it is a link to " + entry.link() + ", which may lead out of the folder");
    }
  }

  /** It may go up only at its start, as a {@code ..} after another link could lead anywhere. */
  private static boolean staysInside(String target, int depth) {
    List<String> names =
        Stream.of(target.split("/", -1))
            .filter(name -> !name.isEmpty() && !name.equals("."))
            .toList();
    long ups = names.stream().takeWhile(".."::equals).count();
    return !target.isEmpty()
        && !target.startsWith("/")
        && target.getBytes(UTF_8).length <= MAX_PATH_BYTES
        && ups <= depth
        && names.stream().skip(ups).allMatch(FileRules::isName);
  }

  private static boolean isName(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return !name.isEmpty()
        && !name.equals(".")
        && !name.equals("..")
        && name.indexOf(0) < 0
        && bytes.length <= MAX_NAME_BYTES
        && new String(bytes, UTF_8).equals(name);
  }

  private static void require(boolean holds, FileSet.Entry entry, String rule) {
    if (!holds) {
      throw ApiException.invalid(entry.path() + ": " + rule);
    }
  }
}
