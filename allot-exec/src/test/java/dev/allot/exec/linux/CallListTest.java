package dev.allot.exec.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs lists on a real proxy, with no privilege. */
class CallListTest {
  private final CallList list = new CallList();
  private Proxy proxy;

  @TempDir Path folder;

  @BeforeEach
  void start() throws IOException {
    proxy = Proxy.start("allot-test");
    // It inherits the JVM's standard streams, and lists count on those numbers being free.
    CallList first = new CallList();
    List.of(0, 1, 2).forEach(stream -> first.call(Syscall.CLOSE, stream));
    first.end();
    proxy.run(first);
  }

  @AfterEach
  void stop() {
    proxy.close();
  }

  @Test
  void callsAreMadeInOrderByTheProxy() throws IOException {
    Path file = Files.createFile(folder.resolve("file"));
    CallList.Call pid = list.call(Syscall.GETPID);
    List<CallList.Call> write = list.write(file, "é".repeat(5000));
    list.end();

    CallList.Reply reply = proxy.run(list);

    assertThat(reply.of(pid)).isEqualTo(proxy.pid());
    assertThat(reply.of(write.getLast())).isEqualTo(10_000);
    assertThat(file).hasContent("é".repeat(5000));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "0, 1", "-1, 2"})
  void aResultChoosesTheNextCall(int pivotAbovePid, int branch) throws IOException {
    List<CallList.Label> labels =
        List.of(new CallList.Label(), new CallList.Label(), new CallList.Label());
    CallList.Label done = new CallList.Label();
    list.call(Syscall.GETPID)
        .comparedWith(list.words(proxy.pid() + pivotAbovePid))
        .ifLess(labels.get(0))
        .ifEqual(labels.get(1))
        .ifGreater(labels.get(2));
    CallList.Call[] branches = new CallList.Call[labels.size()];
    for (int i = 0; i < branches.length; i++) {
      list.mark(labels.get(i));
      branches[i] = list.call(Syscall.GETPID);
      branches[i].then(done);
    }
    list.mark(done);
    list.end();

    CallList.Reply reply = proxy.run(list);

    assertThat(branches).filteredOn(call -> reply.of(call) != 0).containsExactly(branches[branch]);
  }

  @Test
  void aResultCanBeAnArgumentAndAnOutputComesBack() throws IOException {
    Path file = Files.writeString(folder.resolve("file"), "abcdefgh");
    int buffer = list.output(Long.BYTES);
    CallList.Call open = list.open(list.path(file), Linux.O_RDONLY);
    list.call(Syscall.PREAD64, -1, buffer, 2, 1).argumentFrom(0, open.result());
    list.end();

    assertThat(proxy.run(list).at(buffer)).isEqualTo('b' | 'c' << 8);
  }

  @Test
  void aRequiredCallThatFailsSkipsTheRestAndLeavesTheProxyUsable() throws IOException {
    Path made = folder.resolve("made");
    list.open(list.path(folder.resolve("missing")), Linux.O_RDONLY).require("open the input");
    list.call(Syscall.MKDIRAT, Linux.AT_FDCWD, list.path(made), 0700);
    list.end();

    assertThatThrownBy(() -> proxy.run(list)).hasMessageStartingWith("open the input: ");
    assertThat(made).doesNotExist();
    assertThat(pidOf(proxy)).isEqualTo(proxy.pid());
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 100_000, 1_000_000})
  void aReplyOfAnyLengthIsReadWholeAndOnce(int bytes) throws IOException {
    list.output(bytes);
    CallList.Call pid = list.call(Syscall.GETPID);
    list.end();
    proxy.send(list);
    List<Long> told = new ArrayList<>();

    assertThat(proxy.receive(list, reply -> told.add(list.parse(reply).of(pid)))).isTrue();

    assertThat(told).containsExactly(pidOf(proxy));
  }

  @Test
  void aForkedProxyRunsListsOfItsOwn() throws IOException {
    try (Proxy child = proxy.fork(0)) {
      assertThat(pidOf(child)).isEqualTo(child.pid()).isNotEqualTo(pidOf(proxy));
    }
  }

  @Test
  void aListThatIsTooLargeOrHasALooseLabelIsNeverSent() throws IOException {
    list.text("x".repeat(ProxyImage.LIST_ROOM));
    list.end();
    CallList loose = new CallList();
    loose.call(Syscall.GETPID).then(new CallList.Label());

    assertThatThrownBy(() -> proxy.send(list)).hasMessageContaining("too many");
    assertThatThrownBy(() -> proxy.send(loose)).hasMessage("a label was never marked");
    assertThat(pidOf(proxy)).isEqualTo(proxy.pid());
  }

  @Test
  void aListPrintsItsCallsAndJumps() {
    CallList.Call open = list.open(list.text("/etc/hostname"), Linux.O_RDONLY).require("open");
    list.call(Syscall.READ, 0, list.output(8), 8).argumentFrom(0, open.result());
    list.end().ifGreater(CallList.Label.IDLE);

    assertThat(list)
        .hasToString(
            """
            0: openat(-100, "/etc/hostname", 0, 438); if < 0 go to 2; required: open
            1: read(result of 0, &output, 8)
            2: write(3, &reply, its size); if > 0 go to idle
            """);
  }

  private static long pidOf(Proxy proxy) throws IOException {
    CallList list = new CallList();
    CallList.Call pid = list.call(Syscall.GETPID);
    list.end();
    return proxy.run(list).of(pid);
  }
}
