package dev.allot.exec.staging;

import dev.allot.exec.cell.Cell;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.host.Folders;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Libc;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Syscall;
import dev.allot.exec.linux.UnixAccount;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows cached folders in a cell's scratch folder, at a cost that does not grow with them. What the
 * task writes goes to a folder of its own. Only root can make one, as the cell cannot see the
 * cache.
 */
final class ScratchOverlay {
  private static final String FOLDER = "overlay";
  private static final int CLOEXEC = 1;
  private static final int SET_FLAG = 0;
  private static final int SET_STRING = 1;
  private static final int CREATE = 6;
  private static final int NOSUID_AND_NODEV = 6;
  private static final int FROM_DESCRIPTOR = 4;
  private static final int DETACH = 2;

  private final Cell cell;

  private ScratchOverlay(Cell cell) {
    this.cell = cell;
  }

  /** Null if the kernel or the disk has no overlays. */
  static @Nullable ScratchOverlay mount(Cell cell, List<FileSupply.Layer> layers, UnixAccount owner)
      throws IOException {
    Path own = Folders.create(cell.files().onHost().resolve(FOLDER), "rwx------");
    Path upper = Folders.create(own.resolve("upper"), "rwx------");
    Staging.give(upper, owner);
    Path work = Files.createDirectory(own.resolve("work"));
    Descriptor mount;
    try {
      mount =
          create(
              Stream.concat(Stream.of(upper, work), layers.stream().map(FileSupply.Layer::folder))
                  .toList());
    } catch (IOException _) {
      Folders.wipe(own);
      return null;
    }
    try (mount) {
      CallList list = new CallList();
      list.receive(1);
      list.call(
              Syscall.MOVE_MOUNT,
              CallList.FIRST_FREE,
              list.text(""),
              Linux.AT_FDCWD,
              list.path(cell.files().scratchInside()),
              FROM_DESCRIPTOR)
          .require("cannot mount the task's files");
      list.call(Syscall.CLOSE, CallList.FIRST_FREE);
      list.end();
      var _ = cell.first().run(list, mount);
      return new ScratchOverlay(cell);
    }
  }

  /** Folders go by their descriptors, as an option takes 255 bytes and gives commas a meaning. */
  private static Descriptor create(List<Path> upperWorkAndLower) throws IOException {
    List<Descriptor> open = new ArrayList<>();
    try (Arena arena = Arena.ofConfined()) {
      for (Path folder : upperWorkAndLower) {
        open.add(Descriptor.open(folder, Linux.O_PATH));
      }
      List<String> names = open.stream().map(ScratchOverlay::nameOf).toList();
      Descriptor context =
          Descriptor.of(
              "fsopen",
              Libc.syscall(Syscall.FSOPEN, arena.allocateFrom("overlay").address(), CLOEXEC));
      open.add(context);
      Map<String, String> options =
          Map.of(
              "upperdir", names.get(0),
              "workdir", names.get(1),
              "lowerdir", String.join(":", names.subList(2, names.size())),
              // So that a sent folder can be renamed.
              "redirect_dir", "on",
              // Or a change to a cached file would show under each of its names.
              "index", "off");
      for (var option : options.entrySet()) {
        long key = arena.allocateFrom(option.getKey()).address();
        long value = arena.allocateFrom(option.getValue()).address();
        Libc.check(
            option.getKey(),
            Libc.syscall(Syscall.FSCONFIG, context.number(), SET_STRING, key, value));
      }
      // Without it, each unmount syncs the whole disk.
      Libc.check(
          "volatile",
          Libc.syscall(
              Syscall.FSCONFIG,
              context.number(),
              SET_FLAG,
              arena.allocateFrom("volatile").address()));
      Libc.check("overlay", Libc.syscall(Syscall.FSCONFIG, context.number(), CREATE));
      return Descriptor.of(
          "fsmount", Libc.syscall(Syscall.FSMOUNT, context.number(), CLOEXEC, NOSUID_AND_NODEV));
    } finally {
      open.forEach(Descriptor::close);
    }
  }

  private static String nameOf(Descriptor folder) {
    return "/proc/self/fd/" + folder.number();
  }

  /** Where the peer sees what the task sees. */
  Path merged() {
    return Path.of("/proc/" + cell.first().pid() + "/root" + cell.files().scratchInside());
  }

  /** If it throws, the cell must serve no other task. */
  void unmount() throws IOException {

    CallList list = new CallList();
    list.call(Syscall.UMOUNT2, list.path(cell.files().scratchInside()), DETACH).require("umount");
    list.end();
    var _ = cell.first().run(list);
    Folders.wipe(cell.files().onHost().resolve(FOLDER));
  }
}
