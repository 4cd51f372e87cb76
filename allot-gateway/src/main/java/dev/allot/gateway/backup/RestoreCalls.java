package dev.allot.gateway.backup;

import com.google.common.collect.Maps;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupPage;
import dev.allot.api.Outage;
import dev.allot.api.Reply;
import dev.allot.api.Setback;
import dev.allot.env.Countdown;
import dev.allot.env.Loop;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.call.Gather;
import dev.allot.gateway.call.WholeViews;
import dev.allot.gateway.lane.ConfigEditor;
import dev.allot.gateway.lane.Precondition;
import dev.allot.ledger.Account;
import dev.allot.ledger.Counter;
import dev.allot.ledger.Ledger;
import dev.allot.ledger.Mint;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import dev.allot.view.Setbacks;
import dev.allot.view.ShardOverview;
import dev.allot.view.ShardRestore;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Takes shards through a restore. The configuration says which wait for a backup. They are sent
 * their pages and sealed, and then one revision mints for them, begins an era and lets them all
 * serve.
 */
public final class RestoreCalls {
  private static final Pattern ID = Pattern.compile("[0-9a-f]{16}");

  private final Loop loop;
  private final RpcClient rpc;
  private final FreshViews fresh;
  private final WholeViews whole;
  private final ConfigEditor editor;
  private final Router router;

  public RestoreCalls(
      Loop loop,
      Router router,
      RpcClient rpc,
      FreshViews fresh,
      WholeViews whole,
      ConfigEditor editor) {
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
    this.fresh = fresh;
    this.whole = whole;
    this.editor = editor;
  }

  /**
   * Has shards wait for the backup, so that they serve nobody when they are forced. Answers with
   * those that now wait.
   */
  public void refill(
      SavedConfig saved, List<Integer> shards, Precondition condition, Reply<List<Integer>> reply) {
    editor.change(
        condition.guard(
            ConfigEditor.Edit.of(
                poolConfig -> {
                  View view = router.view();
                  if (view.isExcerpt()) {
                    throw new ApiException(
                        ApiError.Code.UNAVAILABLE,
                        "a worker-only peer cannot force a shard; ask a stable peer");
                  }
                  if (saved.pool() != view.pool() || saved.epoch() > view.epoch()) {
                    throw conflict(
                        "the backup is of another pool, and only a pool's own can refill its shards");
                  }
                  List<Integer> lacking = new ArrayList<>();
                  for (int shard : shards) {
                    BackupCalls.checkShard(view, shard);
                    Optional<ApiError> objection =
                        new ShardOverview(view).objectionToForcing(shard);
                    if (objection.isPresent()) {
                      throw new ApiException(objection.get());
                    }
                    if (view.shards().set(shard).waiting() != null
                        || poolConfig.awaitsBackup(shard)) {
                      lacking.add(shard);
                    } else if (!ShardRestore.awaiting(shard, saved.id()).isDoneIn(poolConfig)) {
                      throw conflict(
                          "shard "
                              + shard
                              + " is not waiting for its disks, and a restore never overwrites a shard");
                    }
                  }
                  return saved.refilling(poolConfig, lacking, loop.wallMs());
                })),
        reply.mapping(changed -> shards.stream().filter(changed::awaitsBackup).toList()));
  }

  public void load(
      String name, int shard, byte[] rows, Precondition condition, Reply<Integer> reply) {
    ShardRestore restore = ShardRestore.awaiting(shard, parse(name));
    Consumer<View> send =
        view -> {
          if (restore.isDoneIn(view.poolConfig())) {
            reply.ok(BackupPage.FINISHED);
            return;
          }
          if (!view.poolConfig().restores().contains(restore)) {
            throw conflict("shard " + shard + " does not wait for this backup");
          }
          call(
              shard,
              new Request.LoadPage(restore.backup(), rows),
              condition,
              reply.mapping(Response.Restored::pages));
        };
    if (router.view().poolConfig().restores().contains(restore)) {
      send.accept(router.view());
    } else {
      fresh.then(reply, send);
    }
  }

  private void call(
      int shard, Request request, Precondition condition, Reply<Response.Restored> reply) {
    rpc.call(
        shard,
        request,
        0,
        Response.Restored.class,
        answer -> {
          ApiError refusal = answer.refusal();
          if (refusal == null) {
            reply.ok(answer);
          } else if (refusal.equals(Response.Restored.NOT_EMPTY)) {
            ApiError named =
                new ApiError(refusal.code(), "shard " + shard + ": " + refusal.message());
            abandon(
                shard,
                condition,
                Reply.of(
                    poolConfig -> {
                      reply.fail(named);
                      abandonThoseWithRows(poolConfig, condition);
                    },
                    reply::fail));
          } else {
            reply.fail(refusal);
          }
        },
        failure -> reply.fail(failure.toError()));
  }

  /**
   * A caller stops at the first refusal, and others that it named may serve from their disks too.
   */
  private void abandonThoseWithRows(PoolConfig poolConfig, Precondition condition) {
    for (ShardRestore restore : poolConfig.restores()) {
      if (restore.pending()) {
        rpc.call(
            restore.shard(),
            new Request.LoadPage(restore.backup(), new byte[0]),
            0,
            Response.Restored.class,
            answer -> {
              if (Response.Restored.NOT_EMPTY.equals(answer.refusal())) {
                abandon(restore.shard(), condition, Reply.of(_ -> {}, _ -> {}));
              }
            },
            _ -> {});
      }
    }
  }

