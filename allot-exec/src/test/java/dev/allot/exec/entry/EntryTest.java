package dev.allot.exec.entry;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static dev.allot.exec.TestRunner.sleepers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ExecRequest;
import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.entry.Visitor.End;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.linux.Linux;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Further commands in running tasks, on real processes. */
class EntryTest {
  @Nested
  class InNamespaces extends Cases {
    @Test
    void aVisitorSeesAndSignalsTheTasksProcessesAndNoOthers() throws InterruptedException {
      TestRunner.Started other = peer.start(shell("b", "sleep $1", seconds));
      TestRunner.Started task = begin(shell("a", ": >begun; exec tail -f /dev/null"));
      await(() -> sleepers(seconds).size() == 1);
      String find = "until pid=$(grep -lx tail /proc/*/comm | cut -d/ -f3); [ $pid ]; do :; done; ";
      assertThat(sh(task, find + "cat /proc/[0-9]*/comm").end.join().out()).doesNotContain("sleep");
      var _ = sh(task, find + "kill -USR1 $pid");
      assertThat(task.exit().join().code()).isEqualTo(138);
      assertThat(other.exit()).isNotDone();
    }
  }

  @Nested
  class UnderLandlock extends Cases {
    @Override
    public Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class WithNoCgroups extends Cases {
    @Override
    public TestRunner.Means means() {
      return new TestRunner.Means(isolation(), false);
    }
  }

  @Tag("sweep")
  abstract static class Cases extends RunnerCase {
    private static final String UNTIL_TOLD = ": >begun; until [ -e stop ]; do sleep 0.02; done";
    private static final String STUBBORN = "trap '' TERM HUP; setsid sleep $1 & (sleep $1 &); ";

    final String seconds = TestRunner.uniqueSeconds();

    Visitor sh(TestRunner.Started task, String script) {
      return Visitor.sh(peer, task, script, seconds);
    }

    TestRunner.Started begin(TaskRequest request) {
      TestRunner.Started task = peer.start(request);
      assertThat(sh(task, "until [ -e begun ]; do sleep 0.01; done").end.join().code()).isZero();
      return task;
    }

    TestRunner.Started begin() {
      return begin(shell("a", UNTIL_TOLD));
    }

    Runner.Exit stop(TestRunner.Started task) {
      var _ = sh(task, ": >stop");
      return task.exit().join();
    }

    @Test
    void aVisitorHasWhatTheTasksOwnCommandHas() {
      String facts =
          "id; pwd; umask; nice; ulimit -n; env | sort; cat /proc/self/cgroup /proc/self/oom_score_adj;"
              + " grep -E '^(Cap[IPEA]|NoNewPrivs|Seccomp|Sig[BI])' /proc/self/status;"
              + " for n in pid mnt ipc user; do readlink /proc/self/ns/$n; done; ls /proc/self/fd";
      TestRunner.Started task =
          begin(
              shell("a", "(" + facts + ") | cat >facts; " + UNTIL_TOLD).toBuilder()
                  .env(Map.of("COLOUR", "green"))
                  .build());
      End seen = sh(task, "(" + facts + ") | cat").end.join();
      assertThat(seen.out()).contains("COLOUR=green", "NoNewPrivs:\t1");
      assertThat(seen).isEqualTo(sh(task, "cat facts").end.join());
    }

    @Test
    void aVisitorCannotReadThePeersSecrets() {
      End end = Visitor.sh(peer, begin(), "cat $1", peer.key.toString()).end.join();
      assertThat(end.code()).isEqualTo(1);
      assertThat(end.out()).isEmpty();
    }

    @Test
    void aVisitorsStreamsAndCodeAreItsOwn() throws InterruptedException {
      TestRunner.Started task = begin();
      Visitor visitor = sh(task, "cat /dev/stdin; echo oops >/dev/stderr; exit 7");
      visitor.type("hello");
      visitor.awaitOutput("hello");
      assertThat(visitor.end).isNotDone();
      visitor.type("");
      assertThat(visitor.end.join()).isEqualTo(new End(7, "", "hello", "oops\n"));
      TestRunner.assertEnded(stop(task), 0, "");
    }

