package dev.allot.exec.linux;

import static dev.allot.exec.linux.Libc.check;
import static dev.allot.exec.linux.Libc.syscall;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An open file, pipe or socket of the peer. None passes to a program that the peer starts. */
public final class Descriptor implements AutoCloseable {
  private static final int MSG_CMSG_CLOEXEC = 0x40000000;
  private static final int MSG_PEEK_AND_WAITALL = 0x102;
  static final int SOL_SOCKET = 1;
  static final int SCM_RIGHTS = 1;
  private static final int O_RDWR = 2;
  private static final int SEEK_CUR = 1;
  private static final int SPLICE_F_NONBLOCK = 2;
  private static final int F_SETFL = 4;
  private static final int F_OFD_GETLK = 36;
  public static final int F_OFD_SETLK = 37;
  public static final short F_RDLCK = 0;
  public static final short F_WRLCK = 1;
  public static final short F_UNLCK = 2;
  public static final int F_SETLK = 6;
  private static final int LOCK_SH_AND_NB = 5;
  private static final int F_ADD_SEALS = 1033;
  private static final int NO_CHANGE_EVER = 0xF;
  private static final int MFD_CLOEXEC_AND_SEALING = 3;
  private static final int MFD_EXEC = 0x10;
  private static final short POLLIN = 1;
  private static final short POLLPRI = 2;
  private static final short POLLOUT = 4;
  private static final int POLL_ENTRY_BYTES = 8;
  static final int CONTROL_HEADER_BYTES = 16;

  // These lie outside the thread's buffer, so that they spare the bytes that were just read.
  private static final long WHOLE_LOCK =
      Arena.global().allocateFrom(JAVA_LONG, F_WRLCK, 0, 0, 0).address();
  private static final long WHOLE_UNLOCK =
      Arena.global().allocateFrom(JAVA_LONG, F_UNLCK, 0, 0, 0).address();

  /** The ends of a pipe or of a connection. */
  public record Pair(Descriptor near, Descriptor far) {}

  private volatile int number;

  private Descriptor(long number) {
    this.number = (int) number;
  }

  /** Takes charge of what a system call returned, or throws its error. */
  public static Descriptor of(String call, long result) throws IOException {
    return new Descriptor(check(call, result));
  }

  public static Descriptor open(Path path) throws IOException {
    return open(path, Linux.O_RDONLY);
  }

  public static Descriptor open(Path path, int mode) throws IOException {
    long name = Libc.inBuffer(FileNames.bytes(path));
    return new Descriptor(
        check(
            path.toString(),
            syscall(Syscall.OPENAT, Linux.AT_FDCWD, name, mode | Linux.O_CLOEXEC)));
  }

  /** A new file to read and write, which has this name only for a moment. */
  public static Descriptor nameless(Path path) throws IOException {
    Files.createFile(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      return open(path, O_RDWR);
    } finally {
      Files.delete(path);
    }
  }

  /** The near end reads, and never blocks. */
  public static Pair pipe() throws IOException {
    Pair pipe = pair("pipe", syscall(Syscall.PIPE2, Libc.bufferAddress(), Linux.O_CLOEXEC));
    syscall(Syscall.FCNTL, pipe.near.number, F_SETFL, Linux.O_NONBLOCK);
    return pipe;
  }

  /** The near end writes, and never blocks. */
  public static Pair pipeToWrite() throws IOException {
    Pair pipe = pair("pipe", syscall(Syscall.PIPE2, Libc.bufferAddress(), Linux.O_CLOEXEC));
    syscall(Syscall.FCNTL, pipe.far.number, F_SETFL, Linux.O_NONBLOCK);
    return new Pair(/* near= */ pipe.far, /* far= */ pipe.near);
  }

  public static Pair connection() throws IOException {
    return connection(Linux.SOCK_STREAM);
  }

  public static Pair connection(int kind) throws IOException {
    int type = kind | Linux.O_CLOEXEC;
    long ends = Libc.bufferAddress();
    return pair("socketpair", syscall(Syscall.SOCKETPAIR, Linux.AF_UNIX, type, 0, ends));
  }

