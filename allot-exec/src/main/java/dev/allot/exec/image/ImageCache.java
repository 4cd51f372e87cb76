package dev.allot.exec.image;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.AtomicLongMap;
import dev.allot.api.ByteSizes;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.host.Folders;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A peer's unpacked images. Lanes share one copy, but each login must first show that it may pull
 * the image. The lane that holds most loses its oldest first, and none goes while a task has it.
 */
final class ImageCache implements AutoCloseable {
  /** A pull goes on for so long without a task, as the next may be on its way. */
  private static final Duration ABANDONED_AFTER = Duration.ofSeconds(30);

  /** A job's other tasks get a failure's cause at once, for as long as it took to find, or this. */
  private static final Duration LEAST_FAILURE_LIFE = Duration.ofSeconds(2);

  private static final Duration LONGEST_WAIT_FOR_TURN = Duration.ofMinutes(2);
  private static final long LOOK_MS = 100;

  interface Source {
    /** Throws unless its login may pull the image. */
    void authorize() throws IOException, ImageFailure, InterruptedException;

    UnpackedImage pull(Path folder, ImagePull.Room room)
        throws IOException, ImageFailure, InterruptedException;
  }

  /** A failure of the task in whose name the pull ran. The next task that waits pulls anew. */
  static final class Refused extends IOException {
    private static final long serialVersionUID = 1;
    private final transient Source source;

    Refused(Source source, Exception cause) {
      super(cause);
      this.source = source;
    }
  }

  private static final class Entry {
    final Map<String, Future<UnpackedImage>> byLogin = new HashMap<>();
    final Set<String> lanes = new HashSet<>();
    final Lock pulling = new ReentrantLock();
    volatile @Nullable UnpackedImage image;
    @Nullable Path folder;
    volatile long bytes;
    int users;

    /** Another pull took space while its own did. */
    boolean crowded;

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

  /** By lane, how often it held most when the images in use were found to exceed the limit. */
  private final AtomicLongMap<String> overdrafts = AtomicLongMap.create();

  private final Lock secondTries = new ReentrantLock(true);

  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("allot-image-", 1).factory());

  /**
   * Nothing in the folder was synced, so what an earlier start left is deleted.
   *
   * @param spared the roots that tasks still run in, each of which must then be {@link #resume}d
   */
  ImageCache(Path folder, long limitBytes, List<Path> spared, Log log) throws IOException {
    this.folder = folder;
    this.limitBytes = limitBytes;
    this.log = log;
    Folders.list(folder).stream()
        .filter(left -> spared.stream().noneMatch(root -> root.startsWith(left)))
        .forEach(left -> threads.execute(() -> delete(left)));
  }

  /** No other task can find it, as no login has shown that it may, so it goes with its last. */
  synchronized ImageLease resume(UnpackedImage image, long bytes) {
    String key = image.root().toString();
    Entry entry = entries.computeIfAbsent(key, _ -> new Entry());
    Path own = folder.resolve(folder.relativize(image.root()).getName(0));
    entry.image = image;
    entry.bytes = bytes;
    entry.users++;
    return new ImageLease(
        () -> CompletableFuture.completedFuture(image),
        () -> bytes,
        () -> releaseResumed(key, entry, own));
  }

  private synchronized void releaseResumed(String key, Entry entry, Path own) {
    if (--entry.users == 0 && !threads.isShutdown()) {
      entries.remove(key);
      threads.execute(() -> delete(own));
    }
  }

  synchronized ImageLease take(String content, String lane, String login, Source source) {
    Entry known = entries.get(content);
    UnpackedImage had = known == null ? null : known.image;
    if (had != null && Files.notExists(had.root())) {
      entries.remove(content);
    }
    Entry entry = entries.computeIfAbsent(content, _ -> new Entry());
    entry.forgetOldFailures();
    entry.lanes.add(lane);
    entry.users++;
    return new ImageLease(
        new Waiter(entry, lane, login, source), () -> entry.bytes, () -> release(entry));
  }

  /** One task's wait for the pull that its login shares. */
  private final class Waiter implements ImageLease.Pull {
    private final Entry entry;
    private final String lane;
    private final String login;
    private final Source source;
    private Future<UnpackedImage> pull;

    Waiter(Entry entry, String lane, String login, Source source) {
      this.entry = entry;
      this.lane = lane;
      this.login = login;
      this.source = source;
      pull = join();
    }

    private Future<UnpackedImage> join() {
      return entry.byLogin.computeIfAbsent(
          login, _ -> threads.submit(() -> obtain(entry, lane, source)));
    }

