package dev.allot.exec.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.api.ApiException;
import dev.allot.api.ExecRequest;
import dev.allot.api.Output;
import dev.allot.exec.TestRunner;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Stands in for the client of a command inside a task. */
@SuppressWarnings("JdkObsolete") // Two threads share its buffers.
public final class Visitor implements EnteredCommand.Listener {
  public record End(int code, String reason, String out, String err) {}

  public final CompletableFuture<End> end = new CompletableFuture<>();
  final StringBuffer out = new StringBuffer();
  final AtomicLong inputTaken = new AtomicLong();
  volatile boolean reads = true;
  EnteredCommand command;
  private final StringBuffer err = new StringBuffer();

  public static Visitor sh(
      TestRunner peer, TestRunner.Started task, String script, String... more) {
    List<String> words = TestRunner.shell("a", script, (Object[]) more).command();
    return new Visitor().enter(peer, task, new ExecRequest(words, null, null, null));
  }

  /** Null if the task ended first. */
  static Visitor unlessEnded(
      TestRunner peer, TestRunner.Started task, String script, String... more) {
    try {
      Visitor visitor = sh(peer, task, script, more);
      return visitor.command == null ? null : visitor;
    } catch (ApiException _) {
      return null;
    }
  }

  Visitor enter(TestRunner peer, TestRunner.Started task, ExecRequest request) {
    command = peer.runner.enter(task.run().admit(request), null, this);
    return this;
  }

  void type(String text) {
    command.write(text.getBytes(UTF_8));
  }

  public void awaitOutput(String text) throws InterruptedException {
    TestRunner.await(() -> out.indexOf(text) >= 0);
  }

  @Override
  public void began() {}

  @Override
  public boolean hasRoom() {
    return reads;
  }

  @Override
  public void printed(Output.Stream stream, byte[] bytes) {
    (stream == Output.Stream.STDOUT ? out : err).append(new String(bytes, UTF_8));
  }

  @Override
  public void tookInput(int bytes) {
    inputTaken.addAndGet(bytes);
  }

  @Override
  public void ended(int code, String reason) {
    end.complete(new End(code, reason, out.toString(), err.toString()));
  }
}
