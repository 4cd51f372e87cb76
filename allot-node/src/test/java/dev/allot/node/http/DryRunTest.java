package dev.allot.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Sealer;
import dev.allot.exec.image.Registries;
import dev.allot.log.Log;
import dev.allot.node.api.ExecRoutes;
import dev.allot.node.api.FileRoutes;
import dev.allot.node.api.ImageTags;
import dev.allot.node.api.Metrics;
import dev.allot.node.api.Routes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DryRunTest {
  /** A request that is refused early would warm nothing, and nobody would notice. */
  @Test
  void itGoesAllTheWayOfAnAcceptedJob() {
    List<String> logged = new ArrayList<>();
    List<Route> routes =
        Routes.all(
            new Metrics(),
            () -> true,
            (_, _) -> null,
            _ -> {},
            List::of,
            List::of,
            Sealer.NONE,
            new FileRoutes(null),
            new ImageTags(Registries.ANONYMOUS),
            new ExecRoutes(_ -> new CompletableFuture<>()));

    String reply = DryRun.submitJobs(routes, new Log(logged::add));

    assertThat(reply)
        .startsWith("HTTP/1.1 200")
        .contains("\"key\":\"job:15\",\"status\":\"accepted\"");
    assertThat(logged).isEmpty();
  }
}
