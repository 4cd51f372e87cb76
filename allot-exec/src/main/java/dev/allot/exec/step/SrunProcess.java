package dev.allot.exec.step;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import dev.allot.exec.cell.OutputRelays;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Libc;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import dev.allot.exec.linux.WholeWrites;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One running {@link SrunProgram}. It opens and writes its user's files itself, so that the peer's
 * rights never touch them. It is the job's process, so its replies are not trusted, and it may
 * stand still for as long as the job does. Each character of a text here is one byte.
 */
final class SrunProcess {
  /** HUP, INT, QUIT, USR1, USR2, ALRM and TERM. */
  private static final List<Integer> PASSED_ON = List.of(1, 2, 3, 10, 12, 14, 15);

  /** It takes the first free ones. Those above this it has inherited, and passes on. */
  private static final int LAST_OWN_DESCRIPTOR = 63;

  private static final int SIGPIPE = 13;
  private static final int SIG_BLOCK = 0;
  private static final int SIG_IGN = 1;
  private static final int SIGNAL_INFO_BYTES = 128;
  private static final int SIGNAL_REPORT_BYTES = 16;
  private static final int O_APPEND = 0x400;
  private static final int AT_EMPTY_PATH = 0x1000;
  private static final int STATX_TYPE_AND_INODE = 0x101;
  private static final int POLLIN = 1;
  private static final int MSG_PEEK_NOW = 0x42;

  /** With its header, a message to or from a copier fits the peer's buffer, and the copier's. */
  static final int COPY_BYTES = 60 << 10;

  /** In the place of a descriptor, this is the report that all frames were dealt with. */
  static final int FINISHED = -1;

  /** Two that are equal are one file. */
  record FileId(long device, long inode, int type) {
    boolean isDevice() {
      return type == 0x2000;
    }
  }

  /** {@code sender} is 0 if that is outside the cell's namespace. */
  record Signal(int number, boolean byKill, long sender) {}

  private final Descriptor connection;
  private final Proxy proxy;
  private final List<Long> copiers = new ArrayList<>();

  SrunProcess(Descriptor connection) {
    this.connection = connection;
    proxy = Proxy.at(connection);
  }

  Descriptor connection() {
    return connection;
  }

  boolean hasEnded() {
    return proxy.hasEnded();
  }

  private CallList.Reply run(CallList list, Descriptor... descriptors) throws IOException {
    proxy.send(list, descriptors);
    return reply(list);
  }

  private CallList.Reply reply(CallList list) throws IOException {
    CallList.Reply reply = proxy.receive(list);
    String failure = reply == null ? "srun has ended" : reply.failure();
    if (reply == null || failure != null) {
      throw new IOException(failure);
    }
    return reply;
  }

  SrunProgram.Request askAgain() throws IOException {
    CallList list = new CallList();
    SrunProgram.addRequest(list);
    list.end();
    proxy.send(list);
    SrunProgram.Request request = SrunProgram.readRequest(connection);
    var _ = reply(list);
    return request;
  }

  void print(int stream, String text) throws IOException {
    if (!text.isEmpty()) {
      CallList list = new CallList();
      addPrint(list, stream, text);
      list.end();
      var _ = run(list);
    }
  }

  private static void addPrint(CallList list, int stream, String text) {
    CallList.Label done = new CallList.Label();
    for (String piece : Splitter.fixedLength(COPY_BYTES).omitEmptyStrings().split(text)) {
      int target = list.integers(stream, WholeWrites.POLLOUT);
      int bytes = list.text(piece, ISO_8859_1);
      var _ = WholeWrites.add(list, target, bytes, list.words(piece.length()), done);
    }
    list.mark(done);
  }

  /** Of a path, or with an empty one of a descriptor. Null if there is none. */
  @Nullable FileId identify(int descriptor, String path) throws IOException {
    CallList list = new CallList();
    int status = list.output(256);
    int name = list.text(path, ISO_8859_1);
    CallList.Call call =
        list.call(Syscall.STATX, descriptor, name, AT_EMPTY_PATH, STATX_TYPE_AND_INODE, status);
    list.end();
    CallList.Reply reply = run(list);
    return reply.of(call) < 0
        ? null
        : new FileId(
            reply.at(status + 136), reply.at(status + 32), (int) reply.at(status + 28) & 0xf000);
  }

  /** Makes missing folders. Even an emptied file is appended to, as steps may share it. */
  int open(String path) throws IOException {
    CallList list = new CallList();
    for (int at = path.indexOf('/', 1); at > 0; at = path.indexOf('/', at + 1)) {
      list.call(
          Syscall.MKDIRAT, Linux.AT_FDCWD, list.text(path.substring(0, at), ISO_8859_1), 0777);
    }
    int flags = Linux.O_WRONLY | Linux.O_CREAT | Linux.O_NOCTTY | O_APPEND;
    CallList.Call open = list.open(list.text(path, ISO_8859_1), flags);
    list.end();
    return (int) Libc.check("cannot open " + path, run(list).of(open));
  }

