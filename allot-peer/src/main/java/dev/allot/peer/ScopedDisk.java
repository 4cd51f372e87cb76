package dev.allot.peer;

import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Room;
import dev.allot.env.Scope;
import dev.allot.env.StateFile;
import dev.allot.env.Store;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The disk as one incarnation sees it: its callbacks end when the incarnation does. */
record ScopedDisk(Store store, StateFile stateFile, Scope scope, SyncTimer timer)
    implements Store, StateFile {
  @Override
  public byte @Nullable [] get(byte[] key) {
    return store.get(key);
  }

  @Override
  public List<Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes) {
    return store.scan(from, to, maxRows, maxBytes);
  }

  @Override
  public Snapshot snapshot(byte[] from, byte[] to) {
    return store
        .snapshot(from, to)
        .through(onFound -> rows -> scope.guard(() -> onFound.accept(rows)).run());
  }

  @Override
  public @Nullable List<Row> peek(Read read) {
    return store.peek(read);
  }

  @Override
  public void warm(List<Read> reads, Runnable then) {
    store.warm(reads, scope.guard(then));
  }

  @Override
  public <T> void read(Function<Reader, T> reading, Consumer<T> onRead) {
    store.read(reading, found -> scope.guard(() -> onRead.accept(found)).run());
  }

  @Override
  public void write(List<Mutation> mutations) {
    store.write(mutations);
  }

  @Override
  public void write(String name, byte[] content, Runnable onDurable) {
    stateFile.write(name, content, scope.guard(onDurable));
  }

  @Override
  public void writeLarge(String name, Supplier<byte[]> content, Runnable onDurable) {
    stateFile.writeLarge(name, content, scope.guard(onDurable));
  }

  @Override
  public void reserve(String name, int bytes, Runnable onReserved) {
    stateFile.reserve(name, bytes, scope.guard(onReserved));
  }

  @Override
  public void stamp(int level, Runnable onDurable) {
    stateFile.stamp(level, scope.guard(onDurable));
  }

  @Override
  public boolean isCopy() {
    return stateFile.isCopy();
  }

  @Override
  public long busyMs() {
    return stateFile.busyMs();
  }

  @Override
  public void sync(Runnable onDurable) {
    store.sync(scope.guard(timer.timing(onDurable)));
  }

  @Override
  public void onFailure(Consumer<DiskException> listener) {
    store.onFailure(
        failure -> {
          if (!scope.closed()) {
            listener.accept(failure);
          }
        });
  }

  @Override
  public boolean exists() {
    return store.exists();
  }

  @Override
  public boolean reopen() {
    return store.reopen();
  }

  @Override
  public long marginBytes() {
    return store.marginBytes();
  }

  @Override
  public Room room() {
    return store.room();
  }

  @Override
  public void onRoomChanged(Runnable listener) {
    store.onRoomChanged(scope.guard(listener));
  }

  @Override
  public void salvage() {
    store.salvage();
  }

  @Override
  public void discardDamaged() {
    store.discardDamaged();
  }

  @Override
  public void erase() {
    store.erase();
  }

  @Override
  public byte @Nullable [] read(String name) {
    return stateFile.read(name);
  }
}
