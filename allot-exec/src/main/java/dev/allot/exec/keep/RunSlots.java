package dev.allot.exec.keep;

import dev.allot.api.Since;
import dev.allot.codec.Codec;
import dev.allot.exec.linux.Descriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What is saved of one run, in a file in memory. So a save waits for no disk, the task's secrets
 * reach none, and nothing is left after a reboot to be torn or stale.
 */
record RunSlots(Descriptor file) {
  /** Far apart, as the gaps of a file take no memory. A place must never change. */
  private static final long SLOT_BYTES = 1L << 30;

  private static final int PAGE_BYTES = 4096;

  /** Each may be empty. */
  enum Slot {
    /** Not empty if its cell must not be recovered. */
    BAR(0),
    /** The same, for as long as its srun has a call. */
    BUSY(1),
    CLAIM(2),
    PARTS(3),
    GAUGES(4),
    PROGRESS(5),
    OUTCOME(6),
    MAIN_REPLY(7),
    LAST_REPLY(8),
    STEPS(9),
    ENDING(10),
    /** Not empty once it has had SIGTERM. */
    @Since(8)
    TERMINATED(11);

    final long offset;

    Slot(int place) {
      offset = place * SLOT_BYTES;
    }
  }

  /** A kill cannot cut a write to one page short. Longer content is written once, or if BUSY. */
  @Since(7)
  void put(Slot slot, byte[] content) throws IOException {
    long at = slot.offset;
    int first = Math.min(content.length, PAGE_BYTES - Integer.BYTES);
    file.writeAt(at + PAGE_BYTES, ByteBuffer.wrap(content, first, content.length - first).slice());
    ByteBuffer head = ByteBuffer.allocate(Integer.BYTES + first);
    file.writeAt(at, head.putInt(content.length).put(content, 0, first).flip());
  }

  /** Null if it is empty. */
  byte @Nullable [] get(Slot slot) throws IOException {
    long at = slot.offset;
    byte[] head = file.readAt(at, Integer.BYTES);
    int length = head.length == 0 ? 0 : ByteBuffer.wrap(head).getInt();
    return length == 0 ? null : file.readAt(at + Integer.BYTES, length);
  }

  byte[] require(Slot slot) throws IOException {
    byte[] content = get(slot);
    if (content == null) {
      throw new IOException("its " + slot + " was not saved");
    }
    return content;
  }

  <T extends Record> @Nullable T get(Slot slot, Class<T> type) throws IOException {
    byte[] content = get(slot);
    return content == null ? null : Codec.PLAIN.decode(content, type);
  }

  <T extends Record> T require(Slot slot, Class<T> type) throws IOException {
    return Codec.PLAIN.decode(require(slot), type);
  }

  void putRecord(Slot slot, Record value) throws IOException {
    put(slot, Codec.PLAIN.encode(value));
  }
}
