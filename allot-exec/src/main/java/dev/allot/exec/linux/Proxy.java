package dev.allot.exec.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A process of a few pages that makes the system calls which the peer sends it, and decides
 * nothing. One thread at a time may use it.
 */
public final class Proxy implements AutoCloseable {
  /** The address of 64 KiB that no list of a usual size reaches. */
  public static final int SPARE_MEMORY = ProxyImage.LIST_ENTRY - ProxyImage.LIST_ROOM;

  /** A socket delivers a write of this size at once, and a freeze could part a longer one. */
  private static final int PIECE_BYTES = 30 << 10;

  private static final int REPLY_LIMIT_SECONDS = 30;
  private static final int FILE_ACTIONS_BYTES = 256;

  private final Descriptor connection;
  private final long pid;

  private Proxy(Descriptor connection, long pid) {
    this.connection = connection;
    this.pid = pid;
  }

  /** Starts one as the peer's child. It has whatever else the JVM has left open. */
  public static Proxy start(String name) throws IOException {
    Descriptor.Pair ends = Descriptor.connection();
    try (Descriptor far = ends.far();
        Descriptor program = Descriptor.sealedProgram(name, ProxyImage.build());
        Arena arena = Arena.ofConfined()) {
      String path = "/proc/" + ProcessHandle.current().pid() + "/fd/" + program.number();
      MemorySegment pid = arena.allocate(JAVA_INT);
      long words = arena.allocateFrom(JAVA_LONG, arena.allocateFrom(name).address(), 0).address();
      long noVariables = words + Long.BYTES;
      long actions = arena.allocate(FILE_ACTIONS_BYTES, Long.BYTES).address();
      Libc.call("posix_spawn_file_actions_init", actions);
      Libc.call("posix_spawn_file_actions_adddup2", actions, far.number(), CallList.CONNECTION);
      long file = arena.allocateFrom(path).address();
      long error = Libc.call("posix_spawn", pid.address(), file, actions, 0, words, noVariables);
      Libc.call("posix_spawn_file_actions_destroy", actions);
      Libc.check("cannot run a program from memory", -(int) error);
      return new Proxy(ends.near(), pid.get(JAVA_INT, 0));
    } catch (IOException e) {
      ends.near().close();
      throw e;
    }
  }

  /**
   * The file of a proxy that another process starts, and that makes its own connection. If that
   * fails or ends, it prints the words and exits with 1.
   */
  public static byte[] program(Consumer<CallList> connect, String lastWords) {
    return ProxyImage.build(connect, lastWords);
  }

  /** For such a one. Its pid is not known. */
  public static Proxy at(Descriptor connection) {
    return new Proxy(connection, 0);
  }

  /** Makes a proxy that is this one's child, and is killed when this one ends. */
  public Proxy fork(int cloneFlags) throws IOException {
    CallList list = new CallList();
    CallList.Label child = new CallList.Label();
    CallList.Label parent = new CallList.Label();
    list.failTo(parent);
    list.receive(1);
    CallList.Call clone =
        list.call(Syscall.CLONE, cloneFlags | Linux.SIGCHLD).require("clone").ifEqual(child);
    list.mark(parent);
    list.call(Syscall.CLOSE, CallList.FIRST_FREE);
    list.end().then(CallList.Label.IDLE);
    list.mark(child);
    list.call(Syscall.PRCTL, Linux.PR_SET_PDEATHSIG, Linux.SIGKILL);
    list.keepAs(CallList.CONNECTION);

    Descriptor.Pair ends = Descriptor.connection();
    try (Descriptor far = ends.far()) {
      return new Proxy(ends.near(), run(list, far).of(clone));
    } catch (IOException e) {
      ends.near().close();
      throw e;
    }
  }

  /** For a list that forked, and left the connection to the child. */
  public Proxy succeededBy(long childPid) {
    return new Proxy(connection, childPid);
  }

  public long pid() {
    return pid;
  }

