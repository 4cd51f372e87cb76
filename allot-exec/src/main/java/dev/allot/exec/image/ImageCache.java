package dev.allot.exec.image;

import dev.allot.api.ByteSizes;
import dev.allot.exec.host.Folders;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A peer's unpacked images. Lanes share one copy, but each login must first show that it may pull
 * the image. Those that were used longest ago go first, and none goes while a task has it.
 */
final class ImageCache implements AutoCloseable {
  /** A pull goes on for so long without a task, as the next may be on its way. */
  private static final Duration ABANDONED_AFTER = Duration.ofSeconds(30);

  /** A job's other tasks get a failure's cause at once, for as long as it took to find, or this. */
  private static final Duration LEAST_FAILURE_LIFE = Duration.ofSeconds(2);

  interface Source {
    /** Throws unless its login may pull the image. */
    void authorize() throws IOException, ImageFailure, InterruptedException;

    UnpackedImage pull(Path folder, ImagePull.Room room)
        throws IOException, ImageFailure, InterruptedException;
  }

  private static final class Entry {
    final Map<String, Future<UnpackedImage>> byLogin = new HashMap<>();
    final Lock pulling = new ReentrantLock();
    volatile @Nullable UnpackedImage image;
    @Nullable Path folder;
    long bytes;
    int users;
    long usedAtNanos;
    long failsUntilNanos = System.nanoTime();

    void forgetOldFailures() {
      if (System.nanoTime() - failsUntilNanos >= 0) {
        byLogin.values().removeIf(each -> each.state() == Future.State.FAILED);
      }
    }
  }

  private final Path folder;
  private final long limitBytes;
  private final Log log;
  private final Map<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  /** How often the images in use were found to exceed the limit. */
  private final AtomicLong overdrafts = new AtomicLong();

  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("allot-image-", 1).factory());

  /** Nothing in the folder was synced, so what an earlier start left is deleted. */
  ImageCache(Path folder, long limitBytes, Log log) throws IOException {
    this.folder = folder;
    this.limitBytes = limitBytes;
    this.log = log;
    Folders.list(folder).forEach(left -> threads.execute(() -> delete(left)));
  }

  synchronized ImageLease take(String content, String login, Source source) {
    Entry known = entries.get(content);
    UnpackedImage had = known == null ? null : known.image;
    if (had != null && Files.notExists(had.root())) {
      entries.remove(content);
    }
    Entry entry = entries.computeIfAbsent(content, _ -> new Entry());
    entry.forgetOldFailures();
    Future<UnpackedImage> image =
        entry.byLogin.computeIfAbsent(login, _ -> threads.submit(() -> obtain(entry, source)));
    entry.users++;
    return new ImageLease(image, () -> release(entry));
  }

  private UnpackedImage obtain(Entry entry, Source source)
      throws IOException, ImageFailure, InterruptedException {
    long since = System.nanoTime();
    try {
      source.authorize();
      entry.pulling.lockInterruptibly();
      try {
        UnpackedImage image = entry.image;
        return image != null ? image : pull(entry, source);
      } finally {
        entry.pulling.unlock();
      }
    } catch (ImageFailure e) {
      synchronized (this) {
        long now = System.nanoTime();
        long lifeNanos = Math.max(now - since, LEAST_FAILURE_LIFE.toNanos());
        entry.failsUntilNanos = now + (e.mayPass() ? 0 : lifeNanos);
      }
      throw e;
    }
  }

  private UnpackedImage pull(Entry entry, Source source)
      throws IOException, ImageFailure, InterruptedException {
    Path own = folder.resolve(UUID.randomUUID().toString());
    long overdraftsBefore = overdrafts.get();
    try {
      UnpackedImage image = source.pull(own, bytes -> resize(entry, bytes));
      synchronized (this) {
        // Its entry may have been dropped, and then nothing would delete the folder.
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        entry.folder = own;
        entry.image = image;
      }
      return image;
    } catch (ImagePull.DiskFull e) {
      var _ = shrinkTo(0);
      // Or else a lane could have any peer set aside, by sending it many large images at once.
      if (overdrafts.get() != overdraftsBefore) {
        throw new ImageFailure(
            "its peer's disk has no room, and the images in use there exceed its --image-cache");
      }
      throw new IOException("its disk has no room for an image", e);
    } finally {
      if (entry.image == null) {
        delete(own);
        resize(entry, 0);
      }
    }
  }

  private synchronized void resize(Entry entry, long bytes) throws ImageFailure {
    if (bytes > limitBytes) {
      throw new ImageFailure(
          "it takes more than its peer's --image-cache of " + ByteSizes.format(limitBytes));
    }
    entry.bytes = bytes;
    makeRoom();
  }

  private synchronized void release(Entry entry) {
    entry.users--;
    entry.usedAtNanos = System.nanoTime();
    makeRoom();
  }

  private void makeRoom() {
    if (!shrinkTo(limitBytes)) {
      overdrafts.incrementAndGet();
    }
  }

  /** False if the images in use take more. */
  private synchronized boolean shrinkTo(long mostBytes) {
    long bytes = entries.values().stream().mapToLong(entry -> entry.bytes).sum();
    Iterator<Entry> oldestFirst = entries.values().iterator();
    while (bytes > mostBytes && oldestFirst.hasNext() && !threads.isShutdown()) {
      Entry entry = oldestFirst.next();
      Path own = entry.folder;
      if (entry.users == 0 && own != null) {
        oldestFirst.remove();
        bytes -= entry.bytes;
        threads.execute(() -> delete(own));
      }
    }
    return bytes <= mostBytes;
  }

  /** Ends the pulls that no task waits for, and forgets those that failed. */
  synchronized void review() {
    long now = System.nanoTime();
    for (Iterator<Entry> all = entries.values().iterator(); all.hasNext(); ) {
      Entry entry = all.next();
      boolean abandoned = entry.users == 0 && now - entry.usedAtNanos > ABANDONED_AFTER.toNanos();
      if (abandoned && entry.image == null) {
        entry.byLogin.values().forEach(pull -> pull.cancel(true));
        all.remove();
      }
    }
  }

  private void delete(Path tree) {
    try {
      Folders.wipe(tree);
    } catch (IOException e) {
      log.sayRarely("image", "part of an image stays until the peer starts again: " + e);
    }
  }

  @Override
  public synchronized void close() {
    threads.shutdownNow();
  }
}
