package dev.allot.exec.step;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The program that a job runs for {@code srun}. It connects to its cell's socket, sends its secret,
 * arguments and variables, and is a {@link Proxy} from then on.
 */
final class SrunProgram {
  static final String SOCKET = "srun.socket";

  /** A socket takes this much at once, so that no freeze cuts the write short. */
  private static final int CHUNK_BYTES = 32 << 10;

  /** More than the kernel lets a program have. */
  private static final int MOST_BYTES = 8 << 20;

  /** Each character of these stands for one byte, as they need not be UTF-8. */
  record Request(List<String> words, Map<String, String> variables, long bytes) {}

  /** Landlock keeps another task of the account from this program, but not from the socket. */
  final String secret;

  SrunProgram(String secret) {
    this.secret = secret;
  }

  byte[] build(Path folder) {
    return Proxy.program(
        list -> connect(list, folder), "srun: error: the connection to the job's peer is lost\n");
  }

  private void connect(CallList list, Path folder) {
    // Nothing else must take the place of a closed stream.
    for (int stream = 0; stream < 3; stream++) {
      list.open(list.text("/dev/null"), Linux.O_RDWR);
    }
    int opened = list.open(list.path(folder), Linux.O_PATH).require("open").result();
    int socket =
        list.call(Syscall.SOCKET, Linux.AF_UNIX, Linux.SOCK_STREAM | Linux.O_CLOEXEC)
            .require("socket")
            .result();
    list.call(Syscall.DUP3, 0, CallList.CONNECTION).argumentFrom(0, opened);
    byte[] address = Descriptor.socketAddress(CallList.CONNECTION, SOCKET);
    list.call(Syscall.CONNECT, 0, list.bytes(address), address.length)
        .argumentFrom(0, socket)
        .require("connect");
    list.call(Syscall.DUP3, 0, CallList.CONNECTION, Linux.O_CLOEXEC).argumentFrom(0, socket);
    list.call(Syscall.CLOSE).argumentFrom(0, socket);
    list.call(Syscall.WRITE, CallList.CONNECTION, list.text(secret), secret.length());
    addRequest(list);
  }

  /** The calls that send what {@link #readRequest} takes. */
  static void addRequest(CallList list) {
    for (String name : List.of("cmdline", "environ")) {
      CallList.Label more = new CallList.Label();
      int file = list.open(list.text("/proc/self/" + name), Linux.O_CLOEXEC).result();
      list.mark(more);
      int count =
          list.call(Syscall.READ, 0, Proxy.SPARE_MEMORY, CHUNK_BYTES)
              .argumentFrom(0, file)
              .require("read")
              .result();
      list.call(Syscall.WRITE, CallList.CONNECTION, count, Long.BYTES);
      list.call(Syscall.WRITE, CallList.CONNECTION, Proxy.SPARE_MEMORY)
          .argumentFrom(2, count)
          .ifGreater(more);
      list.call(Syscall.CLOSE).argumentFrom(0, file);
    }
  }

  Request read(Descriptor connection) throws IOException {
    if (!MessageDigest.isEqual(
        connection.readFully(secret.length()).array(), secret.getBytes(UTF_8))) {
      throw new IOException("it is not this job's srun");
    }
    return readRequest(connection);
  }

  static Request readRequest(Descriptor connection) throws IOException {
    String words = file(connection, MOST_BYTES);
    String environment = file(connection, MOST_BYTES - words.length());
    Map<String, String> variables = new LinkedHashMap<>();
    for (String variable : texts(environment)) {
      int at = variable.indexOf('=');
      if (at > 0) {
        variables.putIfAbsent(variable.substring(0, at), variable.substring(at + 1));
      }
    }
    return new Request(
        texts(words).stream().skip(1).toList(), variables, words.length() + environment.length());
  }

  private static String file(Descriptor connection, int mostBytes) throws IOException {
    var all = new StringBuilder();
    for (long count; (count = connection.readFully(Long.BYTES).getLong()) != 0; ) {
      if (count < 0 || count > Math.min(CHUNK_BYTES, mostBytes - all.length())) {
        throw new IOException("it is not this job's srun");
      }
      ByteBuffer chunk = connection.readFully((int) count);
      all.append(ISO_8859_1.decode(chunk));
    }
    return all.toString();
  }

  private static List<String> texts(String file) {
    List<String> texts = Splitter.on('\0').splitToList(file);
    return texts.subList(0, texts.size() - 1);
  }
}
