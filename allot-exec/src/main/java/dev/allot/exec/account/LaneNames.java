package dev.allot.exec.account;

import dev.allot.exec.host.Folders;
import dev.allot.exec.host.Stamp;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.exec.mount.CellFiles;
import dev.allot.exec.mount.Mounts;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;

/**
 * Gives a lane's own identity its name, as many programs refuse to run under a bare number.
 *
 * <p>The host learns it from a record for {@code nss-systemd}. Not every host or program reads
 * those, so a cell with mounts also gets copies of the lists of accounts, with one more line.
 */
public final class LaneNames {
  private static final Path PASSWD = Path.of("/etc/passwd");
  private static final Path GROUP = Path.of("/etc/group");
  public static final List<Path> LISTS = List.of(PASSWD, GROUP);

  private static final Path RECORDS = Path.of("/run/userdb");
  private static final Path NSCD = Path.of("/var/run/nscd");
  private static final String USER_RECORD =
      """
      {"userName": "%s", "uid": %d, "gid": %<d, "realName": "A lane of allot",
       "disposition": "dynamic", "locked": true, "homeDirectory": "/", "shell": "/bin/sh"}
      """;
  private static final String GROUP_RECORD =
      """
      {"groupName": "%s", "gid": %d, "disposition": "dynamic"}
      """;

  private LaneNames() {}

  static void tellHost(UnixAccount lane) {
    try {
      if (Files.notExists(RECORDS)) {
        Folders.create(RECORDS, "rwxr-xr-x");
      }
      record(lane, ".user", USER_RECORD);
      record(lane, ".group", GROUP_RECORD);
    } catch (IOException _) {
      // A container's /run can be read-only.
    }
  }

  private static void record(UnixAccount lane, String suffix, String form) throws IOException {
    Path draft = RECORDS.resolve("." + UUID.randomUUID());
    Path name = Path.of(lane.name() + suffix);
    Folders.replace(draft, form.formatted(lane.name(), lane.uid()), "rw-r--r--");
    Files.move(draft, RECORDS.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    try {
      Files.createSymbolicLink(RECORDS.resolve(lane.uid() + suffix), name);
    } catch (FileAlreadyExistsException _) {
      // Made by an earlier start, or by a neighbour.
    }
  }

  /** Adds the calls that mount the copies. Returns the lists as they were when copied. */
  public static List<Stamp> tellCell(CallList list, UnixAccount lane, CellFiles files)
      throws IOException {
    List<Stamp> copied = stamps();
    mountCopies(list, lane, files);
    // The C library would ask it first, and it knows only the host's lists.
    if (Files.isDirectory(NSCD)) {
      Mounts.cover(list, NSCD);
    }
    return copied;
  }

  static List<Stamp> stamps() {
    return LISTS.stream().map(Stamp::of).toList();
  }

  /** Each copy has a name of its own, so it can be mounted in this cell only, and over another. */
  public static void mountCopies(CallList list, UnixAccount lane, CellFiles files)
      throws IOException {
    String entry = lane.name() + ":x:" + lane.uid() + ":";
    mountCopy(list, PASSWD, entry + lane.gid() + "::" + files.scratchInside() + ":/bin/sh", files);
    mountCopy(list, GROUP, entry, files);
  }

  private static void mountCopy(CallList list, Path accounts, String line, CellFiles files)
      throws IOException {
    if (Files.notExists(accounts)) {
      return;
    }
    byte[] old = Files.readAllBytes(accounts);
    String gap = old.length == 0 || old[old.length - 1] == '\n' ? "" : "\n";
    String name = accounts.getFileName() + "-" + UUID.randomUUID();
    Path copy = Folders.replace(files.onHost().resolve(name), "", "rw-r--r--");
    Files.writeString(Files.write(copy, old), gap + line + "\n", StandardOpenOption.APPEND);
    Mounts.bind(list, files.inside().resolve(name), accounts);
  }
}
