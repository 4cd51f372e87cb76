package dev.allot.env;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Small named files for membership's state, so that most peers never open a {@link Store}. */
public interface StateFile {
  /** On a full disk a file can still grow to this size, or to twice what it last held. */
  int ROOM_BYTES = 1 << 20;

  /**
   * The last durable content, or null if there is none.
   *
   * @throws DiskException if it is damaged, or cannot be read now
   */
  byte @Nullable [] read(String name);

  /** Replaces the content atomically. Writes land in order. One that fails never calls back. */
  void write(String name, byte[] content, Runnable onDurable);

  /** The same, for content that takes long to make, so that another thread may be left to do it. */
  default void writeLarge(String name, Supplier<byte[]> content, Runnable onDurable) {
    write(name, content.get(), onDurable);
  }

  /** Takes the room for content of this size, in order with the writes. It may never call back. */
  void reserve(String name, int bytes, Runnable onReserved);

  /**
   * Closes the data folder to releases that do not reach this level, in order with the writes. It
   * never lowers the stamp, and may never call back.
   */
  void stamp(int level, Runnable onDurable);

  /**
   * Whether the files are copies of those that were last written. The next write ends that. A
   * snapshot of a whole disk does not show.
   */
  boolean isCopy();

  /** For how long the disk has been at the present write without ending or failing it, or 0. */
  long busyMs();
}
