package dev.allot.gateway.submit;

import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.shard.model.DeclaredTask;
import java.util.HexFormat;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keys for tasks that came without one. Such a key goes straight to its shard, as no other can hold
 * it yet. So it has fenced none of its former shards, and one that has not heard that the lane has
 * spread would take it a second time. Whoever is sent it again must therefore use the latest view.
 */
public final class MadeUpKeys {
  private static final String PREFIX = DeclaredTask.MADE_UP;
  private static final Pattern FORM = Pattern.compile(PREFIX + ".+-\\p{XDigit}{16}(-\\d+)?");
  private static final int MAX_DRAWS = 64;

  /** A fact for checkers: the peer has given this task its key, and not yet sent it. */
  public record KeyMadeUp(TaskRequest task) {}

  private MadeUpKeys() {}

  /** A key for a wanted shard, if the lane has one. */
  static String draw(PeerId self, long origin, Lane lane, IntPredicate wanted) {
    String first = PREFIX + self + "-" + HexFormat.of().toHexDigits(origin);
    String key = first;
    for (int draw = 1; draw < MAX_DRAWS && !wanted.test(lane.shardOf(key)); draw++) {
      key = first + "-" + draw;
    }
    return key;
  }

  static boolean couldBe(@Nullable String key) {
    return key != null && key.startsWith(PREFIX) && FORM.matcher(key).matches();
  }
}
