package dev.allot.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Times;
import dev.allot.cli.input.UserFiles;
import dev.allot.cli.local.LocalPool;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import dev.allot.node.Node;
import dev.allot.node.PoolKey;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * How a command finds its pool: by options, else the environment, else the pool of {@code allot
 * up}.
 */
public final class ConnectionOptions {
  private static final int MOST_SPARES = 8;

  @Option(
      names = "--url",
      paramLabel = "URL,...",
      description = "Peers to call. Default: ALLOT_URL, or the pool of `allot up`.")
  public @Nullable String url;

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      description = "How long to keep trying while the pool cannot serve. Default: 30s.")
  Duration patience = ClientConfig.DEFAULT_PATIENCE;

  public AllotClient open(CommandHost host) throws IOException {
    return open(host, null);
  }

  /** With the pool key, the command acts as the operator and needs neither token nor CA file. */
  public AllotClient open(CommandHost host, @Nullable Path keyFile) throws IOException {
    try {
      // The pool of `allot up` does not come back by itself.
      boolean isLocal = url == null && host.variable("ALLOT_URL").isEmpty();
      return new AllotClient(config(host, keyFile), isLocal ? null : cause -> sayWait(host, cause));
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()));
    }
  }

  private void sayWait(CommandHost host, String cause) {
    String limit = Times.format(patience.toMillis());
    new PrintStream(host.stdio().err(), true, UTF_8)
        .println("allot: " + Text.printable(cause) + "; trying again for up to " + limit);
  }

  /** Fails unless it is that very peer which answers the client. */
  public static PoolStatus statusOf(Peers.Peer peer, AllotClient client) {
    PoolStatus status = client.status();
    if (!status.peer().equals(peer.id())) {
      throw new CommandException(
          "another peer answers at %s. Try again if it has just restarted; otherwise correct its --http-name"
              .formatted(peer.url()));
    }
    return status;
  }

  /** Calls that one peer and no other, with the credentials that the pool would get. */
  public AllotClient openAt(Peers.Peer peer, CommandHost host, @Nullable Path keyFile)
      throws IOException {
    if (!inReach(peer, Node.machineName())) {
      throw new CommandException(
          "that peer serves clients on its own machine only; run this on " + peer.host());
    }
    try {
      ClientConfig pool = config(host, keyFile);
      return new AllotClient(
          new ClientConfig(
              ClientConfig.parseUrls(peer.url()), pool.token(), pool.caPem(), patience));
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()));
    }
  }

  /** Also calls some of these peers, for a command that must outlast those that it was given. */
  public AllotClient openWithSpares(
      List<Peers.Peer> spares, CommandHost host, @Nullable Path keyFile) throws IOException {
    ClientConfig pool = config(host, keyFile);
    String machine = Node.machineName();
    Stream<URI> more =
        spares.stream()
            .filter(peer -> !peer.workerOnly() && inReach(peer, machine))
            .limit(MOST_SPARES)
            .map(peer -> URI.create(peer.url()));
    List<URI> urls = Stream.concat(pool.urls().stream(), more).distinct().toList();
    return new AllotClient(new ClientConfig(urls, pool.token(), pool.caPem(), patience));
  }

  private static boolean inReach(Peers.Peer peer, String machine) {
    return !peer.url().isEmpty()
        && (!peer.url().startsWith("http://") || peer.host().equals(machine));
  }

  private ClientConfig config(CommandHost host, @Nullable Path keyFile) throws IOException {
    var local = new LocalPools(host);
    List<URI> urls =
        Optional.ofNullable(url)
            .or(() -> host.variable("ALLOT_URL"))
            .map(ClientConfig::parseUrls)
            .or(() -> local.current().map(LocalPool::stableUrls))
            .orElseThrow(
                () ->
                    new CommandException(
                        "no pool to talk to; set ALLOT_URL and ALLOT_TOKEN, or start one with `allot up`"));
    if (keyFile != null) {
      PoolKey key = PoolKey.load(keyFile);
      return new ClientConfig(urls, key.operatorToken(), key.certificatePem(), patience);
    }
    // A team's token that failed to arrive must not turn into the local pool's admin token.
    if (host.environment().containsKey("ALLOT_TOKEN") && host.variable("ALLOT_TOKEN").isEmpty()) {
      throw new CommandException("ALLOT_TOKEN is empty; give it a token, or unset it");
    }
    // The local pool's token goes to the local pool alone.
    String token =
        host.variable("ALLOT_TOKEN")
            .or(
                () ->
                    local
                        .current()
                        .filter(pool -> pool.urls().containsAll(urls))
                        .map(LocalPool::token))
            .orElseThrow(
                () ->
                    new CommandException(
                        "ALLOT_TOKEN is not set; `allot init` printed the admin's"));
    Optional<String> caFile = host.variable("ALLOT_CA");
    String caPem = caFile.isPresent() ? UserFiles.readText(Path.of(caFile.get())) : null;
    return new ClientConfig(urls, token, caPem, patience);
  }
}
