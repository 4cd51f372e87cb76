package dev.allot.gateway.lane;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.api.Reply;
import dev.allot.env.Context;
import dev.allot.gateway.call.Gather;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Takes a removed lane out of the tree once all its shards have retired it. Any peer could; only
 * the first shard's owner does, to save duplicates.
 */
public final class LaneReaper {
  private static final long EVERY_MS = 5_000;

  /** Each costs its shards a look at the disk. */
  private static final int LANES_PER_ROUND = 128;

  private final Context context;
  private final Router router;
  private final RpcClient rpc;
  private final ConfigEditor editor;
  private int lastAsked;
  private boolean planned;

  public LaneReaper(Context context, Router router, RpcClient rpc, ConfigEditor editor) {
    this.context = context;
    this.router = router;
    this.rpc = rpc;
    this.editor = editor;
  }

  public void viewChanged() {
    if (!planned && onDuty()) {
      planned = true;
      context.loop().afterMs(EVERY_MS, this::ask);
    }
  }

  private boolean onDuty() {
    LaneTree tree = router.view().poolConfig().lanes();
    return router.ownerOf(0).equals(context.self()) && tree.all().stream().anyMatch(tree::removed);
  }

  private void roundEnded() {
    planned = false;
    viewChanged();
  }

  private void ask() {
    LaneTree tree = router.view().poolConfig().lanes();
    List<Lane> lanes = nextLanes(tree);
    List<Gather.Question> questions = new ArrayList<>();
    Multiset<Integer> awaited = HashMultiset.create();
    for (int shard : IntStream.range(0, router.view().shards().count()).toArray()) {
      // Allowance may have passed through a group on any shard.
      List<Integer> ids =
          lanes.stream()
              .filter(lane -> !lane.leaf() || lane.shards().contains(shard))
              .map(Lane::id)
              .toList();
      if (!ids.isEmpty()) {
        awaited.addAll(ids);
        questions.add(new Gather.Question(shard, new Request.Retire(tree.version(), ids)));
      }
    }
    new Gather<>(rpc, Response.Retired.class, gone -> gone.lanes().forEach(awaited::remove))
        .inTurn(
            context.loop(),
            questions,
            _ -> bury(lanes.stream().filter(lane -> !awaited.contains(lane.id())).toList()));
  }

  /** Removed lanes with none under them, each in its turn. */
  private List<Lane> nextLanes(LaneTree tree) {
    List<Lane> lanes =
        tree.all().stream()
            .filter(
                lane ->
                    lane.id() > lastAsked
                        && tree.removed(lane)
                        && tree.children(lane.id()).isEmpty())
            .limit(LANES_PER_ROUND)
            .toList();
    lastAsked = lanes.size() < LANES_PER_ROUND ? Lane.ROOT : lanes.getLast().id();
    return lanes;
  }

  private void bury(List<Lane> retired) {
    if (retired.isEmpty()) {
      roundEnded();
      return;
    }
    editor.change(
        ConfigEditor.Edit.of(poolConfig -> without(poolConfig, retired)),
        Reply.of(_ -> roundEnded(), _ -> roundEnded()));
  }

  /** Another reaper may have been quicker, and a new lane may have got the id since. */
  private static Revision without(PoolConfig poolConfig, List<Lane> retired) {
    List<Integer> dead =
        retired.stream()
            .filter(lane -> poolConfig.lanes().get(lane.id()).serial() == lane.serial())
            .map(Lane::id)
            .toList();
    return Revision.ofLanes(new LaneTree.Change(List.of(), dead));
  }
}
