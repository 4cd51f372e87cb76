package dev.allot.spec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.allot.api.Built;
import dev.allot.api.JobInput;
import dev.allot.api.PackedWords;
import dev.allot.api.TaskRequest;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/** What a task runs, and on what input. {@link TaskRequest} describes the components. */
@Value.Builder
@Built
public record ProcessSpec(
    @Nullable List<String> command,
    @Nullable String script,
    @Nullable Long sleepMs,
    @Nullable Map<String, String> env,
    @Nullable String cwd,
    @Nullable String stdin,
    @Nullable String stdinBase64,
    @Nullable String stdout,
    @Nullable String stderr,
    @Nullable Boolean append,
    @Nullable Boolean followed,
    @Nullable Boolean killLeftovers,
    @Nullable String forkServer,
    @Nullable FileSpec files,
    @Nullable ImageSpec image) {

  public ProcessSpec {
    command = command == null ? null : PackedWords.of(command);
  }

  public static ProcessSpec of(TaskRequest task) {
    return new ProcessSpec(
        task.command(),
        task.script(),
        task.sleepMs(),
        task.env(),
        task.cwd(),
        task.stdin(),
        task.stdinBase64(),
        task.stdout(),
        task.stderr(),
        task.append(),
        task.followed(),
        task.killLeftovers(),
        task.forkServer(),
        FileSpec.of(task),
        ImageSpec.of(task));
  }

  void copyTo(TaskRequest.Builder request) {
    request
        .command(command)
        .script(script)
        .sleepMs(sleepMs)
        .env(env)
        .cwd(cwd)
        .stdin(stdin)
        .stdinBase64(stdinBase64)
        .stdout(stdout)
        .stderr(stderr)
        .append(append)
        .followed(followed)
        .killLeftovers(killLeftovers)
        .forkServer(forkServer);
    if (image != null) {
      request.image(image.name()).mounts(image.mounts());
    }
    if (files != null) {
      request
          .send(files.setsAsSent())
          .collect(files.collect())
          .inputFrom(files.inputFrom())
          .mayCollect(files.mayCollect());
    }
  }

  /** A sleep holds slots, and starts no process. */
  public boolean isSleep() {
    return sleepMs != null;
  }

  /** One of its output files, with the working folder before a relative name. */
  public @Nullable String pathOf(@Nullable String file) {
    return file == null || cwd == null || file.startsWith("/") ? file : cwd + "/" + file;
  }

  public boolean needsFileStore() {
    return (files != null && files.needsStore()) || setOfImage() != null;
  }

  /** The sets that the file store must keep for it. */
  public @Nullable List<String> sets() {
    List<String> sent = files == null ? null : files.setsAsSent();
    String layout = setOfImage();
    return layout == null
        ? sent
        : Stream.concat(Stream.ofNullable(sent).flatMap(List::stream), Stream.of(layout)).toList();
  }

  private @Nullable String setOfImage() {
    return image == null ? null : ImageSpec.setOf(image.name());
  }

  public boolean appends() {
    return Boolean.TRUE.equals(append);
  }

  public boolean isFollowed() {
    return Boolean.TRUE.equals(followed);
  }

  public boolean killsLeftovers() {
    return Boolean.TRUE.equals(killLeftovers);
  }

  /** Its standard input, from whichever field has it. */
  public byte[] stdinBytes() {
    if (stdinBase64 != null) {
      return Base64.getDecoder().decode(stdinBase64);
    }
    return stdin == null ? new byte[0] : stdin.getBytes(UTF_8);
  }

  ProcessSpec withInputs(List<JobInput> inputs) {
    return files == null || inputs.isEmpty()
        ? this
        : copy()
            .files(new FileSpec(files.send(), files.collect(), inputs, files.mayCollect()))
            .build();
  }

  ProcessSpec inImage(String name) {
    return copy().image(new ImageSpec(name, requireNonNull(image).mounts())).build();
  }

  ProcessSpec withVariables(Map<String, String> variables) {
    return copy().env(variables).build();
  }

  /** With the fields that a {@link CommonPart} may hold. */
  ProcessSpec withText(
      @Nullable List<String> otherCommand,
      @Nullable String otherScript,
      @Nullable Map<String, String> variables,
      @Nullable String otherStdin,
      @Nullable String otherBase64) {
    return copy()
        .command(otherCommand)
        .script(otherScript)
        .env(variables)
        .stdin(otherStdin)
        .stdinBase64(otherBase64)
        .build();
  }

  /**
   * What only keeps a cell, with the same input files, for processes that enter it. A local pool
   * chooses a task's account by its folder and where its programs lie, so it keeps those.
   */
  ProcessSpec idle() {
    FileSpec inputs =
        files == null || (files.sets().isEmpty() && files.inputs().isEmpty())
            ? null
            : new FileSpec(files.send(), null, files.inputFrom(), null);
    String program =
        script != null
            ? script.lines().findFirst().orElse("").replaceFirst("^#!\\s*(\\S*).*|.*", "$1")
            : command == null || command.isEmpty() ? "" : command.getFirst();
    String path =
        Stream.of(
                "/usr/bin:/bin",
                program.replaceFirst("(?s)[^/]*$", ""),
                env == null ? "" : env.getOrDefault("PATH", ""))
            .filter(folders -> !folders.isEmpty())
            .collect(joining(":"));
    long forEverS = Duration.ofDays(3_650).toSeconds();
    return new ProcessSpecBuilder()
        .command(isSleep() ? null : List.of("sleep", Long.toString(forEverS)))
        .sleepMs(isSleep() ? Long.valueOf(1000 * forEverS) : null)
        .env(isSleep() ? null : Map.of("PATH", path))
        .cwd(cwd)
        .killLeftovers(true)
        .files(inputs)
        .build();
  }

  private ProcessSpecBuilder copy() {
    return new ProcessSpecBuilder().from(this);
  }
}
