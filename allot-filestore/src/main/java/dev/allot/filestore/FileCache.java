package dev.allot.filestore;

import static java.util.Objects.requireNonNull;

import dev.allot.api.FileSet;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.host.Folders;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.exec.staging.Staging;
import dev.allot.files.Depot;
import dev.allot.files.Packer;
import dev.allot.files.Unpacker;
import dev.allot.lane.FileLane;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;

/**
 * Keeps unpacked sets on this peer's disk, as <em>trees</em> of hard links to <em>blobs</em>, so
 * that a changed folder fetches only its new files. Each belongs to one lane and one account. The
 * trees that were used longest ago go first, and one that a task uses stays.
 */
final class FileCache {
  /** A file can have only so many links. */
  private static final int MOST_TREES = 10_000;

  /** The heap holds a few hundred bytes for each. */
  private static final int MOST_LINKS = 400_000;

  private static final int BYTES_PER_ENTRY = 4_096;

  private record Scope(long lane, int uid, int gid) {}

  private record TreeKey(Scope scope, String digest) {}

  private record BlobKey(Scope scope, List<String> pieces, long bytes, boolean executable) {
    static BlobKey of(Scope scope, FileSet.Entry file) {
      return new BlobKey(scope, file.digests(), file.bytes(), file.mayRun());
    }
  }

  /** A tree or a blob. No name is used twice, so one can be deleted while its successor is made. */
  private class Kept {
    final Path path = folder.resolve(Long.toString(serial++));
    final CompletableFuture<Boolean> made = new CompletableFuture<>();
    final long bytes;
    int users;

    Kept(long bytes) {
      this.bytes = bytes;
      usedBytes += bytes;
    }

    /** As by someone who needed the space. */
    boolean wasDeleted() {
      return made.state() == Future.State.SUCCESS && !Files.exists(path);
    }
  }

  private final class Tree extends Kept {
    final TreeKey key;
    final Map<BlobKey, Kept> blobs = new HashMap<>();
    final TreeCheck check = new TreeCheck(path);

    /** No further task gets it, and it goes with its last user. */
    volatile boolean retired;

    Tree(TreeKey key, long bytes) {
      super(bytes);
      this.key = key;
    }
  }

  /** A tree that stays until it is released. */
  record Lease(Path tree, Runnable release) {}

  private final Path folder;
  private final long limitBytes;
  private final Executor background;
  private final Log log;
  private final Map<TreeKey, Tree> trees = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<BlobKey, Kept> blobs = new HashMap<>();
  private long usedBytes;
  private long serial;
  private int links;

  /** Nothing in the cache is ever synced, so what an earlier process left is not to be trusted. */
  FileCache(Path parent, long limitBytes, Executor background, Log log) throws IOException {
    List<Path> earlier = Folders.list(Folders.create(parent, "rwx------"));
    folder = Files.createTempDirectory(parent, "");
    this.limitBytes = limitBytes;
    this.background = background;
    this.log = log;
    background.execute(() -> wipe(earlier));
  }

  long limitBytes() {
    return limitBytes;
  }

  Lease take(FileLane lane, UnixAccount owner, String digest, FileSet set, Depot depot)
      throws IOException {
    var key = new TreeKey(new Scope(lane.identity(), owner.uid(), owner.gid()), digest);
    for (int tries = 0; tries < 2; tries++) {
      Tree tree = hold(key, owner, set, depot);
      tree.check.beforeUse(set, background, () -> distrust(tree));
      if (!tree.retired) {
        return new Lease(tree.path, () -> release(tree));
      }
      release(tree);
    }
    throw new FileSupply.Away("its inputs keep changing in the cache of its peer");
  }

  private Tree hold(TreeKey key, UnixAccount owner, FileSet set, Depot depot) throws IOException {
    Map<Kept, FileSet.Entry> toFetch = null;
    Tree tree;
    synchronized (this) {
      Tree known = trees.get(key);
      if (known != null && !known.wasDeleted()) {
        tree = known;
      } else {
        if (known != null) {
          wipe(retire(known));
        }
        tree = new Tree(key, ownBytes(key.scope(), set));
        trees.put(key, tree);
        toFetch = claimBlobs(tree, key.scope(), set);
      }
      tree.users++;
    }
    if (toFetch != null) {
      trim();
      try {
        Folders.create(folder, "rwx------");
        fetch(toFetch, owner, depot);
        link(tree, key.scope(), set, owner);
        tree.made.complete(true);
      } catch (IOException | RuntimeException e) {
        wipe(retire(tree));
        tree.made.completeExceptionally(e);
      }
    }
    try {
      Loading.await(tree.made);
    } catch (IOException | RuntimeException e) {
      release(tree);
      throw e;
    }
    return tree;
  }

  private void distrust(Tree tree) {
    List<Path> dropped;
    synchronized (this) {
      if (tree.retired) {
        return;
      }
      tree.blobs.forEach(blobs::remove);
      dropped = retire(tree);
    }
    log.sayRarely(
        "damaged cache", "files have changed in " + tree.path + ", and are fetched again");
    wipe(dropped);
  }

