package dev.allot.files;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.allot.api.ApiException;
import dev.allot.api.FileRules;
import dev.allot.api.FileSet;
import dev.allot.api.Json;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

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

  public static byte[] write(FileSet set) throws IOException {
    return JSON.writeValueAsBytes(set);
  }

  /** Throws {@link ApiException} unless it keeps the {@link FileRules}. */
  public static FileSet read(byte[] json) throws IOException {
    try {
      FileSet set = JSON.readValue(json, FileSet.class);
      if (set == null) {
        throw ApiException.invalid("entries: missing");
      }
      return FileRules.check(set);
    } catch (JacksonException e) {
      throw ApiException.invalid("this is not a set of files: " + e.getOriginalMessage());
    }
  }

  /** Throws {@link ApiException} if two different entries have one path. */
  public static FileSet of(Stream<FileSet.Entry> entries) {
    SortedMap<String, FileSet.Entry> byPath = new TreeMap<>();
    entries.forEach(
        entry -> {
          FileSet.Entry earlier = byPath.put(entry.path(), entry);
          if (earlier != null && !earlier.equals(entry)) {
            throw ApiException.invalid(entry.path() + ": two different files would have this name");
          }
        });
    return FileRules.check(new FileSet(List.copyOf(byPath.values())));
  }
}
