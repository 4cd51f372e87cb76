package dev.allot.replication;

import dev.allot.env.PeerId;
import java.util.HashMap;
import java.util.Map;

/**
 * Thins out the repeats of a request for a patch. An answer is more often late than lost, and a
 * busy source that read the patch again for each repeat would only fall further behind.
 */
final class PatchRepeats {
  private static final int FIRST_ANSWERED = 4;
  private static final int SECOND_ANSWERED = 16;
  private static final int THEN_EVERY = 64;

  private record Last(long request, int repeats) {}

  private final Map<PeerId, Last> byAsker = new HashMap<>();

  boolean shouldAnswer(PeerId asker, long request) {
    Last last = byAsker.get(asker);
    int repeats = last != null && last.request() == request ? last.repeats() + 1 : 0;
    byAsker.put(asker, new Last(request, repeats));
    return repeats == FIRST_ANSWERED || repeats == SECOND_ANSWERED || repeats % THEN_EVERY == 0;
  }
}
