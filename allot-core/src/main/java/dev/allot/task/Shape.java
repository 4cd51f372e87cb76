package dev.allot.task;

import dev.allot.view.Member;
import java.util.List;

/** What a task needs of a peer. */
public record Shape(int slots, List<String> labels) {
  public static final Shape PLAIN = new Shape(1, List.of());

  public boolean plain() {
    return slots == 1 && labels.isEmpty();
  }

  public boolean fits(Member peer) {
    return peer.slots() >= slots && (labels.isEmpty() || peer.labels().containsAll(labels));
  }
}
