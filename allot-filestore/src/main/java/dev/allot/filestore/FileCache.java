package dev.allot.filestore;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.allot.exec.host.Folders;
import dev.allot.files.FileSets;
import dev.allot.files.Slices;
import dev.allot.files.Unpacker;
import dev.allot.lane.FileLane;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps pieces and sets on this peer's disk, each for one lane. One is checked against its digest
 * at every use, and those that were used longest ago go first. Tasks get copies, so any may go at
 * any time.
 */
final class FileCache {
  /** The heap holds a few hundred bytes for each. */
  private static final int MOST_OBJECTS = 400_000;

  private static final int BLOCK_BYTES = 4_096;

  private record Key(long lane, String digest) {}

  /** No name is used twice, so one can be deleted while its successor is written. */
  private record Kept(long name, long bytes) {}

  private final Path folder;
  private final long limitBytes;
  private final InputSpace space;
  private final Log log;
  private final SequencedMap<Key, Kept> objects = new LinkedHashMap<>(16, 0.75f, true);

  /** So that tasks which start together fetch each object once. */
  private final LoadingCache<Key, Object> turns =
      CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(Object::new));

  private final AtomicLong names = new AtomicLong();
  private long usedBytes;

  /** What an earlier process left has no index, and is deleted. */
  FileCache(Path parent, long limitBytes, InputSpace space, Executor background, Log log)
      throws IOException {
    List<Path> earlier = Folders.list(Folders.create(parent, "rwx------"));
    folder = Files.createTempDirectory(parent, "");
    this.limitBytes = limitBytes;
    this.space = space;
    this.log = log;
    background.execute(() -> earlier.forEach(this::wipe));
  }

  byte[] get(FileLane lane, String digest, Unpacker.Source store) throws IOException {
    var key = new Key(lane.identity(), digest);
    byte[] bytes = read(key);
    if (bytes != null) {
      return bytes;
    }
    synchronized (turns.getUnchecked(key)) {
      bytes = read(key);
      if (bytes == null) {
        bytes = store.read(digest);
        keep(key, bytes);
      }
      return bytes;
    }
  }

  /** Null if it does not have that object. */
  @Nullable Long size(FileLane lane, String digest) {
    Kept kept = find(new Key(lane.identity(), digest));
    return kept == null ? null : Long.valueOf(kept.bytes());
  }

  private synchronized @Nullable Kept find(Key key) {
    return objects.get(key);
  }

  private byte @Nullable [] read(Key key) throws IOException {
    Kept kept = find(key);
    if (kept == null) {
      return null;
    }
    try (FileChannel in = FileChannel.open(pathOf(kept))) {
      byte[] bytes = Slices.read(in, 0, (int) kept.bytes());
      if (FileSets.digest(bytes).equals(key.digest())) {
        return bytes;
      }
      log.sayRarely("damaged cache", pathOf(kept) + " has changed, and is fetched again");
    } catch (ClosedByInterruptException e) {
      throw e;
    } catch (IOException _) {
      // It has just been dropped, or someone needed the space.
    }
    drop(key, kept);
    return null;
  }

  private void keep(Key key, byte[] bytes) {
    var kept = new Kept(names.getAndIncrement(), bytes.length);
    try {
      if (!space.allowsCaching(InputSpace.Disk.of(Folders.create(folder, "rwx------")))) {
        return;
      }
      try (FileChannel out =
          FileChannel.open(pathOf(kept), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        Slices.write(out, 0, bytes);
      }
    } catch (IOException _) {
      // Its task has the bytes all the same.
      wipe(pathOf(kept));
      return;
    }
    synchronized (this) {
      objects.put(key, kept);
      usedBytes += kept.bytes() + BLOCK_BYTES;
    }
    shrinkTo(limitBytes);
  }

  /** Frees that much of the disk, or nothing if it holds less. */
  void giveUp(long bytes) {
    long rest;
    synchronized (this) {
      rest = usedBytes - bytes;
    }
    if (rest >= 0) {
      shrinkTo(rest);
    }
  }

  private void shrinkTo(long mostBytes) {
    for (Map.Entry<Key, Kept> oldest; (oldest = oldestOver(mostBytes)) != null; ) {
      drop(oldest.getKey(), oldest.getValue());
    }
  }

  private synchronized Map.@Nullable Entry<Key, Kept> oldestOver(long mostBytes) {
    return usedBytes > mostBytes || objects.size() > MOST_OBJECTS ? objects.firstEntry() : null;
  }

  private void drop(Key key, Kept kept) {
    synchronized (this) {
      usedBytes -= objects.remove(key, kept) ? kept.bytes() + BLOCK_BYTES : 0;
    }
    wipe(pathOf(kept));
  }

  private Path pathOf(Kept kept) {
    return folder.resolve(Long.toString(kept.name()));
  }

  private void wipe(Path path) {
    try {
      Folders.wipe(path);
    } catch (IOException e) {
      log.sayRarely("file cache", "part of the cache of files stays until the peer restarts: " + e);
    }
  }
}