  /** It fails, to no harm, for a device or a pipe. */
  void empty(int descriptor) throws IOException {
    CallList list = new CallList();
    list.call(Syscall.FTRUNCATE, descriptor, 0);
    list.end();
    var _ = run(list);
  }

  /** For ranks that read it themselves. The peer never does. */
  Descriptor input() throws IOException {
    CallList list = new CallList();
    list.pass(0);
    proxy.send(list);
    return connection.take();
  }

  /**
   * Starts a child that copies the input to the result. Each message begins with a word: 1 before
   * more bytes, 0 at the input's end, and otherwise an error's number negated.
   */
  Descriptor copyInput() throws IOException {
    return startCopier(
        (list, socket) -> {
          CallList.Label more = new CallList.Label();
          CallList.Label failed = new CallList.Label();
          CallList.Label ended = new CallList.Label();
          int parts = list.words(list.words(1), Long.BYTES, Proxy.SPARE_MEMORY, 0);
          list.mark(more);
          list.call(Syscall.PPOLL, list.integers(0, POLLIN), 1);
          CallList.Call read =
              list.call(Syscall.READ, 0, Proxy.SPARE_MEMORY, COPY_BYTES)
                  .resultTo(parts + 3 * Long.BYTES)
                  .ifLess(failed)
                  .ifEqual(ended);
          sendTwoParts(list, socket, parts).resultTo(read.result()).ifGreater(more);
          list.mark(failed);
          WholeWrites.ifWorthRepeating(list, read, more);
          list.mark(ended);
          list.call(Syscall.WRITE, 0, read.result(), Long.BYTES).argumentFrom(0, socket);
        });
  }

  /** Starts a child that writes the frames of a {@link StepOutput}, and reports its failures. */
  Descriptor copyOutput() throws IOException {
    return startCopier(
        (list, socket) -> {
          CallList.Label more = new CallList.Label();
          CallList.Label closing = new CallList.Label();
          CallList.Label failed = new CallList.Label();
          CallList.Label ended = new CallList.Label();
          CallList.Label lost = new CallList.Label();
          int frame = Proxy.SPARE_MEMORY;
          int count = frame + Long.BYTES;
          list.mark(more);
          list.call(Syscall.READ, 0, frame, WholeWrites.FRAME_HEADER_BYTES + COPY_BYTES)
              .argumentFrom(0, socket)
              .ifLess(lost)
              .ifEqual(ended);
          // A frame with no bytes closes its stream.
          list.zero().comparedWith(count).ifEqual(closing);
          int result =
              WholeWrites.add(list, frame, frame + WholeWrites.FRAME_HEADER_BYTES, count, failed)
                  .result();
          list.zero().then(more);
          list.mark(closing);
          // NFS may tell of a failed write only now.
          list.call(Syscall.CLOSE).argumentFrom(0, frame).resultTo(result).ifEqual(more);
          list.mark(failed);
          sendTwoParts(list, socket, list.words(frame, Long.BYTES, result, Long.BYTES))
              .ifLess(lost)
              .ifGreater(more);
          list.mark(ended);
          list.call(Syscall.WRITE, 0, list.words(FINISHED), Long.BYTES).argumentFrom(0, socket);
          list.mark(lost);
        });
  }

  /** As one message. Each part is an address and a length. */
  private static CallList.Call sendTwoParts(CallList list, int socket, int parts) {
    return list.call(Syscall.SENDMSG, 0, list.words(0, 0, parts, 2, 0, 0, 0))
        .argumentFrom(0, socket);
  }

  private interface Copy {
    /** {@code socket} is the address of the descriptor. */
    void addTo(CallList list, int socket);
  }

  /** Its socket keeps each message whole, also across a freeze. */
  private Descriptor startCopier(Copy copy) throws IOException {
    CallList list = new CallList();
    CallList.Label child = new CallList.Label();
    int socket = list.receive(1);
    CallList.Call fork = list.call(Syscall.CLONE, Linux.SIGCHLD).require("fork").ifEqual(child);
    list.call(Syscall.CLOSE).argumentFrom(0, socket);
    list.end().then(CallList.Label.IDLE);
    list.mark(child);
    list.call(Syscall.RT_SIGPROCMASK, SIG_BLOCK, list.words(-1), 0, Linux.SIGSET_BYTES);
    list.call(Syscall.PRCTL, Linux.PR_SET_PDEATHSIG, Linux.SIGKILL);
    list.call(Syscall.CLOSE, CallList.CONNECTION);
    copy.addTo(list, socket);
    list.call(Syscall.EXIT_GROUP, 0);
    Descriptor.Pair ends = Descriptor.connection(Linux.SOCK_SEQPACKET);
    try (Descriptor far = ends.far()) {
      copiers.add(run(list, far).of(fork));
      return ends.near().neverWaiting();
    } catch (IOException e) {
      ends.near().close();
      throw e;
    }
  }

