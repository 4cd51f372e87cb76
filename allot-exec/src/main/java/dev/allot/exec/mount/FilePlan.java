package dev.allot.exec.mount;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.linux.FileStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * How a cell's view of the files differs from the host's. A cell serves only while its plan equals
 * the present one.
 *
 * @param missing names to fence already, where that cannot be done once a task runs
 * @param shielded the folders of which the cell has a {@link Shield}, outer ones first
 * @param hostMounts see {@link MountChanges#count}
 */
public record FilePlan(
    List<Cover> covers,
    List<Path> missing,
    List<Path> readOnly,
    List<Path> shielded,
    long hostMounts) {
  public static final FilePlan NONE = new FilePlan(List.of(), List.of(), List.of(), List.of(), 0);
  private static final int GROUP_AND_OTHER_BITS = 0077;

  /** A login's bus and agents are there, and would start processes outside the cell. */
  private static final Path LOGINS = Path.of("/run/user");

  /** A path to hide. Inode and birth reveal a replaced file, whose mount the kernel drops. */
  public record Cover(Path path, boolean folder, long inode, long bornNanos) {
    public static Cover of(Path path, FileStatus file) {
      return new Cover(path, file.isFolder(), file.inode(), file.bornNanos());
    }
  }

  /**
   * Whom a plan is for.
   *
   * @param root a task that runs as root, from which modes hide nothing
   * @param deniedGpus its peer gives out GPUs, and gave it none
   */
  public record Viewer(boolean root, boolean deniedGpus) {
    public static final Viewer USUAL = new Viewer(false, false);
  }

  /**
   * The plan that hides these paths. All that it learns of the host must pass through the survey.
   */
  public static FilePlan of(
      List<ResolvedPath> hidden, List<Path> missing, Viewer viewer, HostSurvey survey)
      throws IOException {
    boolean forRoot = viewer.root();
    long hostMounts = survey.ask(MountChanges::count);
    List<Path> all = new ArrayList<>();
    hidden.forEach(each -> all.add(each.target()));
    all.add(LOGINS);
    if (viewer.deniedGpus()) {
      all.addAll(survey.ask(FilePlan::gpus));
    }
    if (!TaskUser.PEER_IS_ROOT || forRoot) {
      all.add(HiddenPaths.REGISTRY);
    }
    if (!TaskUser.PEER_IS_ROOT) {
      // Tasks have the peer's rights to files, so take away the ways to act outside the cell too.

      all.add(Path.of("/sys/fs/cgroup"));
      all.add(Path.of(System.getProperty("user.home"), ".ssh").toAbsolutePath());
    }
    List<Cover> covers = covers(HiddenPaths.outermost(all), forRoot, survey);
    return new FilePlan(
        covers,
        missing,
        TaskUser.PEER_IS_ROOT ? List.of() : Installation.WRITABLE_PATHS,
        forRoot ? List.of() : shielded(hidden, covers, survey),
        hostMounts);
  }

  private static List<Path> gpus() throws IOException {
    try (var gpus = Files.newDirectoryStream(Path.of("/dev"), "nvidia[0-9]*")) {
      return ImmutableList.copyOf(gpus);
    }
  }

  /** The folders in which one rename on the host would uncover a secret. */
  private static List<Path> shielded(
      List<ResolvedPath> hidden, List<Cover> covers, HostSurvey survey) throws IOException {
    List<Path> names = new ArrayList<>();
    for (Cover cover : covers) {
      if (!cover.folder()) {
        names.add(cover.path());
      }
      hidden.stream()
          .filter(each -> each.target().startsWith(cover.path()))
          .forEach(each -> names.addAll(each.links()));
    }
    List<Path> folders =
        names.stream()
            .map(name -> requireNonNull(name.getParent()))
            .distinct()
            .filter(folder -> covers.stream().noneMatch(cover -> folder.startsWith(cover.path())))
            .sorted()
            .toList();
    List<Path> suited = new ArrayList<>();
    for (Path folder : folders) {
      if (survey.ask(() -> Shield.suits(folder, covers))) {
        suited.add(folder);
      }
    }
    return suited;
  }

  private static List<Cover> covers(List<Path> hidden, boolean forRoot, HostSurvey survey)
      throws IOException {
    List<Cover> covers = new ArrayList<>();
    for (Path path : hidden) {
      // What the peer cannot reach, its tasks cannot.
      HostSurvey.Entry file = survey.targetOf(path);
      if (file != null && (forRoot || !shutsTasksOut(file))) {
        covers.add(new Cover(path, file.folder(), file.inode(), file.bornNanos()));
      }
    }
    return covers;
  }

  /** Whether its owner and mode keep out every task that does not run as root. */
  private static boolean shutsTasksOut(HostSurvey.Entry file) {
    return !TaskUser.mayBe(file.uid()) && (file.mode() & GROUP_AND_OTHER_BITS) == 0;
  }
}
