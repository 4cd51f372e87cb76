package dev.allot.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;

/** A second copy of all the project's classes, in which one was compiled with a planted bug. */
final class PatchedPeer extends URLClassLoader {
  private static final Path SOURCES = Path.of("../allot-core/src/main/java/dev/allot");
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  PatchedPeer(PlantedBug bug, Path folder) throws IOException {
    super(new URL[0], PatchedPeer.class.getClassLoader());
    compile(bug, folder);
    addURL(folder.toUri().toURL());
    for (String entry : Splitter.on(File.pathSeparator).omitEmptyStrings().split(CLASS_PATH)) {
      addURL(Path.of(entry).toUri().toURL());
    }
  }

  private static void compile(PlantedBug bug, Path folder) throws IOException {
    Path original = SOURCES.resolve(bug.file + ".java");
    String source = Files.readString(original);
    assertThat(Splitter.on(bug.right).splitToList(source).size() - 1)
        .as("places for %s in %s", bug, original)
        .isOne();
    Path patched = folder.resolve(original.getFileName());
    Files.writeString(patched, source.replace(bug.right, bug.wrong));
    String[] arguments = {
      "-proc:none", "-parameters", "-cp", CLASS_PATH, "-d", folder.toString(), patched.toString()
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
  }

  /** The verdict of a seed's trial on the patched peer, as it is printed. */
  String verdictOf(long seed) {
    try {
      return loadClass(Trial.class.getName())
          .getMethod("run", long.class)
          .invoke(null, seed)
          .toString();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the patched peer does not load", e);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("dev.allot.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }
}
