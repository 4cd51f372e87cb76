package dev.allot.exec.linux;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * System calls for a {@link Proxy} to make, and the memory that they point to. Each call is
 * followed by the next, unless its result sends the proxy to a label.
 *
 * <p>In the proxy's memory, the calls and their data lie above the entry, and the results below it.
 * A call there is twelve numbers of 32 bits: the system call's, and then the addresses of its six
 * arguments, of its result, of the value to compare that with, and of the next call if the result
 * is less, equal and greater.
 */
public final class CallList {
  /**
   * The descriptor that the first {@code open} or {@link #receive} gives. A proxy keeps 0, 1 and 2
   * free between lists.
   */
  public static final int FIRST_FREE = 0;

  /** The proxy's connection to the peer. */
  public static final int CONNECTION = 3;

  private static final int MSG_PEEK = 2;
  private static final int ARGUMENTS = 6;
  private static final int CALL_BYTES = 12 * Integer.BYTES;

  /** A place in a list. */
  public static final class Label {
    /** Where the proxy waits for the next list, as it does after the last call. */
    public static final Label IDLE = at(ProxyImage.IDLE_ENTRY);

    private int index = -1;
    private int address;

    static Label at(int address) {
      Label outside = new Label();
      outside.address = address;
      return outside;
    }

    @Override
    public String toString() {
      return address == 0
          ? Integer.toString(index)
          : this == IDLE ? "idle" : "0x%x".formatted(address);
    }
  }

  /** One call. The methods that say where to go next can be chained. */
  public final class Call {
    private final Syscall syscall;
    private final int[] arguments = new int[ARGUMENTS];
    private int result = output(Long.BYTES);
    private int pivot = zero;
    private @Nullable Label less;
    private @Nullable Label equal;
    private @Nullable Label greater;
    private @Nullable String purpose;

    private Call(Syscall syscall, long[] values) {
      this.syscall = syscall;
      for (int i = 0; i < ARGUMENTS; i++) {
        arguments[i] = i < values.length && values[i] != 0 ? words(values[i]) : zero;
      }
    }

    /** If it fails, the proxy goes to the list's {@link #failTo} label, and the reply says why. */
    public Call require(String what) {
      purpose = what;
      return ifLess(failure);
    }

    /** Compares the result with what is at the address then, in place of 0. */
    public Call comparedWith(int address) {
      pivot = address;
      return this;
    }

    public Call ifLess(Label next) {
      less = next;
      return this;
    }

    public Call ifEqual(Label next) {
      equal = next;
      return this;
    }

    public Call ifGreater(Label next) {
      greater = next;
      return this;
    }

    public void then(Label next) {
      less = next;
      equal = next;
      greater = next;
    }

    /** Takes an argument from what is at the address when the call is made. */
    public Call argumentFrom(int index, int address) {
      arguments[index] = address;
      return this;
    }

    /** Puts its result at the address, where no {@link Reply} shows it. */
    public Call resultTo(int address) {
      result = address;
      return this;
    }

    /** Where its result is put: an error's number negated, or 0 if the call was never made. */
    public int result() {
      return result;
    }

    @Override
    public String toString() {
      int used = ARGUMENTS;
      while (used > 0 && arguments[used - 1] == zero) {
        used--;
      }
      return Arrays.stream(arguments, 0, used)
              .mapToObj(CallList.this::describe)
              .collect(Collectors.joining(", ", syscall.name().toLowerCase(Locale.ROOT) + "(", ")"))
          + jump("<", less)
          + jump("=", equal)
          + jump(">", greater)
          + (purpose == null ? "" : "; required: " + purpose);
    }

    private String jump(String comparison, @Nullable Label to) {
      return to == null ? "" : "; if " + comparison + " " + describe(pivot) + " go to " + to;
    }
  }

  /** The results and outputs, as they were when the proxy replied. */
  public final class Reply {
    private final ByteBuffer bytes;

    Reply(ByteBuffer bytes) {
      this.bytes = bytes;
    }

    public long at(int address) {
      return bytes.getLong(address - start());
    }

    public long of(Call call) {
      return at(call.result);
    }

    /** Why a required call failed, if one did. */
    public @Nullable String failure() {
      for (Call call : calls) {
        if (call.purpose != null && of(call) < 0) {
          return call.purpose + ": " + Libc.describe(of(call));
        }
      }
      return null;
    }
  }

