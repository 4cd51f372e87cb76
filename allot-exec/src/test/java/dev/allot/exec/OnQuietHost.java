package dev.allot.exec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.exec.host.Stamp;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Runs each test of a {@link RunnerCase} in a JVM with mounts of its own, so that it can count on a
 * cell being used again. Elsewhere, every cell is replaced when another peer comes or goes, or
 * anything is mounted. It needs root.
 */
public final class OnQuietHost implements InvocationInterceptor {
  private static final String OWN_FOLDERS =
      "mount -t tmpfs own /var/tmp && mount -t tmpfs own /dev/shm && exec \"$@\"";

  @Override
  public void interceptTestMethod(
      Invocation<Void> here, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Exception {
    here.skip();
    Path folder = ((RunnerCase) context.getRequiredTestInstance()).folder;
    List<String> command = new ArrayList<>(List.of("unshare", "--mount", "--propagation=private"));
    command.addAll(List.of("sh", "-c", OWN_FOLDERS, "sh", "timeout", "50"));
    String type = call.getTargetClass().getName();
    command.addAll(TestRunner.java(getClass(), type, call.getExecutable().getName(), folder));
    Process test = new ProcessBuilder(command).redirectErrorStream(true).start();
    String said = new String(test.getInputStream().readAllBytes(), UTF_8);
    assertThat(test.waitFor()).withFailMessage("%s", said).isZero();
  }

  public static void main(String[] arguments) throws Exception {
    Class<? extends RunnerCase> type = Class.forName(arguments[0]).asSubclass(RunnerCase.class);
    RunnerCase test = ReflectionSupport.newInstance(type);
    test.folder = Path.of(arguments[2]);
    test.peer = settled(new TestRunner(test.folder.resolve("pool/quiet"), test.means()));
    try {
      ReflectionSupport.invokeMethod(type.getDeclaredMethod(arguments[1]), test);
    } finally {
      test.peer.close();
    }
  }

  /** A cell serves only once if it was made in the same tick of the clock as its peer's folder. */
  public static TestRunner settled(TestRunner peer) throws InterruptedException {
    TestRunner.await(() -> Stamp.of(peer.key.getParent()).settled());
    return peer;
  }
}
