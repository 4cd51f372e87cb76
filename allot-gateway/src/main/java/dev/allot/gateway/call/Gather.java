package dev.allot.gateway.call;

import dev.allot.env.Countdown;
import dev.allot.env.Loop;
import dev.allot.lane.Lane;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Asks many shards, hands over each answer as it comes, and ends with the shards that gave none.
 */
public final class Gather<R extends Response> {
  /** A shard that takes longer than this no longer holds up the next question. */
  private static final long TURN_MS = 10;

  private static final long STAGGER_MS = 1;

  private final RpcClient rpc;
  private final Class<R> type;
  private final Consumer<R> onAnswer;
  private final Set<Integer> unreachable = new TreeSet<>();
  private long allowedMs;

  public record Question(int shard, Request request) {}

  public Gather(RpcClient rpc, Class<R> type, Consumer<R> onAnswer) {
    this.rpc = rpc;
    this.type = type;
    this.onAnswer = onAnswer;
  }

  public static List<Question> everyShard(View view, Request request) {
    return IntStream.range(0, view.shards().count())
        .mapToObj(shard -> new Question(shard, request))
        .toList();
  }

  /** The ids of these leaves, under each shard that holds a part of them. */
  public static Map<Integer, List<Integer>> byShard(List<Lane> leaves) {
    Map<Integer, List<Integer>> lanes = new TreeMap<>();
    for (Lane leaf : leaves) {
      for (int shard : leaf.shards()) {
        lanes.computeIfAbsent(shard, _ -> new ArrayList<>()).add(leaf.id());
      }
    }
    return lanes;
  }

  /** Gives a shard this much longer to answer the questions that are asked in turn. */
  public Gather<R> allowing(long moreMs) {
    allowedMs = moreMs;
    return this;
  }

  /** For a few questions, or for those that a shard may hold for {@code holdMs}. */
  public void atOnce(List<Question> questions, long holdMs, Consumer<List<Integer>> onEnd) {
    Countdown open = countdown(questions, onEnd);
    questions.forEach(question -> ask(question, holdMs, open::done));
  }

  /**
   * Asks one question after another. No peer then has a pile of questions or answers to work
   * through in one turn, while tasks wait to start.
   */
  public void inTurn(Loop loop, List<Question> questions, Consumer<List<Integer>> onEnd) {
    askNext(loop, questions.iterator(), TURN_MS, countdown(questions, onEnd));
  }

  /**
   * As {@link #inTurn}, for one question to each shard, of which most of the time is a wait for the
   * disks. Those waits overlap.
   */
  public void staggered(Loop loop, List<Question> questions, Consumer<List<Integer>> onEnd) {
    askNext(loop, questions.iterator(), STAGGER_MS, countdown(questions, onEnd));
  }

  private void askNext(Loop loop, Iterator<Question> questions, long turnMs, Countdown open) {
    if (!questions.hasNext()) {
      return;
    }
    // Whichever comes first counts: the answer, or the end of the turn.
    Countdown turn = new Countdown(1, () -> askNext(loop, questions, turnMs, open));
    Loop.Timer late = loop.afterMs(turnMs, turn::done);
    ask(
        questions.next(),
        allowedMs,
        () -> {
          late.cancel();
          loop.afterMicros(0, turn::done);
          open.done();
        });
  }

  private void ask(Question question, long holdMs, Runnable then) {
    rpc.call(
        question.shard(),
        question.request(),
        holdMs,
        type,
        answer -> {
          onAnswer.accept(answer);
          then.run();
        },
        _ -> {
          unreachable.add(question.shard());
          then.run();
        });
  }

  private Countdown countdown(List<Question> questions, Consumer<List<Integer>> onEnd) {
    return new Countdown(questions.size(), () -> onEnd.accept(List.copyOf(unreachable)));
  }
}
