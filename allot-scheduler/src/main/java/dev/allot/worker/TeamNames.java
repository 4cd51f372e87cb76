package dev.allot.worker;

import dev.allot.api.Sender;
import dev.allot.lane.Lane;
import dev.allot.spec.TaskSpec;
import dev.allot.view.PoolConfig;
import java.util.List;
import java.util.stream.Stream;

/** Tells teams apart. One may have many lanes and many tokens, so it is a branch of the tree. */
final class TeamNames {
  private TeamNames() {}

  /** The lane of the task's token. For the admin, or a token that is gone, it is the topmost. */
  static String of(TaskSpec task, PoolConfig config) {
    Sender sender = task.sender();
    for (PoolConfig.TeamToken token : config.tokens()) {
      if (sender != null && token.name().equals(sender.name())) {
        String path = token.lane();
        if (!path.isEmpty() && Lane.within(task.lane(), path)) {
          return path;
        }
      }
    }
    int slash = task.lane().indexOf('/');
    return slash < 0 ? task.lane() : task.lane().substring(0, slash);
  }

  /** A branch that lies within another is part of that team. */
  static long count(Stream<String> teams) {
    List<String> all = teams.distinct().toList();
    return all.stream()
        .filter(team -> all.stream().noneMatch(up -> !up.equals(team) && Lane.within(team, up)))
        .count();
  }
}
