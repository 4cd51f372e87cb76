package dev.allot.cli.job;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiException;
import dev.allot.api.FileRules;
import dev.allot.api.TaskRequest;
import dev.allot.cli.output.TransferBar;
import dev.allot.client.AllotClient;
import dev.allot.files.Parallel;
import dev.allot.spec.FileSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Stores the paths in tasks' {@code send} and {@code image}, each once, and puts their digests in
 * their place.
 */
public final class Uploads {
  private record Sent(String lane, String path) {}

  /** The heap holds the longest list of files only once, so such paths are stored in turn. */
  private static final int NAMES_OF_A_LARGE_PATH = 5_000;

  private static final Pattern LAYOUT =
      Pattern.compile("oci:(?![0-9a-f]{64}(?::|$))([^:\\x00]+)(.*)");

  private final AllotClient client;
  private final PrintWriter err;
  private final Map<Sent, String> digests = new ConcurrentHashMap<>();
  private final Map<Sent, String> images = new ConcurrentHashMap<>();

  public Uploads(AllotClient client, PrintWriter err) {
    this.client = client;
    this.err = err;
  }

  public TaskRequest of(TaskRequest task) throws IOException {
    store(pathsIn(task).distinct().toList());
    storeLayouts(layoutIn(task).toList());
    return withDigests(task);
  }

  public JobSource of(JobSource source) throws IOException {
    Set<Sent> paths = new LinkedHashSet<>();
    Set<Sent> layouts = new LinkedHashSet<>();
    source.forEach(
        item -> {
          pathsIn(item.task()).forEach(paths::add);
          layoutIn(item.task()).forEach(layouts::add);
        });
    store(List.copyOf(paths));
    storeLayouts(List.copyOf(layouts));
    return action ->
        source.forEach(
            item ->
                action.accept(
                    new JobSource.Item(item.number(), item.origin(), withDigests(item.task()))));
  }

  /** A digest stands for itself, as in a request that the pool has shown. */
  private static Stream<Sent> pathsIn(TaskRequest task) {
    return requireNonNullElse(task.send(), List.<String>of()).stream()
        .filter(path -> !FileRules.isDigest(path) || Files.exists(Path.of(path)))
        .map(path -> new Sent(task.lane(), path));
  }

  private void store(List<Sent> paths) throws IOException {
    for (Sent sent : paths) {
      if (sent.path() == null
          || sent.path().isEmpty()
          || sent.path().contains("\0")
          || !Files.exists(Path.of(sent.path()))) {
        throw ApiException.invalid("--send: there is no file or folder '" + sent.path() + "'");
      }
    }
    try (var bar = new TransferBar(err, "sent")) {
      Queue<Sent> large = new ConcurrentLinkedQueue<>();
      Parallel.forEach(
          paths,
          sent -> {
            Path path = Path.of(sent.path());
            if (!Files.isDirectory(path) || isSmall(path)) {
              store(sent, bar);
            } else {
              large.add(sent);
            }
          });
      for (Sent sent : large) {
        store(sent, bar);
      }
    }
  }

  private void store(Sent sent, TransferBar bar) throws IOException {
    var stored = client.files(sent.lane()).store(List.of(Path.of(sent.path())), bar.part());
    digests.put(sent, FileSpec.nameOf(stored.set(), stored.content()));
  }

  private static boolean isSmall(Path folder) {
    // The folder itself may be a link.
    try (Stream<Path> names = Files.walk(folder.resolve("."))) {
      return names.limit(NAMES_OF_A_LARGE_PATH).count() < NAMES_OF_A_LARGE_PATH;
    } catch (IOException | UncheckedIOException _) {
      // The packer says what is wrong with it.
      return false;
    }
  }

  private static Stream<Sent> layoutIn(TaskRequest task) {
    return task.image() == null ? Stream.empty() : Stream.of(new Sent(task.lane(), task.image()));
  }

  private void storeLayouts(List<Sent> named) throws IOException {
    for (Sent image : named) {
      Matcher layout = LAYOUT.matcher(image.path());
      if (layout.matches()) {
        try (var bar = new TransferBar(err, "sent")) {
          String name = client.files(image.lane()).sendImage(Path.of(layout.group(1)), bar.part());
          images.put(image, name + layout.group(2));
        }
      }
    }
  }

  private TaskRequest withDigests(TaskRequest typed) {
    String image = typed.image() == null ? null : images.get(new Sent(typed.lane(), typed.image()));
    TaskRequest task = image == null ? typed : typed.toBuilder().image(image).build();
    return task.send() == null
        ? task
        : task.toBuilder()
            .send(
                task.send().stream()
                    .map(path -> digests.getOrDefault(new Sent(task.lane(), path), path))
                    .toList())
            .build();
  }
}
