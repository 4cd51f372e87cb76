package dev.allot.cli.resident;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.client.process.CallingProcess;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Two pipes to a waiting launcher. The launcher itself reads and writes its standard streams, one
 * request at a time, so they behave as its own, and a resident never holds them.
 *
 * <p>After the launcher's opening words, each message is a line that begins with a random mark.
 * What lies between messages is input or output.
 *
 * <pre>
 * begin            ok       Only after this answer may the command have an effect.
 * print FD SIZE    ok       Writes a line, which follows.
 * write FD SIZE    ok       Writes any bytes, which follow.
 * read 0 SIZE      ok       Reads once. The bytes come before the answer.
 * exit CODE
 * </pre>
 *
 * An answer may be {@code failed}. At any time the launcher may say {@code signal NUMBER}, or name
 * the process that reads or writes for it with {@code child PID}.
 */
final class LauncherLink implements AutoCloseable {
  static final int MOST_BYTES = 1 << 16;

  /** With its heading, such a line enters a pipe whole. */
  private static final int LONGEST_LINE = 4_000;

  /** The launcher waits by reading single bytes, and may lose one as its time runs out. */
  private static final String PADDING = "    ";

  private static final Duration LOOK = Duration.ofMillis(100);

  final long pid;
  final Path proc;

  /** Copies of its standard streams, which stay put while it redirects those. */
  final List<Path> streams;

  private final InputStream from;
  private final OutputStream to;
  private final String mark = UUID.randomUUID() + " ";
  private final Semaphore answered = new Semaphore(0);
  private volatile byte @Nullable [] answer;
  private volatile @Nullable ProcessHandle child;
  private volatile boolean closed;

  private LauncherLink(long pid, Path proc, List<Path> streams, InputStream from, OutputStream to) {
    this.pid = pid;
    this.proc = proc;
    this.streams = streams;
    this.from = new BufferedInputStream(from);
    this.to = to;
  }

  /** A call is a process id and its descriptors: of the calls, its two pipes and its streams. */
  static LauncherLink open(String call, Path calls) throws IOException {
    if (!call.matches("\\d{1,9}( \\d{1,9}){6}")) {
      throw new IOException("this is no call");
    }
    List<String> numbers = Splitter.on(' ').splitToList(call);
    Path proc = Path.of("/proc", numbers.getFirst());
    List<Path> held = numbers.stream().skip(1).map(proc.resolve("fd")::resolve).toList();
    // A launcher that gives up closes this first, and its other numbers may then mean anything.
    if (!Files.isSameFile(held.get(0), calls)) {
      throw new IOException("the launcher has given up");
    }
    var from = new FileInputStream(held.get(1).toFile());
    try {
      var to = new FileOutputStream(held.get(2).toFile(), true);
      var link =
          new LauncherLink(Long.parseLong(numbers.getFirst()), proc, held.subList(3, 6), from, to);
      if (!Files.exists(held.get(0)) || !Files.isSameFile(held.get(0), calls)) {
        to.close();
        throw new IOException("the launcher has given up");
      }
      return link;
    } catch (IOException e) {
      from.close();
      throw e;
    }
  }

  /** One of the opening words. Like a JVM, this replaces bytes that are not UTF-8. */
  String word() throws IOException {
    return new String(readUpTo(0), UTF_8);
  }

  /** Reads the launcher's messages, and returns when it has gone. */
  void listen(IntConsumer onSignal) {
    var input = new ByteArrayOutputStream();
    try {
      while (true) {
        byte[] line = readUpTo('\n');
        String text = new String(line, ISO_8859_1);
        int at = text.indexOf(mark);
        if (at < 0) {
          input.writeBytes(line);
          input.write('\n');
          continue;
        }
        input.write(line, 0, at);
        List<String> words = Splitter.on(' ').splitToList(text.substring(at + mark.length()));
        switch (words.getFirst()) {
          case "signal" -> onSignal.accept(Integer.parseInt(words.get(1)));
          case "child" -> {
            child = ProcessHandle.of(Long.parseLong(words.get(1))).orElse(null);
            if (closed) {
              endChild();
            }
          }
          default -> {
            answer = words.getFirst().equals("ok") ? input.toByteArray() : null;
            input.reset();
            if (answer == null) {
              endChild();
            }
            child = null;
            answered.release();
          }
        }
      }
    } catch (IOException _) {
      closed = true;
      endChild();
    }
  }

  void begin() {
    var _ = ask("begin", new byte[0]);
  }

  /** Null if the read failed, and empty at the input's end. */
  byte @Nullable [] read() {
    return ask("read 0 " + MOST_BYTES, new byte[0]);
  }

  /**
   * The shell would write each line apart, and cannot hold all bytes, so it takes one plain line.
   */
  boolean write(int descriptor, byte[] bytes) {
    boolean plain = bytes.length <= LONGEST_LINE;
    for (int at = 0; plain && at < bytes.length; at++) {
      plain = Character.isISOControl(bytes[at]) == (bytes[at] == '\n' && at == bytes.length - 1);
    }
    return ask((plain ? "print " : "write ") + descriptor + " " + bytes.length, bytes) != null;
  }

  /** Nothing is read or written after this. */
  void exit(int code) {
    closed = true;
    endChild();
    synchronized (this) {
      send("exit " + code, new byte[0]);
    }
  }

  /** Whether the launcher has ended, or has been told to. */
  boolean isClosed() {
    return closed;
  }

  /** A launcher that has not begun then starts a JVM of its own. */
  void decline() {
    send("decline", new byte[0]);
  }

  private synchronized byte @Nullable [] ask(String request, byte[] bytes) {
    if (!closed) {
      send(request, bytes);
    }
    while (!closed) {
      if (Uninterruptibles.tryAcquireUninterruptibly(answered, LOOK)) {
        return answer;
      }
      // The child of a killed launcher keeps the pipe from ending.
      if (!Files.exists(proc.resolve("root"))) {
        closed = true;
      }
    }
    endChild();
    throw new CallingProcess.Gone();
  }

  private void send(String request, byte[] bytes) {
    try {
      to.write(Bytes.concat((PADDING + mark + request + "\n").getBytes(ISO_8859_1), bytes));
    } catch (IOException _) {
      closed = true;
    }
  }

  private void endChild() {
    ProcessHandle running = child;
    if (running != null) {
      running.destroyForcibly();
    }
  }

  private byte[] readUpTo(int end) throws IOException {
    var bytes = new ByteArrayOutputStream();
    for (int next = from.read(); next != end; next = from.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      bytes.write(next);
    }
    return bytes.toByteArray();
  }

  @Override
  public void close() throws IOException {
    closed = true;
    try (from) {
      to.close();
    }
  }
}
