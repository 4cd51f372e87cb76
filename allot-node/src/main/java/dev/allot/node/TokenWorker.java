package dev.allot.node;

import dev.allot.env.Credential;
import dev.allot.env.PeerConfig;
import dev.allot.env.Sealer;
import dev.allot.filestore.WorkerFiles;
import dev.allot.log.Log;
import dev.allot.node.api.Routes;
import dev.allot.node.desk.DeskClient;
import dev.allot.node.desk.OwnCredential;
import dev.allot.node.http.HttpServer;
import dev.allot.node.http.Tokens;
import dev.allot.node.tls.PeerTls;
import dev.allot.view.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.function.Consumer;

/** The front of a worker that joins by token. It has no key but its own, and serves no API. */
record TokenWorker(OwnCredential credential, NodeConfig.Joining options) implements Front {
  /** A folder that is used with the pool key again is a new peer's. */
  static void forgetUnlessJoining(NodeConfig config) throws IOException {
    if (config.joining() == null) {
      Files.deleteIfExists(config.data().resolve(OwnCredential.FILE));
    }
  }

  /** On its first start, it waits until the pool has given it a certificate. */
  static TokenWorker join(
      NodeConfig config,
      NodeConfig.Joining options,
      boolean hasRuns,
      Consumer<AutoCloseable> own,
      Log log)
      throws IOException {
    var desks = new DeskClient(config.listen(), config.join());
    own.accept(desks);
    try {
      var credential =
          new OwnCredential(config.data(), config.key(), options.ca(), hasRuns, desks, log);
      own.accept(credential);
      return new TokenWorker(credential, options);
    } catch (OwnCredential.Refused e) {
      throw new MisconfiguredException(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public PeerTls.Keyring keyring() {
    return credential;
  }

  @Override
  public Sealer sealer() {
    return Sealer.NONE;
  }

  @Override
  public PeerConfig peerConfig(NodeConfig config, String machine) throws IOException {
    return config.peerConfig(machine, credential.grant());
  }

  @Override
  public void serve(Started node) throws IOException {
    NodeConfig config = node.config();
    node.loop().execute(() -> node.loop().closeEveryTurnWith(() -> credential.follow(node.peer())));
    credential.keepRenewed(node.departure()::expel);
    var files =
        new WorkerFiles(
            credential, node.cacheFolder(), options.cacheBytes(), node.facts(), node.log());
    node.own().accept(files);
    node.runner().useFileStore(files);
    node.copyOutput(credential, files.copies());

    String probes = "";
    if (config.http().port() != 0) {
      var nobody = new Tokens(node.pool(), List::of, () -> null, _ -> false, () -> false);
      var http = new HttpServer(List.of(), nobody, () -> false, node.metrics(), node.log());
      http.serveOnly(node.routesOfWorker(), Routes.NO_API);
      node.own().accept(http);
      probes = " and for probes on " + http.listen(config.http(), null);
    }
    Credential own = credential.grant().credential();
    node.log()
        .say(
            "listening for peers on %s%s, as the disk %s of the join token '%s'"
                .formatted(config.listen(), probes, Member.diskName(own.disk()), own.token()));
  }
}
