package dev.allot.gateway.lane;

import dev.allot.gateway.call.Gather;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.queue.Unfinished;
import dev.allot.view.PoolConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tasks and tokens of the lanes that a revision removes. A misspelt name or a file that
 * was cut off removes lanes too, and a removal cannot be undone.
 */
final class LanesInUse {
  private static final int MOST_NAMED = 20;

  private final PoolConfig before;
  private final LaneTree after;
  private final Map<Integer, Unfinished> tasks = new HashMap<>();
  private final SortedMap<String, List<String>> uses = new TreeMap<>();

  LanesInUse(PoolConfig before, PoolConfig after) {
    this.before = before;
    this.after = after.lanes();
  }

  /**
   * Answers with the reason to refuse the revision, or with null if there is none. With {@code
   * closing}, the lanes take no task until the next revision, so the answer holds.
   */
  void describe(RpcClient rpc, boolean closing, Consumer<@Nullable String> answer) {
    List<Lane> leaves =
        before.lanes().leavesWithin("").stream()
            .filter(leaf -> removed(leaf.path()) || strands(leaf))
            .toList();
    Long closingAt = closing ? Long.valueOf(before.revision()) : null;
    List<Gather.Question> questions = new ArrayList<>();
    Gather.byShard(leaves)
        .forEach(
            (shard, ids) ->
                questions.add(
                    new Gather.Question(shard, new Request.CountUnfinished(ids, closingAt))));
    new Gather<>(rpc, Response.Counted.class, this::add)
        .atOnce(
            questions,
            0,
            unreachable -> {
              leaves.forEach(leaf -> noteTasks(leaf, unreachable));
              noteTokens();
              answer.accept(uses.isEmpty() ? null : refusal());
            });
  }

  private boolean removed(String path) {
    return before.lanes().open(path) != null && after.open(path) == null;
  }

  private boolean strands(Lane leaf) {
    return after.stranded(leaf.id()) && !before.lanes().stranded(leaf.id());
  }

  private void add(Response.Counted answer) {
    answer.lanes().forEach(part -> tasks.merge(part.lane(), part, Unfinished::plus));
  }

  private void noteTasks(Lane leaf, List<Integer> unreachable) {
    Unfinished count = tasks.get(leaf.id());
    if (count != null) {
      String fate =
          after.stranded(leaf.id())
              ? "it is paused, so the waiting would be cancelled"
              : "they would still run";
      note(
          leaf.path(),
          "%d waiting and %d running tasks (%s)".formatted(count.waiting(), count.running(), fate));
    }
    if (!Collections.disjoint(leaf.shards(), unreachable)) {
      note(leaf.path(), "shards that did not answer, and may hold tasks");
    }
  }

  private void noteTokens() {
    before.tokens().stream()
        .filter(token -> removed(token.lane()))
        .forEach(
            token -> note(token.lane(), "the token '" + token.name() + "' (it would be revoked)"));
  }

  private void note(String path, String use) {
    uses.computeIfAbsent(path, _ -> new ArrayList<>()).add(use);
  }

  private String refusal() {
    String named =
        uses.entrySet().stream()
            .limit(MOST_NAMED)
            .map(lane -> "'" + lane.getKey() + "' has " + String.join(", and ", lane.getValue()))
            .collect(Collectors.joining("; "));
    String more = uses.size() > MOST_NAMED ? "; and " + (uses.size() - MOST_NAMED) + " more" : "";
    return "lanes: this would remove lanes that are in use: "
        + named
        + more
        + ". If that is meant, add --force (over HTTP, ?force=true)";
  }
}
