package dev.allot.shard.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.allot.api.Since;
import dev.allot.shard.model.JobRef;
import dev.allot.spec.WaitKind;
import dev.allot.task.TaskRef;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The keys of a shard's rows. Numbers are big-endian, so that rows sort by them. */
public final class RowKeys {
  private static final byte JOB_RECORD = 'A';
  private static final byte CHARGES_MARK = 'B';
  private static final byte CHARGES = 'C';
  private static final byte CLAIM_PAGES = 'D';
  private static final byte CLAIM_PAGE = 'E';
  private static final byte FOLLOWER = 'F';
  private static final byte DIGEST = 'G';
  private static final byte GAP = 'H';
  private static final byte JOB_ID = 'I';
  private static final byte JOURNAL = 'J';
  private static final byte KEY = 'K';
  private static final byte LOST_RUNS = 'L';
  private static final byte MAIL = 'M';
  private static final byte JOB_COUNTER = 'N';
  private static final byte OPEN_USAGE = 'O';
  private static final byte PERMITS = 'P';
  private static final byte QUEUE = 'Q';
  private static final byte RESULTS = 'R';
  private static final byte JOBS_MARK = 'S';
  private static final byte TASK = 'T';
  private static final byte USAGE = 'U';
  private static final byte EDGE = 'W';
  private static final byte EXPECTED = 'X';
  private static final byte LANE_MAIL = 'Y';
  private static final byte BEGIN_TIME = 'b';
  private static final byte PARKED_COUNTS = 'c';
  private static final byte LINE = 'f';
  private static final byte JOB_INDEX_MARK = 'g';
  private static final byte CONTROL = 'h';
  private static final byte JOB_INDEX = 'i';

  private static final byte PARKED_OF_JOB = 'j';
  private static final byte KEPT_RESULTS = 'k';
  private static final byte PARKED_IN_LINE = 'l';
  private static final byte COMMON_PART = 'm';
  private static final byte NOTICE = 'n';
  private static final byte COMMON_PART_USES = 'o';
  private static final byte CLOSED_PART = 'p';
  private static final byte PARKED = 'q';
  private static final byte PLACE_IN_LINE = 'r';
  private static final byte SUCCESSOR = 's';
  private static final byte QUEUE_IN_LINE = 't';
  private static final byte WAITS = 'u';
  private static final byte RESTORE_CHECKS = 'v';
  private static final byte WATCHERS = 'w';
  private static final byte RESTORE = 'x';
  private static final byte AUDIT_HEAD = 'y';
  private static final byte AUDIT = 'z';

  /** No UTF-8 text has this byte, so it sorts after every name. */
  private static final byte AFTER_TEXT = (byte) 0xff;

  private RowKeys() {}

