package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.files.FileSets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one sweep kept for the pool, with the backups that it knew. Its time is by the
 * store's clock.
 */
record KeyListing(ObjectKeys lane, long atMs, long newest, long saved) {
  private static final Pattern FOLDER = Pattern.compile("/(\\d{1,18})\\.(\\d+)\\.(\\d+)/");
  private static final int KEYS_PER_LIST = 40_000;

  enum Part {
    IN_USE,
    /** In use at some time since the listing before. */
    LATELY
  }

  /** The listing that this object belongs to, if any. */
  static @Nullable KeyListing of(ObjectKeys lane, String key) {
    Matcher name = FOLDER.matcher(key);
    return name.find()
        ? new KeyListing(
            lane,
            Long.parseLong(name.group(1)),
            Long.parseLong(name.group(2)),
            Long.parseLong(name.group(3)))
        : null;
  }

  boolean knew(long backup) {
    return backup != 0 && (backup == newest || backup == saved);
  }

  private String folder() {
    return lane.backups() + atMs + "." + newest + "." + saved + "/";
  }

  private String folder(Part part) {
    return folder() + part.name().toLowerCase(Locale.ROOT) + "/";
  }

  /** This object says that the listing is whole. */
  String end() {
    return folder() + "end";
  }

  void addTo(NeededObjects objects, ObjectStore store, Part... parts) throws IOException {
    for (Part part : parts) {
      for (ObjectStore.Listed list : store.list(folder(part))) {
        if (ObjectKeys.isFinished(list.key())) {
          new String(CheckedRead.ofListed(store, list.key()), UTF_8).lines().forEach(objects::add);
        }
      }
    }
    if (!store.has(end())) {
      throw new IOException("another peer has taken over");
    }
  }

  void delete(ObjectStore store) throws IOException {
    store.delete(end());
    for (ObjectStore.Listed list : store.list(folder())) {
      store.delete(list.key());
    }
  }

  /** A store that is full must still be swept, so a write that fails only spoils the listing. */
  static final class Draft {
    private final ObjectStore store;
    private final KeyListing listing;
    private final Map<Part, List<String>> unwritten = new EnumMap<>(Part.class);
    private boolean begun;
    private boolean spoilt;

    Draft(ObjectStore store, KeyListing listing) {
      this.store = store;
      this.listing = listing;
    }

    void add(Part part, String key) {
      List<String> keys = unwritten.computeIfAbsent(part, _ -> new ArrayList<>());
      if (keys.size() == KEYS_PER_LIST) {
        write(part, keys);
      }
      keys.add(key);
    }

    /** Returns whether the listing is whole. */
    boolean finish() {
      unwritten.forEach(this::write);
      put(listing.end(), new byte[1]);
      return !spoilt;
    }

    boolean wasBegun() {
      return begun;
    }

    private void write(Part part, List<String> keys) {
      byte[] list = String.join("\n", keys).getBytes(UTF_8);
      put(listing.folder(part) + FileSets.digest(list), list);
      keys.clear();
    }

    private void put(String key, byte[] bytes) {
      begun = true;
      try {
        if (!spoilt) {
          store.put(key, bytes);
        }
      } catch (IOException | RuntimeException _) {
        spoilt = true;
      }
    }
  }
}
