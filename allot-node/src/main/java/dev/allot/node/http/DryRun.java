package dev.allot.node.http;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.reflect.Reflection;
import dev.allot.api.Reply;
import dev.allot.api.Sender;
import dev.allot.api.Submission;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.TeamApi;
import dev.allot.log.Log;
import dev.allot.task.TaskRules;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves some submissions in memory, for a pool that stores nothing, so that the JVM links and
 * compiles their way from the first byte to the reply.
 */
public final class DryRun {
  private static final String LANE = "dry-run";

  /** As many calls as make the JVM compile a method; see {@code conf/peer.jvm.options}. */
  private static final int REQUESTS = 20;

  private static final int TASKS_EACH = 16;

  private DryRun() {}

  /** Returns the last reply, as it would be sent. */
  public static String submitJobs(List<Route> routes, Log log) {
    var pool = new PoolCalls(Runnable::run, Reflection.newProxy(PoolApi.class, DryRun::answer));
    var tokens = new Tokens(pool, () -> List.of("operator"), () -> "admin", _ -> true, () -> false);
    try (var server = new HttpServer(routes, tokens, () -> false, (_, _, _) -> {}, log)) {
      var channel = new EmbeddedChannel();
      server.accept(channel, null);
      byte[] request = request();
      var reply = new StringBuilder();
      for (int i = 0; i < REQUESTS; i++) {
        channel.writeInbound(Unpooled.directBuffer().writeBytes(request));
        channel.runPendingTasks();
        reply.setLength(0);
        for (ByteBuf part; (part = channel.readOutbound()) != null; part.release()) {
          reply.append(part.toString(UTF_8));
        }
      }
      channel.finishAndReleaseAll();
      return reply.toString();
    }
  }

  private static byte[] request() {
    List<TaskRequest> tasks =
        IntStream.range(0, TASKS_EACH)
            .mapToObj(
                i ->
                    TaskRequest.builder(LANE)
                        .key("job:" + i)
                        .job("job")
                        .command(List.of("sh", "-c", "echo \"$ITEM\""))
                        .env(Map.of("ITEM", Integer.toString(i)))
                        .timeLimitMs(1_000L)
                        .build())
            .toList();
    String body = new String(StrictJson.write(Map.of("tasks", tasks)), UTF_8);
    List<String> lines =
        List.of(
            "POST /v1/tasks HTTP/1.1",
            "Host: localhost",
            "Authorization: Bearer team",
            "Content-Length: " + body.length(),
            "",
            body);
    return String.join("\r\n", lines).getBytes(UTF_8);
  }

  /** A pool that knows every token, and accepts every valid task. */
  @SuppressWarnings("unchecked")
  private static @Nullable Object answer(Object pool, Method call, Object[] arguments) {
    var reply = (Reply<Object>) arguments[arguments.length - 1];
    if (call.getName().equals("forTeam")) {
      reply.ok(new TeamApi((PoolApi) pool, LANE, false, new Sender(LANE, null)));
    } else {
      List<TaskRequest> tasks = ((TaskBatch) arguments[0]).tasks();
      reply.ok(Arrays.asList(tasks.stream().map(DryRun::accept).toArray(Submission[]::new)));
    }
    return null;
  }

  private static Submission accept(TaskRequest task) {
    verify(TaskRules.problem(task) == null);
    return new Submission("0-0-0", task.key(), Submission.Status.ACCEPTED, null);
  }
}
