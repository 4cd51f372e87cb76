package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.allot.files.FileSets;
import dev.allot.files.Parallel;
import dev.allot.view.HeldBackups;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Spares the files of a backup of 0.8.0, which holds none. That release listed a lane's keys at its
 * first sweep after a backup, in a folder whose name has the ids of the backups that it knew.
 */
final class OldBackupHold {
  private static final Pattern END = Pattern.compile("/\\d+\\.(\\d+)\\.(\\d+)/end");
  private static final int KEYS_PER_LIST = 40_000;

  private final ObjectStore store;
  private final ObjectKeys keys;
  private final NeededObjects held;
  private final boolean anyHeld;
  private long sparedBytes;
  private long sparedOutputBytes;

  OldBackupHold(ObjectStore store, HeldBackups backups, LaneCensus census, long storeTimeMs)
      throws IOException {
    this.store = store;
    keys = census.keys;
    held = new NeededObjects(store, keys, census.objects);
    List<String> stored = Lists.transform(store.list(keys.backups()), ObjectStore.Listed::key);
    anyHeld = backups.any();
    if (!anyHeld) {
      Parallel.forEach(stored, store::delete);
      return;
    }
    Set<Long> unlisted = Sets.newHashSet(backups.newest(), backups.saved());
    unlisted.remove(0L);
    for (String key : stored) {
      Matcher end = END.matcher(key);
      if (end.find()) {
        unlisted.removeAll(List.of(Long.valueOf(end.group(1)), Long.valueOf(end.group(2))));
      } else if (ObjectKeys.isFinished(key)) {
        new String(CheckedRead.ofListed(store, key), UTF_8).lines().forEach(held::add);
      }
    }
    if (!unlisted.isEmpty()) {
      listAll(keys.backups() + storeTimeMs + "." + backups.newest() + "." + backups.saved() + "/");
    }
  }

  /** The lane has not been swept since the backup, so all that it needs is still there. */
  private void listAll(String folder) throws IOException {
    List<String> list = new ArrayList<>();
    store.forEach(
        keys.all(),
        object -> {
          if (!object.key().startsWith(keys.backups())) {
            held.add(object.key());
            list.add(object.key());
          }
          if (list.size() == KEYS_PER_LIST) {
            write(folder, list);
          }
        });
    write(folder, list);
    store.put(folder + "end", new byte[1]);
  }

  private void write(String folder, List<String> list) throws IOException {
    byte[] text = String.join("\n", list).getBytes(UTF_8);
    store.put(folder + "in_use/" + FileSets.digest(text), text);
    list.clear();
  }

  /** Hears of each object that the pool itself no longer needs, and says whether it must stay. */
  boolean spares(ObjectStore.Listed object) {
    boolean spared = held.mayHave(object.key());
    sparedBytes += spared ? object.bytes() : 0;
    sparedOutputBytes += spared && object.key().endsWith(ObjectKeys.EXTRA) ? object.bytes() : 0;
    return spared;
  }

  /** Call it after the last object. */
  void finish() {
    if (anyHeld) {
      SparedObjects.write(store, keys, sparedBytes, sparedOutputBytes);
    }
  }
}