    @Test
    void aCommandThatCannotBeginSaysWhy() {
      TestRunner.Started task = begin();
      var missing = new ExecRequest(List.of("no-such-program"), null, null, null);
      assertThat(new Visitor().enter(peer, task, missing).end.join())
          .isEqualTo(new End(127, "command not found: no-such-program", "", ""));
      var astray = new ExecRequest(List.of("true"), null, "nowhere", null);
      End end = new Visitor().enter(peer, task, astray).end.join();
      assertThat(end.code()).isEqualTo(126);
      assertThat(end.reason()).contains("cannot enter the working folder", "/nowhere");
    }

    @Test
    void whatItLeavesIsKilledAtItsEndAndIsNotTheTasks() throws InterruptedException {
      TestRunner.Started task = begin();
      Visitor visitor = sh(task, STUBBORN + "read line; exit 3");
      await(() -> sleepers(seconds).size() == 2);
      visitor.type("");
      assertThat(visitor.end.join().code()).isEqualTo(3);
      assertThat(sleepers(seconds)).isEmpty();
      TestRunner.assertEnded(stop(task), 0, "");
    }

    @Test
    void allOfItDiesWithItsClientEvenIfNothingIsRead() throws InterruptedException {
      TestRunner.Started task = begin();
      Visitor visitor = sh(task, STUBBORN + "yes");
      visitor.reads = false;
      await(() -> sleepers(seconds).size() == 2);
      visitor.command.abandon();
      visitor.end.join();
      assertThat(sleepers(seconds)).isEmpty();
      TestRunner.assertEnded(stop(task), 0, "");
    }

    @Test
    void allOfItDiesWithItsTaskAndItsLastOutputWaitsForTheClient() throws InterruptedException {
      TestRunner.Started task = begin();
      var visitor = new Visitor();
      visitor.reads = false;
      List<String> words = shell("a", "echo last; " + STUBBORN + "wait", seconds).command();
      visitor.enter(peer, task, new ExecRequest(words, null, null, null));
      await(() -> sleepers(seconds).size() == 2);
      TestRunner.assertEnded(stop(task), 0, "");
      assertThat(sleepers(seconds)).isEmpty();
      visitor.reads = true;
      visitor.command.wake();
      assertThat(visitor.end.join()).isEqualTo(new End(125, "the task has ended", "last\n", ""));
      assertThatThrownBy(() -> sh(task, "true")).hasMessageContaining("has ended");
    }

    @Test
    void anEntryAtAnyMomentOfAShortTaskLeavesItsResultAndNoProcess() {
      for (int round = 0; round < 40; round++) {
        TestRunner.Started task = peer.start(shell("a", "sleep 0.00" + round % 10));
        Visitor visitor = Visitor.unlessEnded(peer, task, "sleep $1", seconds);
        TestRunner.assertEnded(task.exit().join(), 0, "");
        assertThat(sleepers(seconds)).isEmpty();
        assertThat(visitor == null ? 125 : visitor.end.join().code()).isEqualTo(125);
      }
    }

    @Test
    void aVisitorDiesWithThePeer() throws InterruptedException {
      Visitor visitor = sh(begin(), STUBBORN + "wait");
      await(() -> sleepers(seconds).size() == 2);
      peer.close();
      peer = null;
      assertThat(sleepers(seconds)).isEmpty();
      assertThat(visitor.end.join().code()).isEqualTo(125);
    }

    @Test
    void aSignalPassesInputThatItDoesNotRead() throws InterruptedException {
      Visitor visitor = sh(begin(), "trap 'exit 9' INT; echo ready; sleep $1");
      visitor.command.write(new byte[1 << 20]);
      await(() -> sleepers(seconds).size() == 1);
      assertThat(visitor.inputTaken).hasValue(0);
      visitor.command.signal(Linux.SIGINT);
      assertThat(visitor.end.join().code()).isEqualTo(9);
    }

