package dev.allot.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;

/**
 * What passes between a client and a command that it runs inside a task: a letter for the kind, the
 * payload's length in four bytes, and the payload. docs/http.md describes the exchange.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
@Since(7)
public record ExecFrame(Kind kind, byte[] payload) {
  /** The protocol's name in HTTP's Upgrade header, and in TLS between peers. */
  public static final String PROTOCOL = "allot-exec";

  public static final int HEADER_BYTES = 1 + Integer.BYTES;
  public static final int MAX_PAYLOAD_BYTES = 64 << 10;
  public static final Duration PING_PERIOD = Duration.ofSeconds(5);

  /** A side that has heard nothing for this long takes the other for gone. */
  public static final Duration LONGEST_SILENCE = Duration.ofSeconds(60);

  /** Either side skips a kind that it does not know. */
  public enum Kind {
    /** From the peer that passes the connection on, before all others. */
    TICKET('T'),
    START('S'),
    /** An empty one ends the input. */
    INPUT('0'),
    SIGNAL('K'),
    RESIZE('W'),
    PING('P'),
    STDOUT('1'),
    STDERR('2'),
    /** Allows this many more bytes of input. The first one says that the command has begun. */
    CREDIT('C'),
    EXIT('X'),
    /** The rest are only between the machines of one task. These pieces describe a rank. */
    RANK('r'),
    KILL('k'),
    /** The reader of the stream with this number, 1 or 2, has left. */
    UNWANTED('u'),
    /** A rank's first process has ended with this code. */
    EXITED('x'),
    /** The milliseconds of CPU that a rank has used, just before its exit. */
    CPU('c'),
    UNKNOWN('?');

    private final byte letter;

    Kind(char letter) {
      this.letter = (byte) letter;
    }

    public static Kind of(byte letter) {
      return Arrays.stream(values()).filter(k -> k.letter == letter).findAny().orElse(UNKNOWN);
    }
  }

  public static ExecFrame of(Kind kind, int... numbers) {
    ByteBuffer payload = ByteBuffer.allocate(numbers.length * Integer.BYTES);
    payload.asIntBuffer().put(numbers);
    return new ExecFrame(kind, payload.array());
  }

  public static ExecFrame of(Kind kind, String text) {
    return new ExecFrame(kind, text.getBytes(UTF_8));
  }

  /** The reason is empty if the command ended by itself. */
  public static ExecFrame exit(int code, String reason) {
    byte[] text = reason.getBytes(UTF_8);
    ByteBuffer payload = ByteBuffer.allocate(Integer.BYTES + text.length).putInt(code).put(text);
    return new ExecFrame(Kind.EXIT, payload.array());
  }

  /** Throws {@link IndexOutOfBoundsException} if the payload is too short. */
  public int number(int index) {
    return ByteBuffer.wrap(payload).getInt(index * Integer.BYTES);
  }

  public String textAfter(int numbers) {
    int from = numbers * Integer.BYTES;
    return new String(payload, from, payload.length - from, UTF_8);
  }

  public byte[] encode() {
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + payload.length);
    return bytes.put(kind.letter).putInt(payload.length).put(payload).array();
  }
}
