package dev.allot.exec.keep;

import static java.util.Objects.requireNonNull;

import dev.allot.exec.cell.CellMaker;
import dev.allot.exec.host.Zygote;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A process that keeps one run's descriptors open, and gives copies to whoever calls at its socket.
 * It also has the peer's end of its zygote's connection, so that zygote and its cells last as long
 * as any holder does. It ends when its listener is shut down.
 */
record Holder(Path socket, Descriptor listener) {
  static final String SUFFIX = ".held";
  // Its listener is the first.
  private static final int ZYGOTE = 1;
  private static final int VIGIL = 2;

  private static final int MOST_DESCRIPTORS = 32;
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** An earlier peer's holder, and copies of what it was given. */
  record Reached(Holder holder, Descriptor vigil, List<Descriptor> held) {}

  /** It takes the place of any other at that socket, which lives on until it is dismissed. */
  static Holder start(CellMaker maker, Path socket, List<Descriptor> held) throws IOException {
    Zygote zygote = maker.zygote();
    Descriptor vigil = requireNonNull(maker.vigil()).file();
    Path draft = socket.resolveSibling(socket.getFileName() + ".new");
    Files.deleteIfExists(draft);
    var holder = new Holder(socket, Descriptor.listen(draft));
    List<Descriptor> all = new ArrayList<>(List.of(holder.listener, zygote.connection(), vigil));
    all.addAll(held);
    try (Proxy process = zygote.fork(0)) {
      var _ = process.run(serving(all.size()), all.toArray(Descriptor[]::new));
      Files.move(draft, socket, StandardCopyOption.ATOMIC_MOVE);
      return holder;
    } catch (IOException e) {
      holder.dismiss();
      throw e;
    }
  }

  private static CallList serving(int count) {
    CallList list = new CallList();
    CallList.Label next = new CallList.Label();
    CallList.Label over = new CallList.Label();
    int numbers = list.receive(count);
    list.call(Syscall.PRCTL, Linux.PR_SET_NAME, list.text("allot-holder"));
    list.end();
    list.mark(next);
    int caller = list.call(Syscall.ACCEPT4, CallList.FIRST_FREE).ifLess(over).result();
    list.passReceived(caller, numbers, count);
    list.call(Syscall.CLOSE).argumentFrom(0, caller).then(next);
    list.mark(over);
    list.call(Syscall.EXIT_GROUP, 0);
    return list;
  }

  /** Throws if it has ended, as after a reboot. */
  static Reached reach(Path socket) throws IOException {
    try (Descriptor connection = Descriptor.connect(socket)) {
      if (Descriptor.poll(PATIENCE_NANOS, connection) == 0) {
        throw new IOException(socket + " does not answer");
      }
      List<Descriptor> all = connection.take(MOST_DESCRIPTORS);
      all.get(ZYGOTE).close();
      var holder = new Holder(socket, all.getFirst());
      return new Reached(holder, all.get(VIGIL), all.subList(VIGIL + 1, all.size()));
    }
  }

  /** Replaces it by one that has a further descriptor. */
  Holder withMore(CellMaker maker, Descriptor more) throws IOException {
    Reached copies = reach(socket);
    try (var _ = copies.holder().listener();
        var _ = copies.vigil()) {
      Holder next =
          start(maker, socket, Stream.concat(copies.held().stream(), Stream.of(more)).toList());
      dismiss();
      return next;
    } finally {
      copies.held().forEach(Descriptor::close);
    }
  }

  void dismiss() {
    listener.shutDown(Linux.SHUT_RDWR);
    listener.close();
  }
}
