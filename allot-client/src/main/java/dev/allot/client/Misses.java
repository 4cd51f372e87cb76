package dev.allot.client;

import dev.allot.api.BackupObject;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * The objects that the pool did not give. They are taken from the backup before this one, so that
 * replacing that loses no last copy.
 */
final class Misses implements Closeable {
  /** Both sort before any letter of a key, and the first before the second. */
  private static final String LISTED = " !";

  private static final String MISSED = " #";

  /** Is told of each, with its bytes if the earlier backup has them. */
  interface Judge {
    void take(BackupObject object, boolean isGap, byte @Nullable [] bytes) throws IOException;
  }

  private final SortedSpool lines;
  private final @Nullable Path earlier;
  private volatile boolean any;

  /** {@code earlier} is a backup or a folder of them, if it exists. */
  Misses(Path scratch, @Nullable Path earlier) throws IOException {
    lines = new SortedSpool(scratch);
    this.earlier = earlier;
  }

  void add(BackupObject object, boolean isGap) throws IOException {
    any = true;
    lines.add(object.key() + MISSED + object.need() + " " + isGap);
  }

  /** Goes through those that were added since the last call. */
  void settle(Judge judge) throws IOException {
    if (!any) {
      return;
    }
    any = false;
    try (BackupFile old = openEarlier()) {
      if (old != null) {
        listObjectsOf(old);
      }
      SortedSpool.Lines sorted = lines.drain();
      BackupFile.Listed listed = null;
      for (String line; (line = sorted.next()) != null; ) {
        String key = line.substring(0, line.indexOf(' '));
        String[] words = line.substring(key.length() + MISSED.length()).split(" ", 2);
        if (line.startsWith(LISTED, key.length())) {
          listed = new BackupFile.Listed(key, words[0]);
        } else {
          judge.take(
              new BackupObject(key, BackupObject.Need.valueOf(words[0])),
              Boolean.parseBoolean(words[1]),
              old != null && listed != null && listed.key().equals(key) ? read(old, listed) : null);
        }
      }
    }
  }

  /** What is damaged must not keep a sound backup from taking its place. */
  private @Nullable BackupFile openEarlier() {
    try {
      return earlier == null ? null : BackupFile.open(BackupFile.lastWithFiles(earlier), false);
    } catch (IOException _) {
      return null;
    }
  }

  private void listObjectsOf(BackupFile old) throws IOException {
    try {
      old.forEachPart(
          part -> {
            for (BackupFile.Listed object : part) {
              lines.add(object.key() + LISTED + object.digest());
            }
          });
    } catch (ZipException | EOFException _) {
      // Each that was listed is checked against its digest.
    }
  }

  private static byte @Nullable [] read(BackupFile old, BackupFile.Listed object)
      throws IOException {
    var bytes = new AtomicReference<byte[]>();
    try {
      old.withBytes(object, bytes::set);
    } catch (ZipException | EOFException _) {
      // It is damaged there too.
    }
    return bytes.get();
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }
}