  private final int entry;
  private final List<Call> calls = new ArrayList<>();
  private final Label end = new Label();
  private final int zero;
  private final int replyPlace;
  private ByteBuffer data = allocate(2048).position(CALL_BYTES);
  private Label failure = end;
  private int outputBytes;

  public CallList() {
    this(ProxyImage.LIST_ENTRY);
  }

  CallList(int entry) {
    this.entry = entry;
    zero = words(0);
    replyPlace = words(0, 0);
  }

  public Call call(Syscall syscall, long... arguments) {
    Call call = new Call(syscall, arguments);
    calls.add(call);
    return call;
  }

  /** A call that only gives 0, so as to jump, or to compare a word with that. */
  public Call zero() {
    return call(Syscall.PPOLL, 0, 0, words(0, 0));
  }

  /** Puts the label on the next call. */
  public void mark(Label label) {
    label.index = calls.size();
  }

  /** Sets where the required calls from here on go if they fail. At first, that is {@link #end}. */
  public void failTo(Label label) {
    failure = label;
  }

  /** Where required calls now go if they fail. */
  public Label failure() {
    return failure;
  }

  /** Adds the reply that the list ends with. */
  public Call end() {
    mark(end);
    return reply();
  }

  /** Adds a reply before the end. */
  public Call reply() {
    return call(Syscall.WRITE, CONNECTION)
        .argumentFrom(1, replyPlace)
        .argumentFrom(2, replyPlace + Long.BYTES);
  }

  /** Takes the descriptors that are sent with the list. Returns the address of their numbers. */
  public int receive(int count) {
    int controlBytes = Descriptor.controlBytes(count);
    int vector = words(words(0), 1);
    int control = bytes(new byte[controlBytes]);
    call(
            Syscall.RECVMSG,
            CONNECTION,
            words(Descriptor.messageHeader(vector, control, controlBytes)))
        .require("recvmsg");
    return control + Descriptor.CONTROL_HEADER_BYTES;
  }

  /** Sends the peer one byte, and with it a copy of the descriptor. */
  public void pass(int descriptor) {
    int size = Descriptor.controlBytes(1);
    int control = integers(size, 0, Descriptor.SOL_SOCKET, Descriptor.SCM_RIGHTS, descriptor);
    int vector = words(words(0), 1);
    call(Syscall.SENDMSG, CONNECTION, words(Descriptor.messageHeader(vector, control, size)));
  }

  /** Sends on what {@link #receive} took. The socket is given by the address of its number. */
  public void passReceived(int socket, int numbers, int count) {
    int control = numbers - Descriptor.CONTROL_HEADER_BYTES;
    long[] message =
        Descriptor.messageHeader(words(words(0), 1), control, Descriptor.controlBytes(count));
    call(Syscall.SENDMSG, 0, words(message)).argumentFrom(0, socket);
  }

  /** Counts the bytes that wait in a socket, up to {@code most}, and leaves them there. */
  public Call peek(int socket, int most) {
    int vector = words(bytes(new byte[most]), most);
    return call(Syscall.RECVMSG, socket, words(Descriptor.messageHeader(vector, 0, 0)), MSG_PEEK);
  }

  public Call open(int path, int flags) {
    return call(Syscall.OPENAT, Linux.AT_FDCWD, path, flags, 0666);
  }

  /** Gives the descriptor that was just opened a number to keep, until an exec. */
  public void keepAs(int descriptor) {
    call(Syscall.DUP3, FIRST_FREE, descriptor, Linux.O_CLOEXEC).require("dup3");
    call(Syscall.CLOSE, FIRST_FREE);
  }

  /** Writes to one of the kernel's files. Returns the calls that can fail. */
  public List<Call> write(Path file, String text) {
    Call open = open(path(file), Linux.O_WRONLY);
    Call write = call(Syscall.WRITE, FIRST_FREE, text(text), text.getBytes(UTF_8).length);
    call(Syscall.CLOSE, FIRST_FREE);
    return List.of(open, write);
  }

  /** Room that the reply shows, zeroed at first. */
  public int output(int size) {
    outputBytes += aligned(size);
    return start();
  }

  public int text(String text) {
    return text(text, UTF_8);
  }

  public int text(String text, Charset charset) {
    return terminated(text.getBytes(charset));
  }

  public int path(Path path) {
    return terminated(FileNames.bytes(path));
  }

  /** An array of strings that ends with a null pointer. */
  public int texts(List<String> texts) {
    return texts(texts, UTF_8);
  }