  /** Returns what it then gives to {@link #reportSignals}. One that it ignores stays ignored. */
  int holdSignals() throws IOException {
    CallList asking = new CallList();
    List<Integer> actions = PASSED_ON.stream().map(_ -> asking.output(32)).toList();
    for (int i = 0; i < actions.size(); i++) {
      asking.call(Syscall.RT_SIGACTION, PASSED_ON.get(i), 0, actions.get(i), Linux.SIGSET_BYTES);
    }
    asking.end();
    CallList.Reply reply = run(asking);
    long mask = 0;
    for (int i = 0; i < actions.size(); i++) {
      mask |= reply.at(actions.get(i)) == SIG_IGN ? 0 : 1L << (PASSED_ON.get(i) - 1);
    }
    CallList list = new CallList();
    int blocked = list.words(mask | 1L << (SIGPIPE - 1));
    list.call(Syscall.RT_SIGPROCMASK, SIG_BLOCK, blocked, 0, Linux.SIGSET_BYTES);
    CallList.Call signals =
        list.call(Syscall.SIGNALFD4, -1, list.words(mask), Linux.SIGSET_BYTES, Linux.O_NONBLOCK)
            .require("signalfd");
    list.end();
    return (int) run(list).of(signals);
  }

  /** From here on it only tells of signals, until it is told to {@link #exit}. */
  void reportSignals(int signals) throws IOException {
    CallList list = new CallList();
    CallList.Label waiting = new CallList.Label();
    CallList.Label none = new CallList.Label();
    list.mark(waiting);
    list.call(Syscall.PPOLL, list.integers(signals, POLLIN, CallList.CONNECTION, POLLIN), 2);
    list.call(Syscall.READ, signals, Proxy.SPARE_MEMORY, SIGNAL_INFO_BYTES).ifLess(none);
    list.call(Syscall.WRITE, CallList.CONNECTION, Proxy.SPARE_MEMORY, SIGNAL_REPORT_BYTES);
    list.mark(none);
    list.call(Syscall.RECVFROM, CallList.CONNECTION, Proxy.SPARE_MEMORY, 1, MSG_PEEK_NOW)
        .comparedWith(list.words(-Linux.EAGAIN))
        .ifEqual(waiting);
    proxy.send(list);
  }

  /** Throws if it has ended. */
  Signal nextSignal() throws IOException {
    ByteBuffer info = connection.readFully(SIGNAL_REPORT_BYTES);
    return new Signal(info.getInt(0), info.getInt(8) == 0, info.getInt(12));
  }

  void exit(int code, String lastWords) throws IOException {
    CallList list = new CallList();
    for (long pid : copiers) {
      list.call(Syscall.KILL, pid, Linux.SIGKILL);
      list.call(Syscall.WAIT4, pid);
    }
    addPrint(list, 2, lastWords);
    list.call(Syscall.EXIT_GROUP, code);
    proxy.send(list);
  }

  /** Puts relays before those of its streams that have a name here. Returns their pids. */
  List<Long> relay(@Nullable String stdout, @Nullable String stderr, boolean appends)
      throws IOException {
    FileId first = identify(1, "");
    boolean oneFile = first != null && first.equals(identify(2, ""));
    CallList list = new CallList();
    int mask = list.words(0);
    list.call(Syscall.RT_SIGPROCMASK, SIG_BLOCK, list.words(-1), mask, Linux.SIGSET_BYTES);
    var relays =
        new OutputRelays(appends, list, (call, purpose) -> call.require("cannot " + purpose));
    if (stderr != null && !oneFile) {
      relays.interpose(2, stderr);
    }
    if (stdout != null) {
      relays.interpose(1, stdout);
    }
    if (oneFile) {
      list.call(Syscall.DUP3, 1, 2);
    }
    list.call(Syscall.RT_SIGPROCMASK, Linux.SIG_SETMASK, mask, 0, Linux.SIGSET_BYTES);
    list.end();
    return relays.pidsIn(run(list));
  }

  /** Bash finds a program that has no path, and says why one cannot be run. */
  void become(List<String> words, Map<String, String> variables) throws IOException {
    CallList list = new CallList();
    List<String> byShell = List.of("/bin/bash", "-c", "exec -- \"$@\"", "allot");
    int all = list.texts(Stream.concat(byShell.stream(), words.stream()).toList(), ISO_8859_1);
    int environment =
        list.texts(
            variables.entrySet().stream()
                .map(each -> each.getKey() + "=" + each.getValue())
                .toList(),
            ISO_8859_1);
    list.call(Syscall.CLOSE_RANGE, CallList.CONNECTION, LAST_OWN_DESCRIPTOR);
    if (words.getFirst().startsWith("/")) {
      int own = all + byShell.size() * Long.BYTES;
      list.call(Syscall.EXECVE, list.text(words.getFirst(), ISO_8859_1), own, environment);
    }
    list.call(Syscall.EXECVE, list.text(byShell.getFirst()), all, environment);
    list.call(Syscall.EXIT_GROUP, 126);
    proxy.send(list);
  }
}