  public static byte[] journal(long place) {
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

  public static byte[] waits(long stepMs, long step) {
    return paired(WAITS, stepMs, step);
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

  @Since(7)
  public static byte[] commonPart(long high, long low) {
    return Bytes.concat(numbered(COMMON_PART, high), Longs.toByteArray(low));
  }

  @Since(7)
  public static byte[] commonPartUses(long high, long low) {
    return Bytes.concat(numbered(COMMON_PART_USES, high), Longs.toByteArray(low));
  }

  public static byte[] watchers(TaskRef task) {
    return paired(WATCHERS, task.queue(), task.index());
  }

  @Since(8)
  public static byte[] watchers(TaskRef task, int page) {
    return Bytes.concat(watchers(task), Ints.toByteArray(page));
  }

  public static byte[] key(int lane, String key) {
    return named(KEY, lane, key, 0).array();
  }

  /** Only in data format 4. */
  public static byte[] digest(int lane, long digest, TaskRef task) {
    return Bytes.concat(named(DIGEST, lane, "", Long.BYTES).putLong(digest).array(), task(task));
  }

  public static boolean isOfTask(byte[] row) {
    return row[0] == TASK;
  }

  public static boolean isOfCommonPart(byte[] row) {
    return row[0] == COMMON_PART;
  }

  public static boolean isOfJournal(byte[] row) {
    return row[0] == JOURNAL;
  }

  static boolean isOfClaimPage(byte[] row) {
    return row[0] == CLAIM_PAGE;
  }

  public static boolean isOfResults(byte[] row) {
    return row[0] == RESULTS;
  }

  public static boolean isOfKey(byte[] row) {
    return row[0] == KEY;
  }

  /** The lane of a key's row, or the receiver of a row of mail. */
  public static int firstIntOf(byte[] row) {
    return ByteBuffer.wrap(row).getInt(1);
  }

  public static byte[] queue(int lane, String job, int queue) {
    return named(QUEUE, lane, job, 1 + Integer.BYTES).put((byte) 0).putInt(queue).array();
  }

  /** Where a list of expected tasks begins. Only in data format 4. */
  public static byte[] expected(long list) {
    return numbered(EXPECTED, list);
  }

  public static long listOfExpected(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  public static byte[] afterQueuesOf(int lane) {
    return named(QUEUE, lane, "", 1).put(AFTER_TEXT).array();
  }

  /** The counts of a job's queues that are not in memory. */
  public static byte[] shelf(int lane, String job, long id) {
    byte[] key = queue(lane, job, 0);
    return id == JobRef.UNNUMBERED ? key : Bytes.concat(key, Longs.toByteArray(id));
  }

  public static byte[] parked(long queue) {
    return numbered(PARKED, queue);
  }

  public static byte[] parkedOfJob(int lane, String job, long queue) {
    return named(PARKED_OF_JOB, lane, job, 1 + Long.BYTES).put((byte) 0).putLong(queue).array();
  }

  /** Higher priorities sort first. */
  public static byte[] parkedInLine(long line, int priority, long queue) {
    return ByteBuffer.allocate(1 + Integer.BYTES + 2 * Long.BYTES)
        .put(PARKED_IN_LINE)
        .putLong(line)
        .putInt(priority ^ Integer.MAX_VALUE)
        .putLong(queue)
        .array();
  }

  public static byte[] parkedCounts(int lane) {
    return numbered(PARKED_COUNTS, lane);
  }

  public static byte[] jobsMark() {
    return new byte[] {JOBS_MARK};
  }

  public static byte[] jobCounter() {
    return new byte[] {JOB_COUNTER};
  }

  public static byte[] jobRecord(int lane, String job) {
    return named(JOB_RECORD, lane, job, 0).array();
  }

  public static byte[] jobId(long id) {
    return numbered(JOB_ID, id);
  }

  @Since(7)
  public static byte[] jobIndexMark() {
    return new byte[] {JOB_INDEX_MARK};
  }

  /** Newer jobs sort first. */
  @Since(7)
  public static byte[] jobIndex(int lane, int section, long createdAtMs, long id) {
    return ByteBuffer.allocate(2 + Integer.BYTES + 2 * Long.BYTES)
        .put(JOB_INDEX)
        .putInt(lane)
        .put((byte) section)
        .putLong(~createdAtMs)
        .putLong(~id)
        .array();
  }

  /** Gaps that are not at rest sort first, so that a new owner can find them. */
  public static byte[] gap(boolean atRest, long jobId, long request) {
    return Bytes.concat(
        new byte[] {GAP, (byte) (atRest ? 1 : 0)},
        Longs.toByteArray(jobId),
        Longs.toByteArray(request));
  }

  /** Comes before the rows of that queue. */
  public static byte[] follower(JobRef job, int shard, long queue) {
    return Bytes.concat(ofJob(FOLLOWER, job), Ints.toByteArray(shard), Longs.toByteArray(queue));
  }

  /** A queue may wait for one job in several ways. */
  public static byte[] follower(JobRef job, int shard, long queue, WaitKind kind) {
    return Bytes.concat(follower(job, shard, queue), kind.field.getBytes(UTF_8));
  }

  @Since(7)
  public static byte[] keptResults(JobRef job, long block) {
    return Bytes.concat(ofJob(KEPT_RESULTS, job), Longs.toByteArray(block));
  }

  /** What those of a lane begin with. */
  @Since(7)
  public static byte[] keptResultsOf(int lane) {
    return named(KEPT_RESULTS, lane, "", 0).array();
  }

  /** What those of all jobs of that name begin with. */
  @Since(7)
  public static byte[] keptResultsOf(int lane, String job) {
    return named(KEPT_RESULTS, lane, job, 1).put((byte) 0).array();
  }

  /** For a start that a name or an id follows. */
  @Since(7)
  public static byte[] afterAllOf(byte[] start) {
    return Bytes.concat(start, afterAll());
  }

  @Since(7)
  public static boolean isOfKeptResults(byte[] row) {
    return row[0] == KEPT_RESULTS;
  }

  @Since(8)
  public static byte[] line(JobRef line) {
    return ofJob(LINE, line);
  }

  @Since(8)
  public static byte[] placeInLine(JobRef line, long jobId) {
    return Bytes.concat(ofJob(PLACE_IN_LINE, line), Longs.toByteArray(jobId));
  }

  @Since(8)
  public static byte[] queueInLine(JobRef line, long place, int shard, long queue) {
    return Bytes.concat(
        ofJob(QUEUE_IN_LINE, line),
        Longs.toByteArray(place),
        Ints.toByteArray(shard),
        Longs.toByteArray(queue));
  }

  public static byte[] control(JobRef job) {
    return ofJob(CONTROL, job);
  }

  public static byte[] beginTime(long wallMs, long queue) {
    return paired(BEGIN_TIME, wallMs, queue);
  }

  public static byte[] successor(JobRef job, int lane, String name) {
    return Bytes.concat(ofJob(SUCCESSOR, job), Ints.toByteArray(lane), name.getBytes(UTF_8));
  }

  @Since(6)
  public static byte[] closedPart(JobRef job, long hash) {
    return Bytes.concat(ofJob(CLOSED_PART, job), Longs.toByteArray(hash));
  }

  public static byte[] edge(JobRef job, int awaitedLane, String awaited) {
    return Bytes.concat(ofJob(EDGE, job), Ints.toByteArray(awaitedLane), awaited.getBytes(UTF_8));
  }

  public static byte[] mail(int shard, long term, long number) {
    return named(MAIL, shard, "", 2 * Long.BYTES).putLong(term).putLong(number).array();
  }

  @Since(8)
  public static byte[] laneMail(int shard, int lane, long term, long number) {
    return named(LANE_MAIL, shard, "", Integer.BYTES + 2 * Long.BYTES)
        .putInt(lane)
        .putLong(term)
        .putLong(number)
        .array();
  }

  @Since(8)
  public static int laneOfMail(byte[] row) {
    return ByteBuffer.wrap(row).getInt(1 + Integer.BYTES);
  }

  @Since(7)
  public static byte[] notice(int lane, long dueAtMs, long job, long number) {
    return named(NOTICE, lane, "", 3 * Long.BYTES)
        .putLong(dueAtMs)
        .putLong(job)
        .putLong(number)
        .array();
  }

  public static byte[] restore() {
    return new byte[] {RESTORE};
  }

  public static byte[] restoreChecks() {
    return new byte[] {RESTORE_CHECKS};
  }

  public static byte[] auditHead(long stream) {
    return numbered(AUDIT_HEAD, stream);
  }

  public static byte[] audit(long stream, long wallMs, long id) {
    return Bytes.concat(paired(AUDIT, stream, Math.max(0, wallMs)), Longs.toByteArray(id));
  }

  public static byte[] beforeAll() {
    return new byte[0];
  }

  public static byte[] afterAll() {
    return new byte[] {AFTER_TEXT};
  }

  public static byte[] justAfter(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  private static byte[] ofJob(byte kind, JobRef job) {
    return named(kind, job.lane(), job.job(), 1 + Long.BYTES)
        .put((byte) 0)
        .putLong(job.id())
        .array();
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
