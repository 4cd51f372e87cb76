package dev.allot.gateway.backup;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupHead;
import dev.allot.api.BackupPage;
import dev.allot.api.Reply;
import dev.allot.codec.Codec;
import dev.allot.env.Context;
import dev.allot.gateway.call.FreshViews;
import dev.allot.membership.Membership;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.backup.BackupCodec;
import dev.allot.shard.backup.ShardSnapshots;
import dev.allot.shard.model.KeptResults;
import dev.allot.view.AuditRecord;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.View;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads what a backup holds. The gateway keeps nothing, so each call may go to another peer. */
public final class BackupCalls {
  private static final Pattern CURSOR = Pattern.compile("([0-9a-f]{16})-([1-9][0-9]{0,8})");
  private static final ApiError SNAPSHOT_LOST =
      new ApiError(
          ApiError.Code.CURSOR_EXPIRED,
          "after: the snapshot is gone, as the shard has moved, or it was not read for two minutes; read it from its start");

  private final Context context;
  private final Router router;
  private final RpcClient rpc;
  private final FreshViews fresh;
  private final Membership membership;

  public BackupCalls(
      Context context, Router router, RpcClient rpc, FreshViews fresh, Membership membership) {
    this.membership = membership;
    this.context = context;
    this.router = router;
    this.rpc = rpc;
    this.fresh = fresh;
  }

  public void head(Reply<BackupHead> reply) {
    fresh.then(
        reply,
        view -> {
          var saved =
              new SavedConfig(
                  context.random().nextLong(1, Long.MAX_VALUE),
                  view.pool(),
                  view.epoch(),
                  view.poolConfig(),
                  context.loop().wallMs());
          reply.ok(
              new BackupHead(
                  nameOf(view),
                  view.shards().count(),
                  context.loop().wallMs(),
                  BackupCodec.encode(saved),
                  auditMarkOf(view),
                  null,
                  view.poolConfig().hasFileStore()));
        });
  }

  /**
   * Entries leave oldest first. If there are none, any number may come and go in later epochs, but
   * for those that backups begin themselves.
   */
  private static String auditMarkOf(View view) {
    List<AuditRecord> entries = view.poolConfig().audit();
    Object oldest =
        entries.isEmpty()
            ? view.epoch() - view.poolConfig().heldBackups().count()
            : entries.getFirst().stamp();
    return HexFormat.of().formatHex(Codec.PLAIN.encode(oldest));
  }

  public void page(String pool, int shard, @Nullable String after, Reply<BackupPage> reply) {
    // A restored pool takes its original's tokens, so a client's URLs may lead to both.
    if (!pool.equals(nameOf(router.view()))) {
      throw new ApiException(
          ApiError.Code.CONFLICT,
          "pool: this peer is in another pool; give the URLs of one pool only");
    }
    checkShard(router.view(), shard);
    Request.ReadSnapshot request = after == null ? new Request.ReadSnapshot(0, 0) : parse(after);
    rpc.call(
        shard,
        request,
        0,
        Response.SnapshotRead.class,
        answer -> {
          ShardSnapshots.Read read = answer.read();
          if (read == null) {
            reply.fail(SNAPSHOT_LOST);
          } else {
            String next = HexFormat.of().toHexDigits(read.snapshot()) + "-" + (request.page() + 1);
            reply.ok(new BackupPage(read.page(), read.last() ? null : next));
          }
        },
        failure -> reply.fail(failure.toError()));
  }

  public void latestView(Reply<View> reply) {
    fresh.then(reply, reply::ok);
  }

  /** If the pool does not hear of it, it keeps too much until the next backup. */
  public void savedWithFiles(Reply<Boolean> reply) {
    fresh.then(
        reply,
        view -> {
          if (view.poolConfig().heldBackups().any()) {
            membership.propose(new ConfigAmendment.BackupsReleased());
          }
          reply.ok(true);
        });
  }

  public void keptResults(int shard, KeptResults.Query query, Reply<KeptResults.Page> reply) {
    rpc.call(
        shard,
        new Request.ListKept(query),
        0,
        Response.KeptListed.class,
        answer -> reply.ok(answer.page()),
        failure -> reply.fail(failure.toError()));
  }

  static void checkShard(View view, int shard) {
    if (shard < 0 || shard >= view.shards().count()) {
      throw new ApiException(ApiError.Code.NOT_FOUND, "there is no shard " + shard);
    }
  }

  private static String nameOf(View view) {
    return HexFormat.of().toHexDigits(view.pool());
  }

  private static Request.ReadSnapshot parse(String cursor) {
    Matcher parts = CURSOR.matcher(cursor);
    if (!parts.matches()) {
      throw ApiException.invalid("after: this is no cursor of a backup");
    }
    return new Request.ReadSnapshot(
        HexFormat.fromHexDigitsToLong(parts.group(1)), Integer.parseInt(parts.group(2)));
  }
}