    @Override
    public Future<UnpackedImage> present() {
      synchronized (ImageCache.this) {
        if (pull.state() != Future.State.FAILED
            || !(pull.exceptionNow() instanceof Refused refused)) {
          return pull;
        }
        entry.byLogin.remove(login, pull);
        if (refused.source.equals(source)) {
          return CompletableFuture.failedFuture(requireNonNull(refused.getCause()));
        }
        pull = join();
        return pull;
      }
    }
  }

  private UnpackedImage obtain(Entry entry, String lane, Source source)
      throws IOException, ImageFailure, InterruptedException {
    long since = System.nanoTime();
    try {
      source.authorize();
      entry.pulling.lockInterruptibly();
      try {
        UnpackedImage image = entry.image;
        return image != null ? image : pull(entry, lane, source);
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

  private UnpackedImage pull(Entry entry, String lane, Source source)
      throws IOException, ImageFailure, InterruptedException {
    long ownBefore = overdrafts.get(lane);
    long allBefore = overdrafts.sum();
    try {
      return pullAloneIfCrowded(entry, source);
    } catch (ImagePull.DiskFull e) {
      // Or else a lane could have any peer set aside, by sending it many large images at once.
      String overdrawn =
          "its peer's disk has no room, and the images in use there exceed its --image-cache";
      if (overdrafts.get(lane) != ownBefore) {
        throw new ImageFailure(overdrawn);
      }
      if (overdrafts.sum() != allBefore) {
        throw new FileSupply.NotYet(overdrawn);
      }
      throw new IOException("its disk has no room for an image", e);
    }
  }

  private UnpackedImage pullAloneIfCrowded(Entry entry, Source source)
      throws IOException, ImageFailure, InterruptedException {
    try {
      return pullOnce(entry, source);
    } catch (ImagePull.DiskFull e) {
      if (!wasCrowded(entry)) {
        throw e;
      }
    }
    Stopwatch waited = Stopwatch.createStarted();
    secondTries.lockInterruptibly();
    try {
      while (!pulling().isEmpty() && waited.elapsed().compareTo(LONGEST_WAIT_FOR_TURN) < 0) {
        Thread.sleep(LOOK_MS);
      }
      return pullOnce(entry, source);
    } finally {
      secondTries.unlock();
    }
  }

  private synchronized boolean wasCrowded(Entry entry) {
    boolean was = entry.crowded;
    entry.crowded = false;
    return was;
  }

  private synchronized List<Entry> pulling() {
    return entries.values().stream()
        .filter(entry -> entry.image == null && entry.bytes > 0)
        .toList();
  }

  private UnpackedImage pullOnce(Entry entry, Source source)
      throws IOException, ImageFailure, InterruptedException {
    Path own = folder.resolve(UUID.randomUUID().toString());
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
      throw e;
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
    List<Entry> pulls = pulling();
    pulls.forEach(each -> each.crowded |= pulls.size() > 1);
    makeRoom();
  }

  private synchronized void release(Entry entry) {
    entry.users--;
    entry.usedAtNanos = System.nanoTime();
    makeRoom();
  }

  private void makeRoom() {
    if (!shrinkTo(limitBytes)) {
      Map<String, Long> held = bytesByLane();
      long most = held.values().stream().max(Long::compare).orElse(0L);
      held.forEach((lane, bytes) -> overdrafts.addAndGet(lane, bytes == most ? 1 : 0));
    }
  }

  /** False if the images in use take more. */
  private synchronized boolean shrinkTo(long mostBytes) {
    long bytes = entries.values().stream().mapToLong(entry -> entry.bytes).sum();
    for (Entry entry;
        bytes > mostBytes && !threads.isShutdown() && (entry = nextToGo()) != null; ) {
      Path own = requireNonNull(entry.folder);
      entries.values().remove(entry);
      bytes -= entry.bytes;
      threads.execute(() -> delete(own));
    }
    return bytes <= mostBytes;
  }

  /** An image that lanes share is as safe as the most modest of them. Ties go to the oldest. */
  private @Nullable Entry nextToGo() {
    Map<String, Long> held = bytesByLane();
    return entries.values().stream()
        .filter(entry -> entry.users == 0 && entry.folder != null)
        .max(
            Comparator.comparingLong(
                entry ->
                    entry.lanes.stream()
                        .mapToLong(lane -> held.getOrDefault(lane, 0L))
                        .min()
                        .orElse(0)))
        .orElse(null);
  }

  private Map<String, Long> bytesByLane() {
    Map<String, Long> held = new HashMap<>();
    for (Entry entry : entries.values()) {
      entry.lanes.forEach(lane -> held.merge(lane, entry.bytes, Long::sum));
    }
    return held;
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