  /** Can be read when a reply has come, or the process has ended. */
  public Descriptor connection() {
    return connection;
  }

  /** Sends a list that replies once, and throws if a required call fails. */
  public CallList.Reply run(CallList list, Descriptor... descriptors) throws IOException {
    send(list, descriptors);
    boolean replied =
        Descriptor.poll(TimeUnit.SECONDS.toNanos(REPLY_LIMIT_SECONDS), connection) != 0;
    CallList.Reply reply = replied ? receive(list) : null;
    if (reply == null) {
      // A late reply would be taken for the next list's.
      close();
      throw new IOException("a process of the launcher was killed or is stuck");
    }
    String failure = reply.failure();
    if (failure != null) {
      throw new IOException(failure);
    }
    return reply;
  }

  /** If it throws, the proxy has none of the descriptors. */
  public void send(CallList list, Descriptor... descriptors) throws IOException {
    if (!list.fits()) {
      throw new IOException("too many system calls for one list");
    }
    ByteBuffer image = CallList.allocate(list.size());
    list.copyTo(image);
    if (list.size() <= PIECE_BYTES) {
      store(list.start(), image.flip());
    } else {
      sendInPieces(list, image);
    }
    if (descriptors.length > 0) {
      connection.pass(List.of(descriptors));
    }
  }

  /** The proxy goes to the entry after each piece, so the entry leads back until the last. */
  private void sendInPieces(CallList list, ByteBuffer image) throws IOException {
    CallList idle = new CallList();
    idle.call(Syscall.GETPID);
    ByteBuffer first = CallList.allocate(idle.size());
    idle.copyTo(first);
    store(idle.start(), first.flip());
    int from = idle.start() - list.start();
    int to = from + idle.size();
    storeRange(list, image, 0, from);
    storeRange(list, image, to, list.size());
    storeRange(list, image, from, to);
  }

  private void storeRange(CallList list, ByteBuffer image, int from, int to) throws IOException {
    for (int at = from; at < to; at += PIECE_BYTES) {
      store(list.start() + at, image.slice(at, Math.min(PIECE_BYTES, to - at)));
    }
  }

  private void store(int address, ByteBuffer bytes) throws IOException {
    ByteBuffer message = CallList.allocate(ProxyImage.HEADER_BYTES + bytes.remaining());
    connection.write(message.putLong(address).putLong(bytes.remaining()).put(bytes).flip());
  }

  /** Sends one byte to a list that reads it. */
  public void nudge() throws IOException {
    connection.write(ByteBuffer.allocate(1));
  }

  /** Waits for the list's next reply. Returns null if the process has ended. */
  public CallList.@Nullable Reply receive(CallList list) throws IOException {
    byte[] reply = readReply(list);
    return reply == null ? null : list.parse(reply);
  }

  public interface ReplyReader {
    /** See {@link CallList#parse}. */
    void read(byte[] reply) throws IOException;
  }

  /**
   * The same, but the reader has the reply before that leaves the connection, unless it is too long
   * to arrive at once. Returns false if the process has ended.
   */
  public boolean receive(CallList list, ReplyReader reader) throws IOException {
    boolean peeks = list.replyBytes() <= PIECE_BYTES;
    byte[] reply = peeks ? connection.peek(list.replyBytes()) : readReply(list);
    if (reply == null) {
      return false;
    }
    reader.read(reply);
    return !peeks || readReply(list) != null;
  }

  private byte @Nullable [] readReply(CallList list) throws IOException {
    try {
      return connection.readFully(list.replyBytes()).array();
    } catch (EOFException _) {
      return null;
    }
  }

  /** Between lists, it can have nothing else to say. */
  public boolean hasEnded() {
    try {
      return connection.number() < 0 || Descriptor.poll(0, connection) != 0;
    } catch (IOException _) {
      return true;
    }
  }

  /** The process ends when it next waits for a list. */
  @Override
  public void close() {
    connection.close();
  }
}
