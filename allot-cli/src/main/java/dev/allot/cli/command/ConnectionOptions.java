package dev.allot.cli.command;

import dev.allot.api.Peers;
import dev.allot.cli.input.UserFiles;
import dev.allot.cli.local.LocalPool;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import dev.allot.node.Node;
import dev.allot.node.PoolKey;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * How a command finds its pool: by options, else the environment, else the pool of {@code allot
 * up}.
 */
public final class ConnectionOptions {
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
      return new AllotClient(config(host, keyFile));
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()));
    }
  }

  /** Calls that one peer and no other, with the credentials that the pool would get. */
  public AllotClient openAt(Peers.Peer peer, CommandHost host, @Nullable Path keyFile)
      throws IOException {
    boolean outOfReach =
        peer.url().startsWith("http://") && !peer.host().equals(Node.machineName());
    if (outOfReach || peer.url().isEmpty()) {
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

  private ClientConfig config(CommandHost host, @Nullable Path keyFile) throws IOException {
    var local = new LocalPools(host);
    List<URI> urls =
        Optional.ofNullable(url)
            .or(() -> host.variable("ALLOT_URL"))
            .map(ClientConfig::parseUrls)
            .or(() -> local.current().map(LocalPool::urls))
            .orElseThrow(
                () ->
                    new CommandException(
                        "no pool to talk to; set ALLOT_URL and ALLOT_TOKEN, or start one with `allot up`"));
    if (keyFile != null) {
      PoolKey key = PoolKey.load(keyFile);
      return new ClientConfig(urls, key.operatorToken(), key.certificatePem(), patience);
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