    @Test
    void aTerminalTakesKeysAndANewSize() throws InterruptedException {
      var size = new ExecRequest.WindowSize(31, 99);
      var request = new ExecRequest(List.of("bash", "--norc"), Map.of("PS1", "> "), null, size);
      Visitor visitor = new Visitor().enter(peer, begin(), request);
      visitor.type("stty size >$(tty)\n");
      visitor.awaitOutput("31 99");
      visitor.type("sleep " + seconds + "\n");
      await(() -> sleepers(seconds).size() == 1);
      visitor.command.resize(new ExecRequest.WindowSize(50, 120));
      visitor.type("\u0003");
      await(() -> sleepers(seconds).isEmpty());
      visitor.type("echo code=$?; stty size </dev/tty; exit 4\n");
      End end = visitor.end.join();
      assertThat(end.out()).contains("code=130", "50 120").doesNotContain("job control");
      assertThat(end.code()).isEqualTo(4);
    }

    @Test
    void aTerminalsInputEndsEvenWithinALine() {
      var size = new ExecRequest.WindowSize(24, 80);
      var request = new ExecRequest(List.of("wc", "-c"), null, null, size);
      Visitor visitor = new Visitor().enter(peer, begin(), request);
      visitor.type("abc");
      visitor.type("");
      assertThat(visitor.end.join().out()).isEqualTo("abc3\r\n");
    }

    @Test
    void aVisitorIsSuspendedWithItsTask() throws InterruptedException {
      TestRunner.Started task = begin();
      Visitor visitor = sh(task, "while :; do echo; sleep 0.01; done");
      visitor.awaitOutput("\n");
      task.run().freeze();
      int length;
      do {
        length = visitor.out.length();
        Thread.sleep(300);
      } while (visitor.out.length() > length);
      int whileFrozen = length;
      task.run().thaw();
      await(() -> visitor.out.length() > whileFrozen);
    }

    @Test
    void aVisitorsMemoryCountsTowardTheTasksLimit() {
      TestRunner.Started task = begin(shell("a", UNTIL_TOLD).toBuilder().memoryMb(32).build());
      var _ = sh(task, "head -c 200000000 /dev/zero | tail -n 1 | sleep $1");
      assertThat(task.exit().join().reason()).contains("memory");
    }

    @Test
    void aVisitorsCpuTimeIsInTheTasksResult() {
      TestRunner.Started task = begin();
      sh(task, "ulimit -t 1; while :; do :; done").end.join();
      assertThat(stop(task).cpuMs()).isGreaterThan(900);
    }

    @Test
    void theTasksUseSoFarHasItsOwnAndTheCommands() throws InterruptedException {
      TestRunner.Started task = begin(shell("a", "(ulimit -t 1; yes >/dev/null); " + UNTIL_TOLD));
      await(() -> task.run().use().cpuMs() >= 900);
      Visitor visitor = sh(task, "head -c 40M /dev/zero | tail -n 1 | sleep $1");
      await(() -> task.run().use().memoryMb() >= 40);
      visitor.command.abandon();
      await(() -> task.run().use().memoryMb() < 20);
      assertThat(task.run().use().peakMemoryMb()).isBetween(40L, 60L);
    }

    @Test
    void aTicketIsGoodOnceAndATaskTakesOnlySoMany() {
      TestRunner.Started task = begin();
      var request = new ExecRequest(List.of("true"), null, null, null);
      String ticket = task.run().admit(request);
      var visitor = new Visitor();
      assertThat(peer.runner.enter("made up", null, visitor)).isNull();
      assertThat(peer.runner.enter(ticket, null, visitor)).isNotNull();
      assertThat(peer.runner.enter(ticket, null, visitor)).isNull();
      visitor.end.join();
      IntStream.range(0, 65).forEach(_ -> task.run().admit(request));
      assertThatThrownBy(() -> task.run().admit(request)).hasMessageContaining("65 further");
    }

    @Test
    void sixteenVisitorsRunAtOnce() {
      TestRunner.Started task = begin();
      String meet = "mkdir -p in; : >in/$$; until [ $(ls in | wc -l) = 16 ]; do sleep 0.05; done";
      List<Visitor> all = IntStream.range(0, 16).mapToObj(_ -> sh(task, meet)).toList();
      assertThat(all).allSatisfy(visitor -> assertThat(visitor.end.join().code()).isZero());
    }
  }
}