  /** What a tree takes besides its blobs: its entries, and its further copies of equal files. */
  private static long ownBytes(Scope scope, FileSet set) {
    long inBlobs =
        set.entries().stream()
            .map(entry -> BlobKey.of(scope, entry))
            .distinct()
            .mapToLong(BlobKey::bytes)
            .sum();
    return BYTES_PER_ENTRY * (1L + set.entries().size()) + set.bytes() - inBlobs;
  }

  /** Returns those that nobody has fetched or is fetching. */
  private Map<Kept, FileSet.Entry> claimBlobs(Tree tree, Scope scope, FileSet set) {
    Map<Kept, FileSet.Entry> fresh = new HashMap<>();
    for (FileSet.Entry entry : set.entries()) {
      BlobKey key = BlobKey.of(scope, entry);
      if (entry.size() != null && !tree.blobs.containsKey(key)) {
        Kept blob = blobs.get(key);
        if (blob == null || blob.made.isCompletedExceptionally() || blob.wasDeleted()) {
          blob = new Kept(entry.bytes());
          blobs.put(key, blob);
          fresh.put(blob, entry);
        }
        blob.users++;
        links++;
        tree.blobs.put(key, blob);
      }
    }
    return fresh;
  }

  private static void fetch(Map<Kept, FileSet.Entry> fresh, UnixAccount owner, Depot depot)
      throws IOException {
    Map<Path, FileSet.Entry> files = new HashMap<>();
    fresh.forEach((blob, entry) -> files.put(blob.path, entry));
    try {
      Unpacker.fill(files, depot, Packer.Progress.NONE);
      for (var file : files.entrySet()) {
        give(file.getKey(), file.getValue().mayRun() ? "rwxr-xr-x" : "rw-r--r--", owner);
      }
      fresh.keySet().forEach(blob -> blob.made.complete(true));
    } catch (IOException | RuntimeException e) {
      // The fault may lie with a file that the others who wait do not even need.
      fresh
          .keySet()
          .forEach(
              blob ->
                  blob.made.completeExceptionally(
                      new FileSupply.Away("a fetch that it shared with another task failed")));
      throw e;
    }
  }

  private static void link(Tree tree, Scope scope, FileSet set, UnixAccount owner)
      throws IOException {
    Unpacker.makeFolders(
        set, Files.createDirectory(tree.path), made -> give(made, "rwxr-xr-x", owner));
    Set<Kept> linked = new HashSet<>();
    for (FileSet.Entry entry : set.entries()) {
      Path path = tree.path.resolve(entry.path());
      if (entry.link() != null) {
        Staging.give(Files.createSymbolicLink(path, Path.of(entry.link())), owner);
      } else if (entry.size() != null) {
        Kept blob = requireNonNull(tree.blobs.get(BlobKey.of(scope, entry)));
        Loading.await(blob.made);
        if (entry.bytes() > 0 && linked.add(blob)) {
          Files.createLink(path, blob.path);
        } else {
          // Tools such as cp and tar must not take two equal files for one.
          Staging.give(Files.copy(blob.path, path, StandardCopyOption.COPY_ATTRIBUTES), owner);
        }
      }
    }
  }

  private static void give(Path path, String mode, UnixAccount owner) throws IOException {
    Staging.give(Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode)), owner);
  }

  private void release(Tree tree) {
    List<Path> dropped;
    synchronized (this) {
      dropped = --tree.users == 0 && tree.retired ? drop(tree) : List.of();
    }
    wipe(dropped);
    trim();
  }

  private void trim() {
    List<Path> dropped = new ArrayList<>();
    synchronized (this) {
      for (Tree tree : isOver() ? List.copyOf(trees.values()) : List.<Tree>of()) {
        if (isOver() && tree.users == 0) {
          dropped.addAll(retire(tree));
        }
      }
    }
    wipe(dropped);
  }

  private boolean isOver() {
    return usedBytes > limitBytes || trees.size() > MOST_TREES || links > MOST_LINKS;
  }

  /** Returns what is then to be deleted. */
  private synchronized List<Path> retire(Tree tree) {
    trees.remove(tree.key);
    tree.retired = true;
    return tree.users == 0 ? drop(tree) : List.of();
  }

  private List<Path> drop(Tree tree) {
    List<Kept> dropped = new ArrayList<>(List.of(tree));
    links -= tree.blobs.size();
    tree.blobs.forEach(
        (name, blob) -> {
          if (--blob.users == 0) {
            blobs.remove(name, blob);
            dropped.add(blob);
          }
        });
    dropped.forEach(kept -> usedBytes -= kept.bytes);
    return dropped.stream().map(kept -> kept.path).toList();
  }

  private void wipe(List<Path> paths) {
    for (Path path : paths) {
      try {
        Folders.wipe(path);
      } catch (IOException e) {
        log.sayRarely(
            "file cache", "part of the cache of files stays until the peer restarts: " + e);
      }
    }
  }
}
