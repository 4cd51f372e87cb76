package dev.allot.shard.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.allot.task.TaskRef;
import java.nio.ByteBuffer;

/** The keys of a shard's rows. Numbers are big-endian, so that rows sort by them. */
public final class RowKeys {
  private static final byte CHARGES_MARK = 'B';
  private static final byte CHARGES = 'C';
  private static final byte CLAIM_PAGES = 'D';
  private static final byte CLAIM_PAGE = 'E';
  private static final byte DIGEST = 'G';
  private static final byte JOURNAL = 'J';
  private static final byte KEY = 'K';
  private static final byte LOST_RUNS = 'L';
  private static final byte OPEN_USAGE = 'O';
  private static final byte PERMITS = 'P';
  private static final byte QUEUE = 'Q';
  private static final byte RESULTS = 'R';
  private static final byte TASK = 'T';
  private static final byte USAGE = 'U';
  private static final byte EXPECTED = 'X';

  /** No UTF-8 text has this byte, so it sorts after every name. */
  private static final byte AFTER_TEXT = (byte) 0xff;

  private RowKeys() {}

  static byte[] journal(long place) {
    return numbered(JOURNAL, place);
  }

  static byte[] claimPages() {
    return new byte[] {CLAIM_PAGES};
  }

  static byte[] claimPage(boolean odd, int page) {
    return numbered(CLAIM_PAGE, 2L * page + (odd ? 1 : 0));
  }

  public static byte[] permits(int shard) {
    return numbered(PERMITS, shard);
  }

  public static byte[] results(long block) {
    return numbered(RESULTS, block);
  }

  public static byte[] usage(long wallMs) {
    return numbered(USAGE, Math.max(0, wallMs));
  }

  public static byte[] openUsage() {
    return new byte[] {OPEN_USAGE};
  }

  public static byte[] lostRuns(long hour, long claim) {
    return paired(LOST_RUNS, hour, claim);
  }

  public static byte[] chargesMark() {
    return new byte[] {CHARGES_MARK};
  }

  public static byte[] charges(long day, long laneSerial) {
    return paired(CHARGES, day, laneSerial);
  }

  public static long dayOfCharges(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  public static long numberOf(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  /** A queue's number takes four bytes while it fits, and then eight, marked by the top bit. */
  public static byte[] task(TaskRef task) {
    ByteBuffer key =
        task.queue() <= Integer.MAX_VALUE
            ? ByteBuffer.allocate(1 + Integer.BYTES + Long.BYTES)
                .put(TASK)
                .putInt((int) task.queue())
            : ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(TASK)
                .putLong(task.queue() | Long.MIN_VALUE);
    return key.putLong(task.index()).array();
  }

  public static byte[] key(int lane, String key) {
    return named(KEY, lane, key, 0).array();
  }

  static byte[] digest(int lane, long digest, TaskRef task) {
    return Bytes.concat(firstOfDigest(lane, digest), task(task));
  }

  static byte[] firstOfDigest(int lane, long digest) {
    return named(DIGEST, lane, "", Long.BYTES).putLong(digest).array();
  }

  static byte[] afterDigest(int lane, long digest) {
    return Bytes.concat(firstOfDigest(lane, digest), new byte[] {AFTER_TEXT});
  }

  static boolean isOfKey(byte[] row) {
    return row[0] == KEY;
  }

  static int laneOfKey(byte[] row) {
    return ByteBuffer.wrap(row).getInt(1);
  }

  public static byte[] queue(int lane, String job, int queue) {
    return named(QUEUE, lane, job, 1 + Integer.BYTES).put((byte) 0).putInt(queue).array();
  }

  public static byte[] expected(long list, long place) {
    return paired(EXPECTED, list, place);
  }

  public static long listOfExpected(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  public static byte[] afterQueuesOf(int lane) {
    return named(QUEUE, lane, "", 1).put(AFTER_TEXT).array();
  }

  private static byte[] numbered(byte kind, long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(kind).putLong(number).array();
  }

  private static byte[] paired(byte kind, long time, long number) {
    return ByteBuffer.allocate(1 + 2 * Long.BYTES)
        .put(kind)
        .putLong(Math.max(0, time))
        .putLong(number)
        .array();
  }

  private static ByteBuffer named(byte kind, int lane, String name, int moreBytes) {
    byte[] text = name.getBytes(UTF_8);
    return ByteBuffer.allocate(1 + Integer.BYTES + text.length + moreBytes)
        .put(kind)
        .putInt(lane)
        .put(text);
  }
}
