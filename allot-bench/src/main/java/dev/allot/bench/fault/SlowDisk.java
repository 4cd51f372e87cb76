package dev.allot.bench.fault;

import dev.allot.env.DiskException;
import dev.allot.env.Loop;
import dev.allot.env.Mutation;
import dev.allot.env.Room;
import dev.allot.env.StateFile;
import dev.allot.env.Store;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Makes a real disk's syncs end late. */
record SlowDisk(Loop loop, LongSupplier delayMs) {

  StateFile slowing(StateFile real) {
    DelayLine line = new DelayLine(loop);
    return new StateFile() {
      @Override
      public byte @Nullable [] read(String name) {
        return real.read(name);
      }

      @Override
      public void write(String name, byte[] content, Runnable onDurable) {
        real.write(name, content, () -> line.after(delayMs.getAsLong(), onDurable));
      }

      @Override
      public void reserve(String name, int bytes, Runnable onReserved) {
        real.reserve(name, bytes, onReserved);
      }

      @Override
      public void stamp(int level, Runnable onDurable) {
        real.stamp(level, onDurable);
      }

      @Override
      public boolean isCopy() {
        return real.isCopy();
      }

      @Override
      public long busyMs() {
        return real.busyMs();
      }
    };
  }

  Store slowing(Store real) {
    return new SlowStore(real, new DelayLine(loop), delayMs);
  }

  private record SlowStore(Store real, DelayLine syncs, LongSupplier delayMs) implements Store {
    @Override
    public void sync(Runnable onDurable) {
      real.sync(() -> syncs.after(delayMs.getAsLong(), onDurable));
    }

    @Override
    public boolean reopen() {
      boolean reopened = real.reopen();
      if (reopened) {
        syncs.clear();
      }
      return reopened;
    }

    @Override
    public void salvage() {
      syncs.clear();
      real.salvage();
    }

    @Override
    public void erase() {
      syncs.clear();
      real.erase();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return real.get(key);
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes) {
      return real.scan(from, to, maxRows, maxBytes);
    }

    @Override
    public Snapshot snapshot(byte[] from, byte[] to) {
      return real.snapshot(from, to);
    }

    @Override
    public @Nullable List<Row> peek(Read read) {
      return real.peek(read);
    }

    @Override
    public void warm(List<Read> reads, Runnable then) {
      real.warm(reads, then);
    }

    @Override
    public <T> void read(Function<Reader, T> reading, Consumer<T> onRead) {
      real.read(reading, onRead);
    }

    @Override
    public void write(List<Mutation> mutations) {
      real.write(mutations);
    }

    @Override
    public void onFailure(Consumer<DiskException> listener) {
      real.onFailure(listener);
    }

    @Override
    public boolean exists() {
      return real.exists();
    }

    @Override
    public long marginBytes() {
      return real.marginBytes();
    }

    @Override
    public Room room() {
      return real.room();
    }

    @Override
    public void onRoomChanged(Runnable listener) {
      real.onRoomChanged(listener);
    }

    @Override
    public void discardDamaged() {
      real.discardDamaged();
    }
  }
}
