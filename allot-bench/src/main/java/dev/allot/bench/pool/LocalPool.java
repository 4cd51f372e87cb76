package dev.allot.bench.pool;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.allot.api.Json;
import dev.allot.api.Lanes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A pool of peer processes on this machine. Its folder holds the key, the admin token and a folder
 * for each peer, so another process can {@link #open} it. Any thread may use it.
 */
public final class LocalPool implements AutoCloseable {
  public static final int FOUNDERS = 3;
  private static final int FORMAT_VERSION = 1;

  private static final String MANIFEST_FILE = "pool.json";
  private static final String KEY_FILE = "pool.key";
  private static final String LANES_FILE = "lanes.json";
  private static final ObjectMapper JSON = Json.builder().build();

  /** More starting JVMs than this would starve the peers that already run. */
  private static final int MAX_STARTING =
      Math.max(4, Runtime.getRuntime().availableProcessors() / 2);

  private record Manifest(
      int version, String token, PoolOptions options, List<LocalPeer.Plan> peers) {}

  private final Path dir;
  private final PoolOptions options;
  private final Addresses addresses;
  private final List<LocalPeer> peers = new CopyOnWriteArrayList<>();
  private volatile String token = "";
  private boolean destroyed;

  private LocalPool(Path dir, PoolOptions options) {
    this.dir = dir.toAbsolutePath();
    this.options = options;
    this.addresses = new Addresses(options.ownHosts());
  }

  /** A pool with no peers yet. Its folder must not hold another pool. */
  public static LocalPool create(Path dir, PoolOptions options) {
    try {
      Files.createDirectories(dir.toAbsolutePath().resolve("..").normalize());
      Files.createDirectories(dir, permissions("rwx------"));
      if (existsIn(dir)
          || Files.exists(dir.resolve(KEY_FILE))
          || Files.exists(dir.resolve(LANES_FILE))) {
        throw new LocalPoolException(dir + " already holds a pool's files");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new LocalPool(dir, options);
  }

  /** Creates and founds a pool, and returns when all its peers are ready. */
  public static LocalPool start(Path dir, Lanes lanes, List<PeerSpec> specs, PoolOptions options) {
    LocalPool pool = create(dir, options);
    try {
      pool.found(lanes, specs);
      return pool;
    } catch (RuntimeException e) {
      pool.close();
      throw e;
    }
  }

  public static boolean existsIn(Path dir) {
    return Files.exists(dir.resolve(MANIFEST_FILE));
  }

  /** Takes charge of a pool that another process started. */
  public static LocalPool open(Path dir) {
    Manifest manifest;
    try {
      manifest = JSON.readValue(dir.resolve(MANIFEST_FILE).toFile(), Manifest.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (manifest.version() != FORMAT_VERSION) {
      throw new LocalPoolException(dir + " holds a pool of another version of allot");
    }
    var pool = new LocalPool(dir, manifest.options());
    pool.token = manifest.token();
    manifest.peers().forEach(pool::enlist);
    return pool;
  }

  /** Founds the pool from the first three peers, adds the rest, and waits until all are ready. */
  public void found(Lanes lanes, List<PeerSpec> specs) {
    if (specs.size() < FOUNDERS) {
      throw new LocalPoolException(
          "a pool needs at least " + FOUNDERS + " peers, as each task is stored on that many");
    }
    Path lanesFile = writeFoundingFiles(lanes);

    List<String> founders = IntStream.range(0, FOUNDERS).mapToObj(addresses::forPeers).toList();
    for (int i = 0; i < FOUNDERS; i++) {
      enrol(specs.get(i), founders.get(i), founders).start();
    }
    peers.forEach(LocalPeer::awaitServing);
    token =
        Program.run(
            List.of(
                "init",
                "--url",
                peer(0).url().toString(),
                "--key",
                keyFile().toString(),
                "--lanes",
                lanesFile.toString()));
    save();
    peers.forEach(LocalPeer::awaitReady);
    grow(specs.subList(FOUNDERS, specs.size()));
  }

  /** Adds peers, a few at a time, and waits until all are ready. */
  public List<LocalPeer> grow(List<PeerSpec> specs) {
    var added = new ArrayList<LocalPeer>();
    for (PeerSpec spec : specs) {
      if (added.size() >= MAX_STARTING) {
        added.get(added.size() - MAX_STARTING).awaitServing();
      }
      added.add(add(spec));
    }
    added.forEach(LocalPeer::awaitReady);
    return added;
  }

  /** Starts one more peer, and does not wait for it. */
  public synchronized LocalPeer add(PeerSpec spec) {
    LocalPeer peer = enrol(spec);
    peer.start();
    return peer;
  }

  /** Gives one more peer its addresses and folder, and leaves it to be started later. */
  public synchronized LocalPeer enrol(PeerSpec spec) {
    // The founders may all be down by now, so a newcomer also learns of a few peers that run.
    Stream<LocalPeer> running = peers.stream().filter(LocalPeer::isAlive).limit(FOUNDERS);
    List<String> seeds =
        Stream.concat(running, peers.stream().limit(FOUNDERS))
            .map(LocalPeer::address)
            .distinct()
            .toList();
    return enrol(spec, addresses.forPeers(peers.size()), seeds);
  }

  /** Every peer ever added, running or not, by index. */
  public List<LocalPeer> peers() {
    return List.copyOf(peers);
  }

  public LocalPeer peer(int index) {
    return peers.get(index);
  }

  public List<URI> urls() {
    return peers.stream().map(LocalPeer::url).toList();
  }

  /** The admin token. */
  public String token() {
    return token;
  }

  public Path keyFile() {
    return dir.resolve(KEY_FILE);
  }

  public Path dir() {
    return dir;
  }

  /** Kills every peer, and keeps the files. */
  @Override
  public synchronized void close() {
    peers.forEach(peer -> peer.process().ifPresent(ProcessHandle::destroyForcibly));
    peers.forEach(LocalPeer::kill);
  }

  /** Kills every peer and deletes the pool's own files, then its folder if that leaves it empty. */
  public synchronized void destroy() {
    destroyed = true;
    close();
    peers.forEach(LocalPeer::deleteFiles);
    Stream.of(KEY_FILE, LANES_FILE, MANIFEST_FILE).map(dir::resolve).forEach(Folders::delete);
    var _ = dir.toFile().delete();
  }

  private synchronized Path writeFoundingFiles(Lanes lanes) {
    save();
    Program.run(List.of("keygen", keyFile().toString()));
    return writePrivately(LANES_FILE, lanes);
  }

  private synchronized LocalPeer enrol(PeerSpec spec, String address, List<String> seeds) {
    String http = addresses.forClients();
    var arguments = new ArrayList<String>();
    arguments.addAll(List.of("--key", keyFile().toString(), "--listen", address, "--http", http));
    arguments.addAll(
        List.of("--join", String.join(",", seeds), "--slots", Integer.toString(spec.slots())));
    spec.labels().forEach(label -> arguments.add("--label=" + label));
    if (spec.zone() != null) {
      arguments.add("--zone=" + spec.zone());
    }
    arguments.add("--hide=" + dir);
    arguments.addAll(options.peerArguments());
    arguments.addAll(spec.arguments());

    LocalPeer peer = enlist(new LocalPeer.Plan(peers.size(), address, http, spec, arguments));
    save();
    return peer;
  }

  private LocalPeer enlist(LocalPeer.Plan plan) {
    var peer = new LocalPeer(plan, dir.resolve("peer-" + plan.index()), options);
    peers.add(peer);
    return peer;
  }

  /**
   * Every start saves first, so a thread that is still founding starts nothing after a clean-up.
   */
  private synchronized void save() {
    if (destroyed) {
      throw new LocalPoolException("the pool has been removed");
    }
    List<LocalPeer.Plan> plans = peers.stream().map(LocalPeer::plan).toList();
    writePrivately(MANIFEST_FILE, new Manifest(FORMAT_VERSION, token, options, plans));
  }

  private static FileAttribute<?> permissions(String modes) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(modes));
  }

  private Path writePrivately(String name, Object value) {
    try {
      Path draft = Files.createTempFile(dir, name, ".tmp", permissions("rw-------"));
      JSON.writeValue(draft.toFile(), value);
      return Files.move(draft, dir.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
