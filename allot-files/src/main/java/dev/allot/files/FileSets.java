package dev.allot.files;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.allot.api.ApiException;
import dev.allot.api.FileRules;
import dev.allot.api.FileSet;
import dev.allot.api.Globs;
import dev.allot.api.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stored form of a {@link FileSet}, and its digest. */
public final class FileSets {
  private static final ObjectMapper JSON = Json.builder().build();

  private FileSets() {}

  public static String digest(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The digest that a stored set would have without its {@link SetTail}. */
  public static String digestOfContent(byte[] stored) {
    return digest(Arrays.copyOf(stored, SetTail.startIn(stored)));
  }

  public static byte[] write(FileSet set) throws IOException {
    var stored = new ByteArrayOutputStream();
    JSON.writeValue(
        stored, new FileSet(set.entries().stream().map(entry -> entry.changedAt(null)).toList()));
    if (!set.suitsLevel5()) {
      stored.writeBytes(SetTail.of(set));
    }
    return stored.toByteArray();
  }

  static byte[] write(FileSet.Entry entry) throws IOException {
    return JSON.writeValueAsBytes(entry.changedAt(null));
  }

  /** Throws {@link ApiException} unless it keeps the {@link FileRules}. */
  public static FileSet read(byte[] json) throws IOException {
    try {
      FileSet set = JSON.readValue(json, FileSet.class);
      if (set == null || set.entries() == null) {
        throw ApiException.invalid("entries: missing");
      }
      return FileRules.check(SetTail.addTo(set, json));
    } catch (JacksonException e) {
      throw ApiException.invalid("this is not a set of files: " + e.getOriginalMessage());
    }
  }

  static ApiException clash(String path) {
    return ApiException.invalid(path + ": two different files would have this name");
  }

  /** The entries that match, with all that the links among them lead to. */
  public static FileSet matching(FileSet set, Globs wanted) {
    Deque<FileSet.Entry> ahead = new ArrayDeque<>();
    set.entries().stream().filter(entry -> wanted.match(entry.path())).forEach(ahead::add);
    if (ahead.stream().allMatch(entry -> entry.link() == null)) {
      return new FileSet(List.copyOf(ahead));
    }
    SortedMap<String, FileSet.Entry> others = new TreeMap<>();
    Map<String, @Nullable String> targets = new HashMap<>();
    for (FileSet.Entry entry : set.entries()) {
      others.put(entry.path(), entry);
      targets.put(entry.path(), entry.link());
    }
    ahead.forEach(entry -> others.remove(entry.path()));
    List<FileSet.Entry> taken = new ArrayList<>();
    while (!ahead.isEmpty()) {
      taken.add(ahead.pop());
      if (taken.getLast().link() != null) {
        for (String path : Links.neededBy(taken.getLast().path(), targets::get)) {
          // A zero is the character after a slash.
          var below = others.subMap(path + "/", path + "0");
          Stream.ofNullable(others.remove(path)).forEach(ahead::add);
          ahead.addAll(below.values());
          below.clear();
        }
      }
    }
    return new FileSet(taken);
  }

  /** Throws {@link ApiException} if two different entries have one path. */
  public static FileSet of(Stream<FileSet.Entry> entries) {
    SortedMap<String, FileSet.Entry> byPath = new TreeMap<>();
    entries.forEach(
        entry -> {
          FileSet.Entry earlier = byPath.put(entry.path(), entry);
          if (earlier != null && !earlier.changedAt(null).equals(entry.changedAt(null))) {
            throw clash(entry.path());
          }
        });
    return FileRules.check(new FileSet(List.copyOf(byPath.values())));
  }
}
