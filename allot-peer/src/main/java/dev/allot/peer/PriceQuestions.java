package dev.allot.peer;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.task.Shape;
import dev.allot.task.WorkerMessage.AskPrice;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Has the worker answer deciders' questions as bulk work, fairly by lane. A price takes work for
 * each running task, and a decider that gets none in time asks again. So a question replaces the
 * one that still waits for its shape, whose answer would be ignored.
 */
final class PriceQuestions {
  private final Loop loop;
  private final BiConsumer<PeerId, AskPrice> answer;
  private final Map<Topic, AskPrice> latest = new HashMap<>();

  private record Topic(PeerId decider, int lane, Shape shape) {}

  PriceQuestions(Loop loop, BiConsumer<PeerId, AskPrice> answer) {
    this.loop = loop;
    this.answer = answer;
  }

  void receive(PeerId decider, AskPrice ask) {
    Topic topic = new Topic(decider, ask.bid().lane(), ask.bid().shape());
    if (!latest.containsKey(topic)) {
      loop.inBulk(topic.lane(), () -> answer.accept(decider, requireNonNull(latest.remove(topic))));
    }
    latest.merge(topic, ask, (one, other) -> other.round() < one.round() ? one : other);
  }
}
