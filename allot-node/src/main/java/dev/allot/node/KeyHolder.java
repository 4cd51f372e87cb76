package dev.allot.node;

import dev.allot.env.PeerConfig;
import dev.allot.env.Sealer;
import dev.allot.filestore.CopyHolder;
import dev.allot.filestore.NoFileStore;
import dev.allot.filestore.PeerFiles;
import dev.allot.node.api.ExecRoutes;
import dev.allot.node.api.FileRoutes;
import dev.allot.node.api.ImageTags;
import dev.allot.node.api.Routes;
import dev.allot.node.api.StoredSecrets;
import dev.allot.node.desk.Desk;
import dev.allot.node.desk.DeskClient;
import dev.allot.node.desk.WorkerAuthority;
import dev.allot.node.http.AttemptTokens;
import dev.allot.node.http.HttpServer;
import dev.allot.node.http.Route;
import dev.allot.node.http.Tokens;
import dev.allot.node.loop.NettyLoop;
import dev.allot.node.page.Page;
import dev.allot.node.tls.HttpsCertificates;
import dev.allot.node.tls.PeerTls;
import dev.allot.view.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The front of a peer that has the pool key: the API, the file store, and the desk for workers. */
final class KeyHolder implements Front {
  private final KeyFile keys;
  private final HttpEndpoint endpoint;
  private final StoredSecrets secrets;
  private final WorkerAuthority authority;

  KeyHolder(KeyFile keys, HttpEndpoint endpoint) {
    this.keys = keys;
    this.endpoint = endpoint;
    secrets = new StoredSecrets(keys::sealingKeys);
    authority = new WorkerAuthority(() -> keys.key().identities(), secrets);
  }

  @Override
  public PeerTls.Keyring keyring() {
    return authority;
  }

  @Override
  public Sealer sealer() {
    return secrets;
  }

  @Override
  public PeerConfig peerConfig(NodeConfig config, String machine) throws IOException {
    return config.peerConfig(machine, endpoint);
  }

  @Override
  public void serve(Started node) throws IOException {
    NodeConfig config = node.config();
    NettyLoop loop = node.loop();
    PeerSnapshot snapshot = node.snapshot();
    var wrapper = new KeyWrapper(secrets, node.peer(), snapshot);
    Runnable followView =
        () -> {
          wrapper.readView();
          View view = node.peer().view();
          if (view != null) {
            authority.follow(view.poolConfig(), node.peer().dateMs());
          } else {
            authority.awaitView();
          }
        };
    loop.execute(() -> loop.closeEveryTurnWith(followView));
    loop.execute(() -> loop.everyMs(KeyWrapper.PERIOD_MS, wrapper::tick));

    PeerFiles files = null;
    if (config.files() != null) {
      files =
          new PeerFiles(
              config.files(), node.cacheFolder(), config.workerOnly(), node.facts(), node.log());
      node.own().accept(files);
    }
    node.runner().useFileStore(files == null ? new NoFileStore() : files);
    node.copyOutput(authority, files == null ? null : files.copies());
    if (!config.workerOnly()) {
      var desk =
          new Desk(
              authority,
              () -> node.facts().onLatestView(followView),
              files == null ? null : files.newDesk(),
              new CopyHolder(
                  node.runner().heldOutput(),
                  files == null ? null : files.output(),
                  node.facts(),
                  node.log()),
              node.log());
      node.network().streams().serveDeskWith(desk::serve);
      Runnable tellDesk =
          () -> {
            View view = node.peer().view();
            if (view != null) {
              desk.follow(view);
            }
          };
      loop.execute(() -> loop.closeEveryTurnWith(tellDesk));
    }
    List<Route> routes =
        new ArrayList<>(
            Routes.all(
                node.metrics(),
                snapshot::ready,
                snapshot::ownerHint,
                limit -> node.departure().drain(limit, config.grace()),
                () -> wrapper.onceWrapped(keys.key().ids()),
                keys::operatorTokens,
                secrets,
                new FileRoutes(files),
                new ImageTags(config.images().registries()),
                new ExecRoutes(node.network().streams()::dial)));
    routes.addAll(Page.routes());

    var tokens =
        new Tokens(
            node.pool(),
            keys::operatorTokens,
            snapshot::adminTokenHash,
            snapshot::isTeamToken,
            node.peer()::cutOff);
    tokens.admitAttempts(new AttemptTokens(secrets, snapshot::view));
    var http = new HttpServer(routes, tokens, snapshot::slow, node.metrics(), node.log());
    node.own().accept(http);
    var tls =
        endpoint.secure()
            ? HttpsCertificates.serving(() -> keys.key().identity(), endpoint.hosts())
            : null;
    String url = http.listen(config.http(), tls);
    if (config.workerOnly()) {
      closeAtLevel7(node, http, files, () -> wrapper.onceWrapped(keys.key().ids()));
    }
    keys.follow();
    node.log().say("listening for peers on " + config.listen() + " and for clients on " + url);
    if (!config.workerOnly()) {
      RouteWarmUp.inBackground(routes, node.log());
    }
  }

  /** Peers of level 6 accept only the pool key, and their clients may call a worker. */
  private void closeAtLevel7(
      Started node, HttpServer http, @Nullable PeerFiles files, Supplier<List<String>> keyIds)
      throws IOException {
    var desks = new DeskClient(node.config().listen(), node.config().join());
    node.own().accept(desks);
    List<Route> left = new ArrayList<>(node.routesOfWorker());
    left.add(Routes.keysOfWorker(() -> String.valueOf(node.snapshot().self()), keyIds));
    Runnable followView =
        () -> {
          View view = node.peer().view();
          if (view == null || node.peer().credential() == null) {
            return;
          }
          desks.follow(view, node.peer().id());
          if (!authority.signsForItself()) {
            authority.signForItself();
            http.serveOnly(left, Routes.NO_API);
            if (files != null) {
              files.listInputsThrough(call -> desks.useFiles(authority, call));
            }
          }
        };
    node.loop().execute(() -> node.loop().closeEveryTurnWith(followView));
  }
}