  /** The shard waits no longer, and deletes what it has been sent. */
  public void abandon(int shard, Precondition condition, Reply<PoolConfig> reply) {
    editor.change(
        condition.guard(
            (poolConfig, revision) ->
                whole.then(revision, view -> revision.ok(abandoning(shard, view, poolConfig)))),
        reply);
  }

  private Revision abandoning(int shard, View view, PoolConfig poolConfig) {
    Setbacks setbacks =
        poolConfig.setbacksWith(
            new Setback(Setback.Cause.RECOVER_SHARD, List.of(shard), null, loop.wallMs()));
    return Revision.ofRestore(
            new ShardRestore.Step(
                poolConfig.restores().stream()
                    .filter(each -> each.shard() != shard || !each.pending())
                    .toList(),
                Map.of(),
                nextEra(view, poolConfig)))
        .with(
            setbacks == null || !poolConfig.awaitsBackup(shard)
                ? null
                : setbacks.withoutRefillOf(shard));
  }

  public void finish(String name, Precondition condition, Reply<Boolean> reply) {
    long backup = parse(name);
    fresh.then(
        reply,
        view -> {
          List<ShardRestore> all =
              view.poolConfig().restores().stream()
                  .filter(each -> each.backup() == backup)
                  .toList();
          if (all.isEmpty()) {
            throw conflict("no shard waits for this backup");
          }
          if (all.stream().noneMatch(ShardRestore::pending)) {
            reply.ok(true);
          } else {
            new Finish(view, all.stream().filter(ShardRestore::pending).toList(), condition, reply)
                .readBorders();
          }
        });
  }

  private final class Finish {
    private final View view;
    private final List<ShardRestore> filled;
    private final Precondition condition;
    private final Reply<Boolean> reply;
    private final Ledger others = new Ledger();
    private final Map<Integer, Long> toMintMs = new TreeMap<>();

    Finish(View view, List<ShardRestore> filled, Precondition condition, Reply<Boolean> reply) {
      this.view = view;
      this.filled = filled;
      this.condition = condition;
      this.reply = reply;
    }

    void readBorders() {
      new Gather<>(
              rpc,
              Response.Audited.class,
              answer -> answer.audit().counters().forEach(others::merge))
          .inTurn(
              loop,
              Gather.everyShard(view, new Request.Audit()).stream()
                  .filter(question -> !view.poolConfig().awaitsBackup(question.shard()))
                  .toList(),
              away -> {
                if (away.isEmpty()) {
                  seal();
                } else {
                  reply.fail(
                      new ApiError(
                          ApiError.Code.UNAVAILABLE,
                          "a refill needs the ledgers of all other shards: "
                              + Outage.ofShards(away)));
                }
              });
    }

    private void seal() {
      List<ApiError> errors = new ArrayList<>();
      Countdown answers =
          new Countdown(
              filled.size(),
              () -> {
                if (errors.isEmpty()) {
                  editor.change(
                      condition.guard(
                          (poolConfig, revision) ->
                              whole.then(
                                  revision, latest -> revision.ok(opening(latest, poolConfig)))),
                      reply.mapping(_ -> true));
                } else {
                  reply.fail(errors.getFirst());
                }
              });
      for (ShardRestore restore : filled) {
        call(
            restore.shard(),
            new Request.SealRestore(restore.backup(), borderOf(restore.shard())),
            condition,
            Reply.of(
                answer -> {
                  toMintMs.put(restore.shard(), answer.toMintMs());
                  answers.done();
                },
                error -> {
                  errors.add(error);
                  answers.done();
                }));
      }
    }

    private List<Counter> borderOf(int shard) {
      Account root = Account.root(shard);
      return Stream.concat(
              Stream.of(view.poolConfig().mint().counter(shard)),
              others.counters().stream()
                  .filter(counter -> counter.from().equals(root) || counter.to().equals(root)))
          .toList();
    }

    private Revision opening(View latest, PoolConfig poolConfig) {
      if (!poolConfig.restores().containsAll(filled)) {
        throw new ApiException(
            ApiError.Code.UNAVAILABLE, "another call has changed this restore; try again");
      }
      long epoch = nextEra(latest, poolConfig);
      long era = poolConfig.lanes().recoveredIn(epoch).version();
      long startMs = Mint.founding(poolConfig.shardCount(), latest.slots()).mintedMs().getFirst();
      return Revision.ofRestore(
          new ShardRestore.Step(
              poolConfig.restores().stream()
                  .filter(
                      each ->
                          each.pending()
                              || filled.stream().noneMatch(one -> one.shard() == each.shard()))
                  .map(
                      each ->
                          filled.contains(each)
                              ? poolConfig.finishedRestore(
                                  each.shard(), each.backup(), era, loop.wallMs())
                              : each)
                  .toList(),
              new TreeMap<>(Maps.transformValues(toMintMs, units -> units + startMs)),
              epoch));
    }
  }

  /** The epoch that names it: that of the next view, unless a later one has named an era. */
  private static long nextEra(View view, PoolConfig poolConfig) {
    return Math.max(view.epoch(), poolConfig.lanes().epochOfEra()) + 1;
  }

  private static long parse(String name) {
    if (!ID.matcher(name).matches()) {
      throw ApiException.invalid("backup: this is not the id of a backup");
    }
    return HexFormat.fromHexDigitsToLong(name);
  }

  private static ApiException conflict(String message) {
    return new ApiException(ApiError.Code.CONFLICT, message);
  }
}
