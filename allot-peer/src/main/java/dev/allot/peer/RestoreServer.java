package dev.allot.peer;

import dev.allot.api.ApiException;
import dev.allot.env.PeerId;
import dev.allot.ledger.Counter;
import dev.allot.replication.ShardLog;
import dev.allot.routing.Router;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.shard.backup.BackupCodec;
import dev.allot.shard.backup.ShardLoader;
import dev.allot.shard.backup.SnapshotPage;
import dev.allot.view.PoolConfig;
import dev.allot.view.ShardRestore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Holds back the shards that wait for a backup's rows, and answers the calls that bring those. */
final class RestoreServer {
  private final Router router;
  private final BiConsumer<Integer, ShardLog> serve;
  private final Map<Integer, ShardLoader> loaders = new TreeMap<>();

  /** {@code serve} is given each shard once it may serve. */
  RestoreServer(Router router, BiConsumer<Integer, ShardLog> serve) {
    this.router = router;
    this.serve = serve;
  }

  void open(int shard, ShardLog log) {
    ShardLoader loader = new ShardLoader(shard, log);
    if (loader.needed(poolConfig())) {
      loaders.put(shard, loader);
      follow(shard, loader);
    } else {
      serve.accept(shard, log);
    }
  }

  void close(int shard) {
    loaders.remove(shard);
  }

  void viewChanged() {
    loaders.forEach(this::follow);
  }

  private void follow(int shard, ShardLoader loader) {
    loader.wipeIfObsolete(poolConfig(), () -> follow(shard, loader));
    if (!loader.needed(poolConfig())) {
      // A shard counts on all that it reads when it opens to be committed.
      loader.commit(
          () -> {
            if (!loader.needed(poolConfig()) && loaders.remove(shard, loader)) {
              serve.accept(shard, loader.log());
            }
          });
    }
  }

  /** Answers false if the call is for a shard that it does not hold back. */
  boolean receive(PeerId from, CallMessage.Call call) {
    ShardLoader loader = loaders.get(call.shard());
    if (loader != null) {
      Consumer<Response> reply =
          response -> router.send(from, new CallMessage.Answer(call.id(), response));
      try {
        answer(loader, call, reply);
      } catch (ApiException e) {
        reply.accept(new Response.Restored(0, 0, e.error()));
      }
    }
    return loader != null;
  }

  private void answer(ShardLoader loader, CallMessage.Call call, Consumer<Response> reply) {
    LongPredicate takes =
        backup ->
            loader.writable()
                && ShardRestore.awaiting(call.shard(), backup)
                    .equals(poolConfig().restoreOf(call.shard()));
    switch (call.request()) {
      case Request.LoadPage(long backup, byte[] page) when takes.test(backup) ->
          loader.load(
              backup,
              BackupCodec.decode(page, SnapshotPage.class, "rows"),
              pages -> reply.accept(new Response.Restored(pages, 0, null)));
      case Request.SealRestore(long backup, List<Counter> border) when takes.test(backup) ->
          loader.seal(border, toMintMs -> reply.accept(new Response.Restored(0, toMintMs, null)));
      default ->
          reply.accept(
              new Response.NotServed("shard " + call.shard() + " is being restored from a backup"));
    }
  }

  private PoolConfig poolConfig() {
    return router.view().poolConfig();
  }
}
