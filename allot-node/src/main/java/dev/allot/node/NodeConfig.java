package dev.allot.node;

import static java.util.Objects.requireNonNullElse;

import com.google.common.net.InetAddresses;
import dev.allot.env.Address;
import dev.allot.env.Credential;
import dev.allot.env.NodeId;
import dev.allot.env.PeerConfig;
import dev.allot.env.Release;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.ExecConfig;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.image.PeerImages;
import dev.allot.exec.isolation.Exposure;
import dev.allot.exec.isolation.HidingRules;
import dev.allot.filestore.FolderStore;
import dev.allot.filestore.PeerFiles;
import dev.allot.node.disk.NodeIdFile;
import dev.allot.node.tls.WorkerGrant;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an operator says about a peer process.
 *
 * @param key the pool key's file, or the join token's if there is a {@code joining}
 * @param data the folder that holds everything the peer keeps
 * @param nodeName what the node id is made from, if the operator has given it
 * @param nodeIdFile what it is made from otherwise
 * @param advertise the address that other peers dial, if it is not {@code listen}
 * @param http a worker that joins by token serves nothing if its port is 0
 * @param httpNames further names and addresses by which clients reach {@code http}
 * @param devices the names of its devices, by kind
 * @param grace how long running tasks get to finish after SIGTERM
 * @param hide what tasks must not read, besides the key and the data folder
 * @param isolate false if the operator opts out of isolating tasks
 * @param taskUsers the accounts that tasks run under if the peer is root
 * @param healthCheck a program that fails while the machine is unfit for tasks
 * @param recordRuns a file to which every run's start and end is appended, for benchmarks
 * @param files null if the pool has no file store
 * @param notifyProgram sends the notices of the jobs whose homes this peer owns
 */
public record NodeConfig(
    Path key,
    Path data,
    @Nullable String nodeName,
    Path nodeIdFile,
    Address listen,
    @Nullable Address advertise,
    Address http,
    List<String> httpNames,
    List<Address> join,
    int slots,
    List<String> labels,
    Map<String, List<String>> devices,
    String zone,
    boolean workerOnly,
    Duration grace,
    List<Path> hide,
    boolean isolate,
    TaskUsers taskUsers,
    TaskLimits taskLimits,
    @Nullable Path healthCheck,
    @Nullable Path recordRuns,
    PeerFiles.@Nullable Config files,
    PeerImages.Config images,
    @Nullable Path notifyProgram,
    @Nullable Joining joining) {
  /**
   * What only a worker has that joins by token.
   *
   * @param ca the pool's certificate, by which it knows to whom it may show the token
   */
  public record Joining(Path ca, @Nullable Long cacheBytes) {}

  void checkAddresses() throws MisconfiguredException {
    if (isWildcard(advertised())) {
      throw new MisconfiguredException(
          "other peers cannot dial "
              + advertised()
              + "; name this machine with --advertise HOST:PORT");
    }
    if (listen.port() == http.port()
        && (listen.host().equals(http.host()) || isWildcard(listen) || isWildcard(http))) {
      throw new MisconfiguredException("--listen and --http need different ports");
    }
  }

  /** Call it once the data folder exists. */
  void checkHiddenPaths() throws IOException {
    String objection = HidingRules.objection(execConfig());
    if (objection != null) {
      throw new MisconfiguredException(objection);
    }
    Exposure.requireHidden(data);
  }

  private static boolean isWildcard(Address address) {
    return InetAddresses.isInetAddress(address.host())
        && InetAddresses.forString(address.host()).isAnyLocalAddress();
  }

  ExecConfig execConfig() {
    List<Path> hidden = new ArrayList<>(List.of(key, data));
    hidden.addAll(hide);
    hidden.addAll(images.registries().credentials().values());
    // Modes guard root's store. Each launch looks at hidden paths, and would hang with a file
    // server.
    if (!TaskUser.PEER_IS_ROOT
        && files != null
        && files.store() instanceof FolderStore(Path folder)) {
      hidden.add(folder);
    }
    return new ExecConfig(
        data.resolve("tasks"), key, hidden, slots, isolate, taskUsers, taskLimits);
  }

  Address advertised() {
    return requireNonNullElse(advertise, listen);
  }

  /** The data folder must exist. */
  PeerConfig peerConfig(String host, HttpEndpoint endpoint) throws IOException {
    return peerConfig(host, endpoint.url(), endpoint.ownUrl(), null);
  }

  /** It lists no URL, so that no client sends it a token. */
  PeerConfig peerConfig(String host, WorkerGrant grant) throws IOException {
    PeerConfig config = peerConfig(host, "", null, grant.credential());
    String excess = grant.bounds().excess(slots, labels, config.deviceCounts());
    if (excess != null) {
      throw new MisconfiguredException("the pool refuses this worker, as " + excess);
    }
    return config;
  }

  private PeerConfig peerConfig(
      String host, String url, @Nullable String ownUrl, @Nullable Credential credential)
      throws IOException {
    NodeId node = nodeName == null ? new NodeIdFile(nodeIdFile).idOf(data) : NodeId.named(nodeName);
    return new PeerConfig(
        advertised(),
        join,
        slots,
        labels,
        zone,
        host,
        url,
        devices,
        node,
        workerOnly,
        Release.OWN,
        ownUrl,
        credential);
  }
}
