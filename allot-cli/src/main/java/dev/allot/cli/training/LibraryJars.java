package dev.allot.cli.training;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Repacks the libraries whose packing costs time or space. Their code stays the same. */
final class LibraryJars {
  private static final ClassFile FORMAT =
      ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
  private static final ClassTransform TO_JAVA_8 =
      ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
          .andThen(
              (builder, element) ->
                  builder.with(
                      element instanceof ClassFileVersion
                          ? ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0)
                          : element));

  private static final String OF_COMMANDS =
      "(allot|failureaccess|guava|jackson|picocli|snakeyaml)-.*";

  private interface Edit {
    void apply(FileSystem jar) throws IOException;
  }

  private LibraryJars() {}

  /** The argument is the folder of jars. */
  public static void main(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[0]);
    edit(folder, "picocli-*.jar", LibraryJars::addStackMaps);
    edit(folder, "bc*-jdk18on-*.jar", LibraryJars::removeSignature);
    edit(folder, "rocksdbjni-*.jar", LibraryJars::removeNativeLibraries);
    Files.copy(folder.resolve("allot.jar"), folder.resolve("commands.jar"));
    edit(folder, "commands.jar", LibraryJars::dropPeersLibraries);
  }

  /** The JDK opens every jar on the class path to look for services, and most are a peer's. */
  private static void dropPeersLibraries(FileSystem jar) throws IOException {
    Path file = jar.getPath(JarFile.MANIFEST_NAME);
    var manifest = new Manifest(new ByteArrayInputStream(Files.readAllBytes(file)));
    Attributes main = manifest.getMainAttributes();
    main.put(
        Attributes.Name.CLASS_PATH,
        Splitter.on(' ')
            .splitToStream(main.getValue(Attributes.Name.CLASS_PATH))
            .filter(name -> name.matches(OF_COMMANDS))
            .collect(Collectors.joining(" ")));
    try (OutputStream out = Files.newOutputStream(file)) {
      manifest.write(out);
    }
  }

  private static void edit(Path folder, String glob, Edit edit) throws IOException {
    for (Path file : list(folder, glob)) {
      try (FileSystem jar = FileSystems.newFileSystem(file)) {
        edit.apply(jar);
      }
    }
  }

  /** The cache leaves out Java 5 classes, which have none, and with them every command's. */
  private static void addStackMaps(FileSystem jar) throws IOException {
    try (Stream<Path> files = Files.walk(jar.getPath("/"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        ClassModel type = FORMAT.parse(file);
        if (type.majorVersion() < ClassFile.JAVA_6_VERSION) {
          Files.write(file, FORMAT.transformClass(type, TO_JAVA_8));
        }
      }
    }
  }

  /** The JVM would keep megabytes of digests on the heap. Only a crypto provider needs them. */
  private static void removeSignature(FileSystem jar) throws IOException {
    delete(jar.getPath("META-INF"), "*.{MF,SF,RSA,DSA}");
  }

  /** They are 90 MB, and those for Linux are already unpacked beside the jars. */
  private static void removeNativeLibraries(FileSystem jar) throws IOException {
    delete(jar.getPath("/"), "librocksdbjni-*");
  }

  private static void delete(Path folder, String glob) throws IOException {
    for (Path file : list(folder, glob)) {
      Files.delete(file);
    }
  }

  private static List<Path> list(Path folder, String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
      return ImmutableList.copyOf(files);
    }
  }
}
