package dev.allot.cli.training;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * A step of the build: gives a jar's Java 5 classes stack maps, and marks them as Java 8's. Their
 * code stays the same. The JVM's ahead-of-time cache leaves out classes without stack maps, and
 * with picocli's it would leave out every command too.
 */
final class JarUpgrade {
  private static final ClassTransform TO_JAVA_8 =
      ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
          .andThen(
              (builder, element) ->
                  builder.with(
                      element instanceof ClassFileVersion
                          ? ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0)
                          : element));

  private JarUpgrade() {}

  /** The argument is the jar, which is changed in place. A copy must be on the class path. */
  public static void main(String[] arguments) throws IOException {
    ClassFile format = ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(arguments[0]));
        Stream<Path> files = Files.walk(jar.getPath("/"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        var type = format.parse(file);
        if (type.majorVersion() < ClassFile.JAVA_6_VERSION) {
          Files.write(file, format.transformClass(type, TO_JAVA_8));
        }
      }
    }
  }
}
