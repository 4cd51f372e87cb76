package dev.allot.node.exec;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The account that tasks run under.
 *
 * @param dropCommand runs the words after it under this account, with no way back to privilege
 */
record TaskUser(String name, int uid, List<String> dropCommand) {
  static final int ROOT_UID = 0;

  static int peerUid() throws IOException {
    return (int) Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  }

  /** Root switches to {@code taskUser}; any other peer can only keep its own account. */
  static TaskUser forTasks(String taskUser) throws IOException {
    List<String> drop = new ArrayList<>(List.of("setpriv", "--no-new-privs", "--inh-caps=-all"));
    if (peerUid() != ROOT_UID) {
      return new TaskUser(System.getProperty("user.name"), peerUid(), drop);
    }
    String lookUp = "id -u -- \"$1\" && id -g -- \"$1\" && id -G -- \"$1\"";
    List<String> ids = Shell.run(lookUp, List.of(taskUser)).lines().toList();
    int uid = Integer.parseInt(ids.get(0));
    if (uid == ROOT_UID) {
      throw new IOException("tasks never run as root, which the account " + taskUser + " is");
    }
    drop.add("--reuid=" + uid);
    drop.add("--regid=" + ids.get(1));
    drop.add("--groups=" + ids.get(2).replace(' ', ','));
    return new TaskUser(taskUser, uid, drop);
  }
}
