package dev.allot.peer;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.AuditAction;
import dev.allot.api.BackupHead;
import dev.allot.api.BackupPage;
import dev.allot.api.Reply;
import dev.allot.gateway.BackupApi;
import dev.allot.gateway.backup.SavedConfig;
import dev.allot.gateway.lane.Precondition;
import dev.allot.shard.model.KeptResults;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hands the calls of a backup or a restore to the present incarnation. */
record PeerBackups(PeerApi api, Supplier<Incarnation> present, Precondition condition)
    implements BackupApi {
  @Override
  public void head(Reply<BackupHead> reply) {
    api.serve(reply, (gateway, once) -> gateway.backups.head(once));
  }

  @Override
  public void page(String pool, int shard, @Nullable String after, Reply<BackupPage> reply) {
    api.serve(
        reply,
        (gateway, once) -> {
          gateway.backups.page(pool, shard, after, once);
          // Shard 0 is often read twice.
          if (after == null
              && shard
                  == requireNonNull(present.get().duties()).router.view().shards().count() - 1) {
            api.note(AuditAction.POOL_BACKUP, "");
          }
        });
  }

  @Override
  public void latestView(Reply<View> reply) {
    api.serve(reply, (gateway, once) -> gateway.backups.latestView(once));
  }

  @Override
  public void savedWithFiles(Reply<Boolean> reply) {
    api.serve(reply, (gateway, once) -> gateway.backups.savedWithFiles(once));
  }

  @Override
  public void keptResults(int shard, KeptResults.Query query, Reply<KeptResults.Page> reply) {
    api.serve(reply, (gateway, once) -> gateway.backups.keptResults(shard, query, once));
  }

  @Override
  public void found(byte[] state, Reply<String> reply) {
    Incarnation life = present.get();
    api.run(
        reply,
        once -> {
          SavedConfig saved = SavedConfig.decode(state);
          life.membership.found(
              saved.founding(
                  life.config.release(), life.stamps.next(condition), life.context.random()),
              once.mapping(_ -> saved.name()));
        });
  }

  @Override
  public void refill(byte[] state, List<Integer> shards, Reply<String> reply) {
    api.serve(
        reply,
        (gateway, once) -> {
          SavedConfig saved = SavedConfig.decode(state);
          gateway.restores.refill(
              saved,
              shards,
              condition,
              Reply.of(waiting -> force(waiting, saved, once), once::fail));
        });
  }

  /** A conflict means that the shard has been forced already. */
  private void force(List<Integer> shards, SavedConfig saved, Reply<String> reply) {
    Incarnation life = present.get();
    List<ApiError> errors = new ArrayList<>();
    shards.forEach(
        shard ->
            life.replication.forceRecovery(
                shard, true, life.stamps.next(condition), Reply.of(_ -> {}, errors::add)));
    errors.stream()
        .filter(error -> error.code() != ApiError.Code.CONFLICT)
        .findFirst()
        .ifPresentOrElse(reply::fail, () -> reply.ok(saved.name()));
  }

  @Override
  public void load(String backup, int shard, byte[] rows, Reply<Integer> reply) {
    api.serve(
        reply, (gateway, once) -> gateway.restores.load(backup, shard, rows, condition, once));
  }

  @Override
  public void finish(String backup, Reply<Boolean> reply) {
    api.serve(reply, (gateway, once) -> gateway.restores.finish(backup, condition, once));
  }
}
