package dev.allot.exec.config;

import dev.allot.exec.account.TaskUsers;
import java.nio.file.Path;
import java.util.List;

/**
 * How a peer runs commands.
 *
 * @param folder holds tasks' output and scratch files; the runner creates it
 * @param pool any path that the pool's peers on this host have in common
 * @param hidden files and folders that no task may read: the pool key, tokens, the peer's data
 * @param slots the peer's slots, which divide the host's processes among tasks
 * @param isolate false if the operator opted out of isolation
 */
public record ExecConfig(
    Path folder,
    Path pool,
    List<Path> hidden,
    int slots,
    boolean isolate,
    TaskUsers taskUsers,
    TaskLimits limits) {

  public ExecConfig {
    folder = folder.toAbsolutePath();
    pool = pool.toAbsolutePath().normalize();
    hidden = List.copyOf(hidden);
  }
}
