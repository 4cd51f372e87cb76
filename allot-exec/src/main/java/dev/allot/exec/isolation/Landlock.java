package dev.allot.exec.isolation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.allot.exec.host.CellDescriptors;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.Stamp;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.linux.Architecture;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.FileStatus;
import dev.allot.exec.linux.Libc;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import dev.allot.exec.mount.FilePlan;
import dev.allot.exec.mount.HiddenPaths;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each of a cell's tasks a Landlock domain of its own, out of which it cannot signal or
 * trace. Landlock can only allow, so the rules allow whatever lies beside the way to a fenced path.
 * A task can change nothing on that way.
 */
public final class Landlock implements Confinement {
  /** Of Linux 6.12, the first that can confine signals. */
  private static final int LEAST_VERSION = 6;

  /** The first that can confine connections to sockets in folders. */
  static final int SOCKETS_VERSION = 9;

  private static final int READ = 0x4;

  /** Also writing and truncating. */
  private static final int USE_FILE = 0x4006;

  /** Also making, removing and moving. Listing is left free, so that {@code ls /} works. */
  private static final int USE_FOLDER = 0x7ff6;

  private static final int RESOLVE_UNIX = 0x10000;
  private static final int SIGNALS_AND_ABSTRACT_SOCKETS = 0x3;
  private static final int PATH_BENEATH = 1;
  private static final int ASK_VERSION = 1;

  private static final int SECCOMP_MODE_FILTER = 2;
  private static final int LOAD = 0x20;
  private static final int IF_EQUAL = 0x15;
  private static final int IF_AT_LEAST = 0x35;
  private static final int RETURN = 0x06;
  private static final int REFUSE = 0x50000 | Linux.EPERM;
  private static final int ALLOW = 0x7fff0000;

  private static final String REFUSAL = "Permission denied";

  private final Set<Path> hidden;
  private final Set<Path> readOnly;
  private final Set<Path> aboveHidden;
  private final Set<Path> aboveFence;
  private final Path cellFolder;
  private final int sockets = version() >= SOCKETS_VERSION ? RESOLVE_UNIX : 0;

  /** The folders whose entries the rules name, as they were. */
  private List<Stamp> listed = List.of();

  private long listedAtMs;

  public Landlock(FilePlan plan, List<Path> alsoHidden, Path cellFolder) {
    this.cellFolder = cellFolder;
    hidden =
        Stream.concat(
                Stream.concat(plan.covers().stream().map(FilePlan.Cover::path), alsoHidden.stream())
                    .map(HiddenPaths::resolve),
                plan.missing().stream())
            .collect(Collectors.toSet());
    readOnly = Set.copyOf(plan.readOnly());
    aboveHidden = hidden.stream().flatMap(HiddenPaths::ancestors).collect(Collectors.toSet());
    aboveFence =
        Stream.concat(hidden.stream(), readOnly.stream())
            .flatMap(HiddenPaths::ancestors)
            .collect(Collectors.toSet());
  }

  /** Negative if the host has no Landlock. */
  static long version() {
    return Libc.syscall(Syscall.LANDLOCK_CREATE_RULESET, 0, 0, ASK_VERSION);
  }

  static void requireOnHost() throws IOException {
    Architecture.requireSupported();
    long version = version();
    if (version < LEAST_VERSION) {
      throw new IOException(
          version < 0 ? Libc.describe(version) : "version " + version + " is too old");
    }
  }

  /**
   * A lowered CPU limit kills a process as a signal would, and Landlock does not see it. So a task
   * whose account others may have can set no limits by pid.
   */
  private static void guardLimits(CallList list) {
    long[] filter = {
      instruction(LOAD, 0, 0, 4), // the calling convention
      instruction(IF_EQUAL, 0, 9, Architecture.HOST.auditId()),
      instruction(LOAD, 0, 0, 0), // the call's number
      instruction(IF_AT_LEAST, 7, 0, 0x40000000), // x32 has numbers of its own
      instruction(IF_EQUAL, 0, 7, Syscall.PRLIMIT64.number()),
      instruction(LOAD, 0, 0, 16), // its pid, which is 0 for the caller
      instruction(IF_EQUAL, 5, 0, 0),
      instruction(LOAD, 0, 0, 32), // the address of the new limit, which is 0 to only read
      instruction(IF_EQUAL, 0, 2, 0),
      instruction(LOAD, 0, 0, 36),
      instruction(IF_EQUAL, 1, 0, 0),
      instruction(RETURN, 0, 0, REFUSE),
      instruction(RETURN, 0, 0, ALLOW),
    };
    int program = list.words(filter.length, list.words(filter));
    list.call(Syscall.PRCTL, Linux.PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program).require("seccomp");
  }

