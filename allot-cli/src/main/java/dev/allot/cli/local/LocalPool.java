package dev.allot.cli.local;

import dev.allot.api.Lanes;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A pool of peer processes on this machine. Another process can {@link #open} it by its folder. Any
 * thread may use it.
 */
public final class LocalPool implements AutoCloseable {
  public static final int FOUNDERS = 3;

  /** More starting JVMs than this would starve the peers that already run. */
  private static final int MAX_STARTING =
      Math.max(4, Runtime.getRuntime().availableProcessors() / 2);

  private final PoolFolder folder;
  private final PoolOptions options;
  private final Addresses addresses;
  private final List<LocalPeer> peers = new CopyOnWriteArrayList<>();
  private volatile String token = "";
  private boolean destroyed;

  private LocalPool(PoolFolder folder, PoolOptions options) {
    this.folder = folder;
    this.options = options;
    this.addresses = new Addresses(options.ownHosts());
  }

  /** A pool with no peers yet. Its folder must not hold another pool. */
  public static LocalPool create(Path dir, PoolOptions options) {
    var folder = new PoolFolder(dir);
    folder.create();
    return new LocalPool(folder, options);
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
    return new PoolFolder(dir).hasManifest();
  }

  /** Takes charge of a pool that another process started. */
  public static LocalPool open(Path dir) {
    var folder = new PoolFolder(dir);
    PoolFolder.Manifest manifest = folder.readManifest();
    var pool = new LocalPool(folder, manifest.options());
    pool.token = manifest.token();
    manifest.peers().forEach(pool::enlist);
    return pool;
  }

  /**
   * Founds the pool from the first three stable peers, adds the rest, and waits until all are
   * ready.
   */
  public void found(Lanes lanes, List<PeerSpec> specs) {
    List<Integer> founders =
        IntStream.range(0, specs.size())
            .filter(i -> !specs.get(i).workerOnly())
            .limit(FOUNDERS)
            .boxed()
            .toList();
    if (founders.size() < FOUNDERS) {
      throw new LocalPoolException(
          "a pool needs at least " + FOUNDERS + " peers, as each task is stored on that many");
    }
    Path lanesFile = writeFoundingFiles(lanes);

    List<String> seeds = founders.stream().map(addresses::forPeers).toList();
    int enrolled = founders.getLast() + 1;
    for (int i = 0; i < enrolled; i++) {
      if (founders.contains(i)) {
        enrol(specs.get(i), seeds.get(founders.indexOf(i)), seeds).start();
      } else {
        enrol(specs.get(i), addresses.forPeers(i), seeds);
      }
    }
    stablePeers().forEach(LocalPeer::awaitServing);
    token = init(lanesFile);
    save();
    stablePeers().forEach(LocalPeer::awaitReady);
    startInTurn(
        IntStream.range(0, specs.size()).filter(i -> !founders.contains(i)),
        i -> i < enrolled ? peer(i) : enrol(specs.get(i)));
  }

  /** Gives one more peer its addresses and folder, and leaves it to be started later. */
  public synchronized LocalPeer enrol(PeerSpec spec) {
    // The founders may all be down by now, so a newcomer also learns of a few peers that run.
    Stream<LocalPeer> running = stablePeers().filter(LocalPeer::isAlive).limit(FOUNDERS);
    List<String> seeds =
        Stream.concat(running, stablePeers().limit(FOUNDERS))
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

  private Stream<LocalPeer> stablePeers() {
    return peers.stream().filter(peer -> !peer.plan().spec().workerOnly());
  }

  /** The ones to give to clients, as workers may vanish. */
  public List<URI> stableUrls() {
    return stablePeers().map(LocalPeer::url).toList();
  }

  public List<URI> urls() {
    return peers.stream().map(LocalPeer::url).toList();
  }

  /** Keeps the token that has replaced the admin's. */
  public void keepToken(String replacement) {
    token = replacement;
    save();
  }

  /** The admin token. */
  public String token() {
    return token;
  }

  public Path keyFile() {
    return folder.keyFile();
  }

  public Path dir() {
    return folder.path();
  }

  /** Kills every peer, and keeps the files. */
  @Override
  public synchronized void close() {
    peers.forEach(peer -> peer.process().ifPresent(ProcessHandle::destroyForcibly));
    peers.forEach(LocalPeer::kill);
    Waiting.until(() -> peers.stream().allMatch(LocalPeer::cleanUp), LocalPeer.CLEAN_UP_LIMIT);
  }

  /** Kills every peer and deletes the pool's own files, then its folder if that leaves it empty. */
  public synchronized void destroy() {
    destroyed = true;
    close();
    peers.forEach(LocalPeer::deleteFiles);
    folder.delete();
  }

  /** Returns the admin token. */
  private String init(Path lanesFile) {
    return Program.run(
        List.of(
            "init",
            "--url=" + stableUrls().getFirst(),
            "--key=" + keyFile(),
            "--lanes=" + lanesFile));
  }

  /** Adds peers, a few at a time, and waits until all are ready. */
  public void grow(List<PeerSpec> specs) {
    startInTurn(IntStream.range(0, specs.size()), i -> enrol(specs.get(i)));
  }

  private void startInTurn(IntStream numbers, IntFunction<LocalPeer> enrolled) {
    var added = new ArrayList<LocalPeer>();
    for (int number : numbers.toArray()) {
      if (added.size() >= MAX_STARTING) {
        added.get(added.size() - MAX_STARTING).awaitServing();
      }
      added.add(start(enrolled.apply(number)));
    }
    added.forEach(LocalPeer::awaitReady);
  }

  private synchronized LocalPeer start(LocalPeer peer) {
    save();
    peer.start();
    return peer;
  }

  private synchronized Path writeFoundingFiles(Lanes lanes) {
    save();
    Program.run(List.of("keygen", keyFile().toString()));
    return folder.writeLanes(lanes);
  }

  private synchronized LocalPeer enrol(PeerSpec spec, String address, List<String> seeds) {
    String http = addresses.forClients();
    var arguments = new ArrayList<String>();
    arguments.addAll(List.of("--key", keyFile().toString(), "--listen", address, "--http", http));
    arguments.addAll(List.of("--join", String.join(",", seeds), "--hide=" + dir()));
    arguments.addAll(spec.offer());
    arguments.addAll(options.peerArguments());
    arguments.addAll(spec.arguments());

    LocalPeer peer = enlist(new LocalPeer.Plan(peers.size(), address, http, spec, arguments));
    save();
    return peer;
  }

  private LocalPeer enlist(LocalPeer.Plan plan) {
    var peer = new LocalPeer(plan, folder.ofPeer(plan.index()), options);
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
    folder.writeManifest(token, options, peers.stream().map(LocalPeer::plan).toList());
  }
}