  public int texts(List<String> texts, Charset charset) {
    long[] pointers = new long[texts.size() + 1];
    for (int i = 0; i < texts.size(); i++) {
      pointers[i] = text(texts.get(i), charset);
    }
    return words(pointers);
  }

  public int words(long... words) {
    int at = reserve(words.length * Long.BYTES);
    for (int i = 0; i < words.length; i++) {
      data.putLong(at + i * Long.BYTES, words[i]);
    }
    return entry + at;
  }

  public int integers(int... integers) {
    int at = reserve(integers.length * Integer.BYTES);
    for (int i = 0; i < integers.length; i++) {
      data.putInt(at + i * Integer.BYTES, integers[i]);
    }
    return entry + at;
  }

  private int terminated(byte[] text) {
    return bytes(Arrays.copyOf(text, text.length + 1));
  }

  public int bytes(byte[] bytes) {
    int at = reserve(bytes.length);
    data.put(at, bytes);
    return entry + at;
  }

  private int reserve(int size) {
    if (data.remaining() < aligned(size)) {
      data = allocate(2 * (data.position() + aligned(size))).put(data.flip());
    }
    int at = data.position();
    data.position(at + aligned(size));
    return at;
  }

  public Reply parse(byte[] reply) {
    return new Reply(allocate(reply.length).put(reply));
  }

  /** Whether a proxy has room for it. */
  public boolean fits() {
    return outputBytes <= ProxyImage.LIST_ROOM && bytesAboveEntry() <= ProxyImage.LIST_ROOM;
  }

  /** The address of its lowest byte. */
  int start() {
    return entry - outputBytes;
  }

  public int replyBytes() {
    return outputBytes;
  }

  int size() {
    return outputBytes + bytesAboveEntry();
  }

  private int bytesAboveEntry() {
    return data.position() + calls.size() * CALL_BYTES;
  }

  /** Appends the list as it is to lie in the proxy's memory, from {@link #start}. */
  void copyTo(ByteBuffer image) {
    data.putLong(replyPlace - entry, start()).putLong(replyPlace - entry + Long.BYTES, outputBytes);
    int entryAt = image.position() + outputBytes;
    image.position(entryAt).put(data.duplicate().flip());
    for (int index = 0; index < calls.size(); index++) {
      Call call = calls.get(index);
      image.putInt(call.syscall.number());
      for (int argument : call.arguments) {
        image.putInt(argument);
      }
      image.putInt(call.result).putInt(call.pivot);
      image.putInt(addressOf(call.less, index));
      image.putInt(addressOf(call.equal, index));
      image.putInt(addressOf(call.greater, index));
    }
    image.put(entryAt, image, entryAt + data.position(), CALL_BYTES);
  }

  private int addressOf(@Nullable Label label, int from) {
    if (label != null && label.address != 0) {
      return label.address;
    }
    int index = label == null ? from + 1 : label.index;
    checkState(index >= 0, "a label was never marked");
    return index == calls.size()
        ? ProxyImage.IDLE_ENTRY
        : entry + data.position() + index * CALL_BYTES;
  }

  /** A listing for debugging, one call a line. It shows all texts, a task's secrets among them. */
  @Override
  public String toString() {
    return IntStream.range(0, calls.size())
        .mapToObj(index -> index + ": " + calls.get(index) + "\n")
        .collect(Collectors.joining());
  }

  /** What the proxy will find at an address. */
  private String describe(int address) {
    for (int index = 0; index < calls.size(); index++) {
      if (calls.get(index).result == address) {
        return "result of " + index;
      }
    }
    if (address < entry) {
      return "output";
    } else if (address == replyPlace || address == replyPlace + Long.BYTES) {
      return address == replyPlace ? "&reply" : "its size";
    }
    long value = data.getLong(address - entry);
    if (value < entry || value >= entry + data.position()) {
      return value >= start() && value < entry ? "&output" : Long.toString(value);
    }
    ByteBuffer rest = data.duplicate().flip().position((int) value - entry);
    String text = UTF_8.decode(rest).toString().split("\0", 2)[0];
    return text.matches("[\\x20-\\x7e]+") ? '"' + text + '"' : "&data";
  }

  private static int aligned(int size) {
    return Math.ceilDiv(size, Long.BYTES) * Long.BYTES;
  }

  static ByteBuffer allocate(int size) {
    return ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
  }
}
