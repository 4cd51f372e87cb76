package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.allot.api.ApiException;
import dev.allot.api.ByteSizes;
import dev.allot.api.FileSet;
import dev.allot.api.Globs;
import dev.allot.api.JobInput;
import dev.allot.env.Runner;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.files.Collected;
import dev.allot.files.Depot;
import dev.allot.files.FileSets;
import dev.allot.lane.FileLane;
import dev.allot.spec.FileSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Brings a task's inputs into the cache. */
final class InputFetcher {
  private static final int ENTRIES_REMEMBERED = 200_000;

  /** A set, with what would take too long to work out for each task. */
  private record Source(
      String digest, FileSet set, long bytes, Set<String> topNames, Set<List<String>> contents) {
    static Source of(String digest, FileSet set) {
      return new Source(
          digest,
          set,
          set.bytes(),
          set.entries().stream()
              .map(entry -> entry.path().split("/", 2)[0])
              .collect(Collectors.toSet()),
          set.entries().stream()
              .filter(entry -> entry.bytes() > 0)
              .map(FileSet.Entry::digests)
              .collect(Collectors.toSet()));
    }

    /** In two layers, equal files would be one blob, and so one file to tools such as cp. */
    boolean isApartFrom(Source other) {
      return disjoint(topNames, other.topNames) && disjoint(contents, other.contents);
    }

    private static boolean disjoint(Set<?> a, Set<?> b) {
      return a.size() > b.size() ? disjoint(b, a) : a.stream().noneMatch(b::contains);
    }

    static Source of(Stream<FileSet.Entry> entries) throws IOException {
      FileSet set = FileSets.of(entries);
      return of(FileSets.digest(FileSets.write(set)), set);
    }
  }

  private final FileCache cache;
  private final JobOutputs outputs;
  private final Cache<List<?>, Source> known =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(ENTRIES_REMEMBERED)
          .<List<?>, Source>weigher((_, source) -> 1 + source.set().entries().size())
          .build();

  InputFetcher(FileCache cache, JobOutputs outputs) {
    this.cache = cache;
    this.outputs = outputs;
  }

  /** It hands over each lease as it gets it, also if it then throws. */
  List<FileSupply.Layer> fetch(
      Runner.Launch launch,
      FileSpec files,
      UnixAccount owner,
      FileLane lane,
      Depot depot,
      Consumer<FileCache.Lease> leases)
      throws IOException {
    List<Source> sources = sourcesOf(launch, files, lane, depot);
    long bytes = sources.stream().mapToLong(Source::bytes).sum();
    if (bytes > cache.limitBytes()) {
      throw ApiException.invalid(
          "they take %s, and its peer's --file-cache is %s"
              .formatted(ByteSizes.format(bytes), ByteSizes.format(cache.limitBytes())));
    }
    List<FileSupply.Layer> layers = new ArrayList<>();
    for (Source source : sources) {
      FileCache.Lease lease = cache.take(lane, owner, source.digest(), source.set(), depot);
      leases.accept(lease);
      layers.add(new FileSupply.Layer(lease.tree(), source.set().entries().size(), source.bytes()));
    }
    return layers;
  }

  private List<Source> sourcesOf(Runner.Launch launch, FileSpec files, FileLane lane, Depot depot)
      throws IOException {
    Map<String, Source> byDigest = new LinkedHashMap<>();
    for (String digest : files.sets()) {
      byDigest.put(
          digest,
          Loading.get(
              known,
              List.of(lane.identity(), digest),
              () -> Source.of(digest, FileSets.read(depot.set(digest)))));
    }
    for (JobInput input : files.inputs()) {
      List<Collected> tasks = outputs.find(lane, input, launch.acceptedAtMs());
      Source source =
          Loading.get(
              known,
              List.of(lane.identity(), input, FileSets.digest(tasks.toString().getBytes(UTF_8))),
              () -> ofJob(input, tasks, depot));
      byDigest.put(source.digest(), source);
    }
    List<Source> sources = List.copyOf(byDigest.values());
    return sources.size() <= FileSupply.Fetch.MOST_LAYERS && areApart(sources)
        ? sources
        : List.of(
            Loading.get(
                known,
                List.of(lane.identity(), Set.copyOf(byDigest.keySet())),
                () ->
                    Source.of(
                        sources.stream().flatMap(source -> source.set().entries().stream()))));
  }

  private static boolean areApart(List<Source> sources) {
    return IntStream.range(0, sources.size())
        .allMatch(i -> sources.subList(0, i).stream().allMatch(sources.get(i)::isApartFrom));
  }

  private static Source ofJob(JobInput input, List<Collected> tasks, Depot depot)
      throws IOException {
    String folder = input.job().replaceAll("/|^\\.", "_");
    var wanted = new Globs(List.of(requireNonNullElse(input.glob(), ".")));
    return Source.of(
        Stream.concat(
            Stream.of(FileSet.Entry.folder(folder)),
            Collected.entries(tasks, wanted, depot).map(entry -> entry.under(folder))));
  }
}
