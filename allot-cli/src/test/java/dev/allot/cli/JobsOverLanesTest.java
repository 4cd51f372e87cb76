package dev.allot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One name in several lanes, against real peers. */
@Timeout(180)
class JobsOverLanesTest {
  @Test
  void whatFollowsARerunWaitsForAllItsLanes(@TempDir Path home) throws IOException {
    var shell = new Shell(home);
    String lanes = shell.write("lanes.yaml", "lanes: {a: {weight: 1}, b: {weight: 1}}");
    shell.ok("up --peers 3 --slots 4 --lanes", lanes);
    try {
      String lines = "{\"lane\": \"a\", \"env\": {\"MENDS\": \"y\"}}\n{\"lane\": \"b\"}\n";
      String script = "case $MENDS$ALLOT_TASK_KEY in y*rerun*) exit 0;; *) exit 1;; esac";
      shell.typing(lines).run("submit --job cc --wait --json-lines - -- sh -c", script);
      shell.run("job rerun cc --all-lanes --wait");

      assertThat(shell.run("submit --lane a --after cc.rerun-1 --wait -- true").err())
          .contains("cancelled", "lane b");
      assertThat(shell.run("job rerun cc --lane a --as cc.rerun-1").err()).contains("already");
      shell.ok("submit --lane a --job other -- true");
      assertThat(shell.run("job rerun cc --lane a --as other").err())
          .isEqualTo("1 task accepted.\n");
    } finally {
      shell.ok("down");
    }
  }
}