  public static Descriptor listen(Path path) throws IOException {
    int type = Linux.SOCK_STREAM | Linux.O_CLOEXEC;
    Descriptor socket = of("socket", syscall(Syscall.SOCKET, Linux.AF_UNIX, type));
    try (Descriptor folder = open(path.resolveSibling("."), Linux.O_PATH)) {
      byte[] address = socketAddress(folder.number, String.valueOf(path.getFileName()));
      check("bind", syscall(Syscall.BIND, socket.number, Libc.inBuffer(address), address.length));
      check("listen", syscall(Syscall.LISTEN, socket.number, Short.MAX_VALUE));
      return socket;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  public static Descriptor connect(Path path) throws IOException {
    int type = Linux.SOCK_STREAM | Linux.O_CLOEXEC;
    Descriptor socket = of("socket", syscall(Syscall.SOCKET, Linux.AF_UNIX, type));
    try (Descriptor folder = open(path.resolveSibling("."), Linux.O_PATH)) {
      byte[] address = socketAddress(folder.number, String.valueOf(path.getFileName()));
      check(
          "connect",
          syscall(Syscall.CONNECT, socket.number, Libc.inBuffer(address), address.length));
      return socket;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** It goes through the open folder, as an address holds only 108 bytes. */
  public static byte[] socketAddress(int folder, String name) {
    return ((char) Linux.AF_UNIX + "\0/proc/self/fd/" + folder + "/" + name).getBytes(UTF_8);
  }

  /** Throws once the socket is shut down. */
  public Descriptor accept() throws IOException {
    return of("accept", syscall(Syscall.ACCEPT4, number, 0, 0, Linux.O_CLOEXEC));
  }

  /** Unlike a close, this wakes a thread that waits for the socket. */
  public void shutDown(int how) {
    syscall(Syscall.SHUTDOWN, number, how);
  }

  public Descriptor neverWaiting() {
    syscall(Syscall.FCNTL, number, F_SETFL, Linux.O_NONBLOCK);
    return this;
  }

  private static Pair pair(String what, long result) throws IOException {
    check(what, result);
    ByteBuffer numbers = Libc.buffer();
    return new Pair(new Descriptor(numbers.getInt()), new Descriptor(numbers.getInt()));
  }

  /** Is readable from a {@link #raise} until the next {@link #read}. */
  public static Descriptor event() throws IOException {
    return new Descriptor(
        check("eventfd", syscall(Syscall.EVENTFD2, 0, Linux.O_CLOEXEC | Linux.O_NONBLOCK)));
  }

  /** Is readable from its expiry until it is read or {@link #expireIn set} again. */
  public static Descriptor timer() throws IOException {
    return of("timerfd", syscall(Syscall.TIMERFD_CREATE, Linux.CLOCK_MONOTONIC, Linux.O_CLOEXEC));
  }

  public void expireIn(long nanos) {
    long second = TimeUnit.SECONDS.toNanos(1);
    // Zero would mean never.
    long wait = Math.max(1, nanos);
    Libc.buffer().putLong(0).putLong(0).putLong(wait / second).putLong(wait % second);
    syscall(Syscall.TIMERFD_SETTIME, number, 0, Libc.bufferAddress());
  }

  public static Descriptor inMemory(String name) throws IOException {
    return of("memfd_create", createInMemory(name, 0));
  }

  /** A file in memory that nobody can change. */
  public static Descriptor sealed(String name, byte[] content) throws IOException {
    return seal(createInMemory(name, 0), content);
  }

  /** The same, and executable also where such files are not by default. */
  static Descriptor sealedProgram(String name, byte[] content) throws IOException {
    long created = createInMemory(name, MFD_EXEC);
    // Before Linux 6.3 there is no such flag, and all are executable.
    return seal(created == -Linux.EINVAL ? createInMemory(name, 0) : created, content);
  }

  private static long createInMemory(String name, int flags) {
    long text = Libc.inBuffer(name.getBytes(UTF_8));
    return syscall(Syscall.MEMFD_CREATE, text, MFD_CLOEXEC_AND_SEALING | flags);
  }

  private static Descriptor seal(long created, byte[] content) throws IOException {
    Descriptor file = new Descriptor(check("memfd_create", created));
    try {
      file.writeAt(0, ByteBuffer.wrap(content));
      check("seal", syscall(Syscall.FCNTL, file.number, F_ADD_SEALS, NO_CHANGE_EVER));
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Waits until some can be read, or have ended, and returns a bit for each. Nulls are skipped. */
  public static int poll(long timeoutNanos, @Nullable Descriptor... all) throws IOException {
    return pollWriting(timeoutNanos, null, all);
  }

  /** The same, but the wait also ends when {@code sink} can be written. */
  public static int pollWriting(
      long timeoutNanos, @Nullable Descriptor sink, @Nullable Descriptor... all)
      throws IOException {
    long second = TimeUnit.SECONDS.toNanos(1);
    ByteBuffer buffer = Libc.buffer();
    for (Descriptor one : all) {
      buffer.putInt(one == null ? -1 : one.number).putShort(POLLIN).putShort((short) 0);
    }
    buffer.putInt(sink == null ? -1 : sink.number).putShort(POLLOUT).putShort((short) 0);
    long entries = Libc.bufferAddress();
    long timeout = entries + buffer.position();
    buffer.putLong(timeoutNanos / second).putLong(timeoutNanos % second);
    check("poll", syscall(Syscall.PPOLL, entries, all.length + 1, timeout));
    int ready = 0;
    for (int i = 0; i < all.length; i++) {
      ready |= buffer.getShort((i + 1) * POLL_ENTRY_BYTES - Short.BYTES) == 0 ? 0 : 1 << i;
    }
    return ready;
  }

  /** Whether one of the kernel's files tells of a change since the last call. */
  public boolean takeAlert() throws IOException {
    return isReadyFor(POLLPRI);
  }

  public boolean isWritable() throws IOException {
    return isReadyFor(POLLOUT);
  }

  private boolean isReadyFor(short event) throws IOException {
    Libc.buffer().putInt(number).putShort(event).putShort((short) 0).putLong(0).putLong(0);
    long entry = Libc.bufferAddress();
    return check("poll", syscall(Syscall.PPOLL, entry, 1, entry + POLL_ENTRY_BYTES)) > 0;
  }

  public int number() {
    return number;
  }

  /**
   * Returns what is there, which may be nothing, or null at the end. The bytes last until this
   * thread's next system call.
   */
  public @Nullable ByteBuffer read() throws IOException {
    return read(Libc.BUFFER_BYTES);
  }

  @Nullable ByteBuffer read(int most) throws IOException {
    long count =
        syscall(Syscall.READ, number, Libc.bufferAddress(), Math.min(most, Libc.BUFFER_BYTES));
    if (count == 0 || count == -Linux.ECONNRESET) {
      return null;
    }
    return Libc.buffer().limit(count == -Linux.EAGAIN ? 0 : (int) check("read", count));
  }

  /** Waits for that many bytes of a socket, and leaves them there. Null at the end. */
  byte @Nullable [] peek(int count) {
    if (syscall(Syscall.RECVFROM, number, Libc.bufferAddress(), count, MSG_PEEK_AND_WAITALL, 0, 0)
        != count) {
      return null;
    }
    byte[] bytes = new byte[count];
    Libc.buffer().get(bytes);
    return bytes;
  }

  /** Waits for that many bytes. */
  public ByteBuffer readFully(int count) throws IOException {
    ByteBuffer all = CallList.allocate(count);
    while (all.hasRemaining()) {
      ByteBuffer piece = read(all.remaining());
      if (piece == null) {
        throw new EOFException("the other end has closed");
      }
      all.put(piece);
    }
    return all.flip();
  }

  /** The present text of one of the kernel's small files. */
  public String reread() throws IOException {
    ByteBuffer bytes = readAt(0);
    byte[] text = new byte[bytes.remaining()];
    bytes.get(text);
    return new String(text, UTF_8);
  }

  /** The bytes last until this thread's next system call. */
  public ByteBuffer readAt(long offset) throws IOException {
    long count = syscall(Syscall.PREAD64, number, Libc.bufferAddress(), Libc.BUFFER_BYTES, offset);
    return Libc.buffer().limit((int) check("read", count));
  }

  /** Fewer only at the file's end. */
  public byte[] readAt(long offset, int count) throws IOException {
    ByteBuffer all = ByteBuffer.allocate(count);
    while (all.hasRemaining()) {
      ByteBuffer piece = readAt(offset + all.position());
      if (!piece.hasRemaining()) {
        break;
      }
      all.put(piece.limit(Math.min(piece.limit(), all.remaining())));
    }
    return Arrays.copyOf(all.array(), all.position());
  }

  /** As {@link #read} of a pipe, but in the same step the bytes are put in the file too. */
  public @Nullable ByteBuffer readThrough(Descriptor file, long offset) throws IOException {
    Libc.buffer().putLong(offset);
    long count =
        syscall(
            Syscall.SPLICE,
            number,
            0,
            file.number,
            Libc.bufferAddress(),
            Libc.BUFFER_BYTES,
            SPLICE_F_NONBLOCK);
    if (count == -Linux.EAGAIN) {
      return Libc.buffer().limit(0);
    }
    return check("splice", count) == 0 ? null : file.readAt(offset);
  }

  /** All copies of a descriptor have one position. */
  public long position() throws IOException {
    return check("lseek", syscall(Syscall.LSEEK, number, 0, SEEK_CUR));
  }

  public void setPosition(long offset) throws IOException {
    check("lseek", syscall(Syscall.LSEEK, number, offset));
  }

  public void truncate() throws IOException {
    check("ftruncate", syscall(Syscall.FTRUNCATE, number, 0));
  }

  /**
   * Tries to lock or unlock the file against those that use {@link #F_SETLK}, also if they share
   * it. The lock outlasts this process, while any copy of the descriptor does.
   */
  public boolean setLocked(boolean locked) {
    return syscall(Syscall.FCNTL, number, F_OFD_SETLK, locked ? WHOLE_LOCK : WHOLE_UNLOCK) == 0;
  }

  public boolean isLockedByAnotherProcess() {
    return lockBytes(F_OFD_GETLK, F_WRLCK, 0, 0) == F_WRLCK;
  }

  public void write(ByteBuffer bytes) throws IOException {
    write(Syscall.WRITE, bytes, 0);
  }

  public void writeAt(long offset, ByteBuffer bytes) throws IOException {
    write(Syscall.PWRITE64, bytes, offset);
  }

  /** Takes from the buffer what can be written with no wait. */
  public void writeSome(ByteBuffer bytes) throws IOException {
    int count = Math.min(bytes.remaining(), Libc.BUFFER_BYTES);
    Libc.buffer().put(0, bytes, bytes.position(), count);
    long written = syscall(Syscall.WRITE, number, Libc.bufferAddress(), count);
    if (written != -Linux.EAGAIN) {
      bytes.position(bytes.position() + (int) check("write", written));
    }
  }

  private void write(Syscall call, ByteBuffer bytes, long offset) throws IOException {
    for (int at = 0; at < bytes.limit(); ) {
      int count = Math.min(bytes.limit() - at, Libc.BUFFER_BYTES);
      Libc.buffer().put(0, bytes, at, count);
      at += (int) check("write", syscall(call, number, Libc.bufferAddress(), count, offset + at));
    }
  }

  /** Sends one byte, and with it copies of the descriptors. */
  public void pass(List<Descriptor> others) throws IOException {
    long vector = Libc.bufferAddress();
    ByteBuffer buffer = Libc.buffer().putLong(vector).putLong(1);
    long control = vector + buffer.position();
    int controlBytes = controlBytes(others.size());
    buffer.putLong(controlBytes).putInt(SOL_SOCKET).putInt(SCM_RIGHTS);
    others.forEach(other -> buffer.putInt(other.number));
    buffer.position(Math.ceilDiv(buffer.position(), Long.BYTES) * Long.BYTES);
    long message = vector + buffer.position();
    for (long field : messageHeader(vector, control, controlBytes)) {
      buffer.putLong(field);
    }
    check("sendmsg", syscall(Syscall.SENDMSG, number, message, 0));
  }

  /** Waits for the one descriptor that a {@link CallList#pass} sends. */
  public Descriptor take() throws IOException {
    return take(1).getFirst();
  }

  /** The same for at least one and up to so many. */
  public List<Descriptor> take(int most) throws IOException {
    long start = Libc.bufferAddress();
    ByteBuffer buffer = Libc.buffer();
    buffer.put(new byte[(Math.ceilDiv(controlBytes(most), Long.BYTES) + 1) * Long.BYTES]);
    long vector = start + buffer.position();
    buffer.putLong(vector - Long.BYTES).putLong(1);
    long message = start + buffer.position();
    for (long field : messageHeader(vector, start, controlBytes(most))) {
      buffer.putLong(field);
    }
    check("recvmsg", syscall(Syscall.RECVMSG, number, message, MSG_CMSG_CLOEXEC));
    if (buffer.getLong(0) < controlBytes(1) || buffer.getInt(12) != SCM_RIGHTS) {
      throw new IOException("no descriptor came");
    }
    List<Descriptor> taken = new ArrayList<>();
    for (int at = CONTROL_HEADER_BYTES; at < buffer.getLong(0); at += Integer.BYTES) {
      taken.add(new Descriptor(buffer.getInt(at)));
    }
    return taken;
  }

  static int controlBytes(int descriptors) {
    return CONTROL_HEADER_BYTES + descriptors * Integer.BYTES;
  }

  /** A {@code struct msghdr} with one vector and no address. */
  static long[] messageHeader(long vector, long control, long controlBytes) {
    return new long[] {0, 0, vector, 1, control, controlBytes, 0};
  }

  public void raise() {
    Libc.buffer().putLong(1);
    syscall(Syscall.WRITE, number, Libc.bufferAddress(), Long.BYTES);
  }

  /** Takes a shared {@code flock}, unless someone has the file locked for themselves. */
  public void lockShared() {
    syscall(Syscall.FLOCK, number, LOCK_SH_AND_NB);
  }

  /**
   * Locks the bytes if no other descriptor has any of them. A folder takes only shared locks, so it
   * asks afterwards, and two that come together may both give way.
   */
  public boolean lockAlone(long start, long length) {
    // On a busy host most tries fail, and this is one call in place of three.
    if (lockBytes(F_OFD_GETLK, F_WRLCK, start, length) != F_UNLCK) {
      return false;
    }
    if (lockBytes(F_OFD_SETLK, F_RDLCK, start, length) == F_RDLCK
        && lockBytes(F_OFD_GETLK, F_WRLCK, start, length) == F_UNLCK) {
      return true;
    }
    unlockBytes();
    return false;
  }

  /** A shared lock, so it takes nothing from others. */
  public void lockAllBytes() {
    var _ = lockBytes(F_OFD_SETLK, F_RDLCK, 0, 0);
  }

  public boolean lockByte(long offset, short type) {
    return lockBytes(F_OFD_SETLK, type, offset, 1) == type;
  }

  /** Whether another descriptor has it. */
  public boolean isByteLocked(long offset) {
    return lockBytes(F_OFD_GETLK, F_WRLCK, offset, 1) == F_RDLCK;
  }

  public void unlockByte(long offset) {
    var _ = lockBytes(F_OFD_SETLK, F_UNLCK, offset, 1);
  }

  public void unlockBytes() {
    var _ = lockBytes(F_OFD_SETLK, F_UNLCK, 0, 0);
  }

  /** Returns the type that the {@code struct flock} has afterwards, or an error. */
  private long lockBytes(int command, short type, long start, long length) {
    ByteBuffer lock = Libc.buffer().putLong(type).putLong(start).putLong(length).putLong(0);
    long result = syscall(Syscall.FCNTL, number, command, Libc.bufferAddress());
    return result < 0 ? result : lock.getShort(0);
  }

  public void setMode(int mode) throws IOException {
    check("fchmod", syscall(Syscall.FCHMOD, number, mode));
  }

  @Override
  public synchronized void close() {
    if (number >= 0) {
      int closing = number;
      number = -1;
      syscall(Syscall.CLOSE, closing);
    }
  }
}