  private static long instruction(int code, int skipIfTrue, int skipIfFalse, int value) {
    return code | skipIfTrue << 16 | skipIfFalse << 24 | (long) value << 32;
  }

  /** The rules are kept from task to task, until an entry comes or goes on the way to a fence. */
  @Override
  public void prepare(Proxy first, TaskUser user) throws IOException {
    if (!listed.isEmpty() && listed.stream().allMatch(Stamp::holds)) {
      return;
    }
    CallList list = new CallList();
    if (listed.isEmpty() && user.role() != TaskUser.Role.LANE) {
      guardLimits(list);
    }
    int handled = list.words(USE_FOLDER | sockets, 0, SIGNALS_AND_ABSTRACT_SOCKETS);
    list.call(Syscall.LANDLOCK_CREATE_RULESET, handled, 3 * Long.BYTES).require("Landlock");
    list.keepAs(CellDescriptors.RULES);
    List<Stamp> stamps = new ArrayList<>();
    for (Path parent : aboveFence) {
      if (!within(hidden, parent)) {
        stamps.add(Stamp.of(parent));
        allowEntries(list, parent);
        if (!aboveHidden.contains(parent)) {
          allow(list, parent, READ);
        }
      }
    }
    allow(list, cellFolder, USE_FOLDER);
    list.end();
    var _ = first.run(list);
    listed = stamps;
    listedAtMs = System.currentTimeMillis();
  }

  @Override
  public void admit(Proxy visitor, TaskUser user) throws IOException {
    prepare(visitor, user);
  }

  private void allowEntries(CallList list, Path parent) {
    for (Path entry : entries(parent)) {
      if (!hidden.contains(entry) && !aboveFence.contains(entry)) {
        allow(list, entry, within(readOnly, entry) ? READ : USE_FOLDER);
      }
    }
  }

  /** What cannot be listed stays closed. */
  private static List<Path> entries(Path folder) {
    try {
      return Folders.list(folder);
    } catch (IOException _) {
      return List.of();
    }
  }

  /** A file takes no folder's rights. What cannot be opened stays closed. */
  private void allow(CallList list, Path path, int rights) {
    CallList.Label added = new CallList.Label();
    list.open(list.path(path), Linux.O_PATH | Architecture.HOST.noFollow());
    addRule(list, rights).ifEqual(added);
    addRule(list, rights & USE_FILE);
    list.mark(added);
    list.call(Syscall.CLOSE, CallList.FIRST_FREE);
  }

  private CallList.Call addRule(CallList list, int rights) {
    int rule = list.words(rights | sockets, CallList.FIRST_FREE);
    return list.call(Syscall.LANDLOCK_ADD_RULE, CellDescriptors.RULES, PATH_BENEATH, rule);
  }

  private static boolean within(Set<Path> paths, Path path) {
    return paths.contains(path) || HiddenPaths.ancestors(path).anyMatch(paths::contains);
  }

  @Override
  public void spareHidden(Exposure exposure) {
    hidden.forEach(exposure::spare);
  }

  /** No rule can be added to a running task, so it is refused the entries that came later. */
  @Override
  public @Nullable String blame(String errors) {
    List<String> refusals = errors.lines().filter(line -> line.contains(REFUSAL)).toList();
    return listed.stream()
        .filter(folder -> !refusals.isEmpty() && aboveHidden.contains(folder.path()))
        .flatMap(folder -> entries(folder.path()).stream())
        .filter(entry -> refusals.stream().anyMatch(line -> names(line, entry)))
        .filter(entry -> !hidden.contains(entry) && cameLater(entry))
        .findFirst()
        .map(
            entry ->
                entry
                    + " was made or replaced after it began, which may be the cause;"
                    + " without namespaces, it can read such a file only in a subfolder")
        .orElse(null);
  }

  private static boolean names(String line, Path entry) {
    String name = Pattern.quote(entry.getFileName().toString());
    return Pattern.compile("(?<![\\w.-])" + name + "(?![\\w.-])").matcher(line).find();
  }

  /**
   * Files get their times from a clock that lags, so this can miss one but never blames wrongly.
   */
  private boolean cameLater(Path entry) {
    FileStatus file = Stamp.of(entry).status();
    return file != null && NANOSECONDS.toMillis(file.bornNanos()) > listedAtMs;
  }

  @Override
  public void enter(CallList list) {
    list.call(Syscall.LANDLOCK_RESTRICT_SELF, CellDescriptors.RULES).require("Landlock");
    list.call(Syscall.CLOSE, CellDescriptors.RULES);
  }
}
