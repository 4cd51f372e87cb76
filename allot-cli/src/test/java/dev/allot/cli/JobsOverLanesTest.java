package dev.allot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One name in several lanes, against real peers. */
@Timeout(180)
class JobsOverLanesTest {
  @Test
  @Tag("sweep")
  void whatFollowsARerunWaitsForAllItsLanes(@TempDir Path home) throws IOException {
    var shell = new Shell(home);
    String lanes = shell.write("lanes.yaml", "lanes: {a: {weight: 1}, b: {weight: 1}}");
    shell.ok("up --peers 3 --slots 4 --lanes", lanes);
    try {
      String lines = "{\"lane\": \"a\", \"env\": {\"MENDS\": \"y\"}}\n{\"lane\": \"b\"}\n";
      String script = "case $MENDS$ALLOT_TASK_KEY in y*rerun*) exit 0;; *) exit 1;; esac";
      String submit = "submit --job cc --wait --json-lines - -- sh -c";
      assertThat(shell.typing(lines).run(submit, script).err()).contains("a job has one lane");
      lines.lines().forEach(line -> shell.typing(line).run(submit, script));
      shell.run("job rerun cc --all-lanes --wait");

      assertThat(shell.run("submit --lane a --after cc.rerun-1 --wait -- true").err())
          .contains("cancelled", "job cc.rerun-1 (id ", ") in another lane");
      assertThat(shell.run("job rerun cc --lane a --as cc.rerun-1").err()).contains("already");
      shell.ok("submit --lane a --job other -- true");
      assertThat(shell.run("job rerun cc --lane a --as other").err())
          .isEqualTo("1 task accepted.\n");
    } finally {
      shell.ok("down");
    }
  }

  @Test
  @Tag("sweep")
  void aRerunThatStopsBetweenLanesIsNotWhole(@TempDir Path home) throws IOException {
    var shell = new Shell(home);
    String lanes = shell.write("lanes.yaml", "lanes: {a: {weight: 1}, b: {weight: 1}}");
    Map<String, String> pool =
        shell
            .ok("up --peers 3 --slots 4 --lanes", lanes)
            .lines()
            .map(line -> line.substring("export ".length()).split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    var reruns = new AtomicInteger();
    HttpServer relay = relay(pool.getOrDefault("ALLOT_URL", "").split(",", -1)[0], reruns);
    try {
      Shell stopping =
          shell
              .with("ALLOT_URL", "http://127.0.0.1:" + relay.getAddress().getPort())
              .with("ALLOT_TOKEN", pool.getOrDefault("ALLOT_TOKEN", ""));
      String script = "case $ALLOT_TASK_KEY in *rerun*) exit 0;; *) exit 1;; esac";
      shell.run("submit --lane a --job cc --wait -- sh -c", script);
      shell.run("submit --lane b --job cc --wait -- sh -c", script);
      stopping.fails("job rerun cc --all-lanes");
      assertThat(shell.ok("job list")).as("refused at once").doesNotContain("cc.rerun-1");

      reruns.set(1);
      stopping.fails("job rerun cc --all-lanes");
      shell.ok("job wait cc.rerun-1 --lane a");
      assertThat(shell.ok("job list")).containsPattern("cc.rerun-1 .*incomplete");
      shell.ok("submit --lane a --job next --after cc.rerun-1 -- true");
      assertThat(shell.ok("why next")).contains("cc.rerun-1");

      shell.ok("job rerun cc --all-lanes --wait");
      shell.ok("job wait next");
      shell.ok("job rerun cc --all-lanes --wait");
    } finally {
      relay.stop(0);
      shell.ok("down");
    }
  }

  /** Passes on every request, but only so many reruns. */
  private static HttpServer relay(String peer, AtomicInteger reruns) throws IOException {
    return PeerRelay.start(
        peer, path -> !path.endsWith("rerun") || reruns.getAndDecrement() > 0 ? 1 : 0);
  }
}
