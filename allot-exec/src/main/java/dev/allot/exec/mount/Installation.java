package dev.allot.exec.mount;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The peer's own code, which a task under its account could change for the next start. */
final class Installation {
  static final List<Path> WRITABLE_PATHS = find();

  private Installation() {}

  private static List<Path> find() {
    Stream<Path> classFolders =
        Splitter.on(File.pathSeparator)
            .omitEmptyStrings()
            .splitToStream(System.getProperty("java.class.path"))
            .map(entry -> HiddenPaths.resolve(Path.of(entry)))
            .map(entry -> Files.isDirectory(entry) ? entry : requireNonNull(entry.getParent()));
    Stream<Path> homes =
        Stream.of("java.home", "allot.home")
            .map(System::getProperty)
            .filter(Objects::nonNull)
            .map(home -> HiddenPaths.resolve(Path.of(home)));
    return HiddenPaths.outermost(
        Stream.concat(classFolders, homes).filter(Files::isWritable).toList());
  }
}
