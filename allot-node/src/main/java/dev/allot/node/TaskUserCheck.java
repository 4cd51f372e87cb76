package dev.allot.node;

import dev.allot.lane.LaneTree;
import dev.allot.log.Log;
import dev.allot.view.View;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells the operator when {@code --task-user} names a lane that the pool does not have. */
final class TaskUserCheck {
  private final Set<String> subtrees;
  private final Log log;
  private long checkedVersion = -1;
  private List<String> reported = List.of();

  TaskUserCheck(Set<String> subtrees, Log log) {
    this.subtrees = subtrees;
    this.log = log;
  }

  void viewIs(@Nullable View view) {
    if (view != null) {
      lanesAre(view.poolConfig().lanes());
    }
  }

  void lanesAre(LaneTree lanes) {
    if (lanes.version() == checkedVersion) {
      return;
    }
    checkedVersion = lanes.version();
    List<String> unknown =
        subtrees.stream().filter(path -> lanes.open(path) == null).sorted().toList();
    if (!unknown.isEmpty() && !unknown.equals(reported)) {
      log.say("--task-user names lanes that the pool does not have: " + String.join(", ", unknown));
    }
    reported = unknown;
  }
}
