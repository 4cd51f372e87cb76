package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Job;
import dev.allot.api.JobPage;
import dev.allot.api.JobQuery;
import dev.allot.api.Reply;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Lists of jobs come from an index, in pages. */
class JobListStoriesTest {
  private static final JobQuery OPEN =
      JobQuery.ALL.inStates(Set.of(Job.State.UNFINISHED, Job.State.INCOMPLETE));

  private final Stage stage =
      new Stage(8, Map.of("a", Stage.lane(1), "b", Stage.lane(1)), Stage.peers(3, 64));

  @Test
  void pagesAreFullAndGoFromTheNewestJobsToTheOldest() {
    for (int round = 0; round < 5; round++) {
      send(round % 2 == 0 ? "a" : "b", "round" + round + "-", 30, 1);
    }

    List<JobPage> pages = stage.jobPages(JobQuery.ALL.withLimit(30));
    assertThat(pages).hasSize(5);
    for (int page = 0; page < 5; page++) {
      String prefix = "round" + (4 - page);
      assertThat(pages.get(page).jobs())
          .hasSize(30)
          .allMatch(job -> job.job().startsWith(prefix) && job.succeeded() == 1);
    }
    assertThat(names(JobQuery.ALL.inLane("b").withLimit(7))).hasSize(60).doesNotHaveDuplicates();
  }

  @Test
  void thoseWhoAskForOnePageShareAReadThatBeginsAfterTheyAsked() {
    send("a", "old", 10, 1);
    AtomicInteger calls = new AtomicInteger();
    stage
        .world
        .network()
        .lose(
            sent ->
                sent.body() instanceof CallMessage.Call call
                    && call.request() instanceof Request.ReadJobIndex
                    && calls.incrementAndGet() < 0);
    stage.jobPages();
    int ofOnePage = calls.getAndSet(0);

    List<JobPage> pages = new ArrayList<>();
    stage.<JobPage>call(
        (api, reply) -> {
          for (int client = 0; client < 1_000; client++) {
            api.jobPage(JobQuery.ALL, null, Reply.of(pages::add, reply::fail));
          }
          api.jobPage(JobQuery.ALL, null, reply);
        });

    assertThat(pages).hasSize(1_000).allMatch(page -> page.jobs().size() == 10);
    assertThat(calls).hasPositiveValue().hasValue(2 * ofOnePage);
  }

  @Test
  void aFewOldJobsOfAStateFillTheFirstPage() {
    send("a", "long", 3, 600_000);
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "long0", reply));
    stage.submit(List.of(Stage.inJob("b", "half").toBuilder().jobSize(2).build()));
    send("a", "short", 300, 1);

    assertThat(stage.jobPages(OPEN.withLimit(3))).hasSize(1);
    assertThat(names(OPEN)).containsExactly("long1", "long2", "half");
    assertThat(names(JobQuery.ALL.inStates(Set.of(Job.State.INCOMPLETE)))).containsExactly("half");
    assertThat(names(JobQuery.ALL.inStates(Set.of(Job.State.FAILED)))).containsExactly("long0");

    stage.rerun("a", "long0");
    assertThat(names(OPEN.inLane("a"))).containsExactly("long0", "long0.rerun-1", "long1", "long2");
    assertThat(names(JobQuery.ALL.inStates(Set.of(Job.State.FAILED)))).isEmpty();
  }

  @Test
  void aRerunOnAnotherPageMendsItsJob() {
    send("a", "job", 1, 5_000);
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "job0", reply));
    stage.rerun("a", "job0");
    stage.world.runForMs(10_000);

    assertThat(stage.jobPages(JobQuery.ALL.withLimit(1)))
        .map(page -> page.jobs().getFirst())
        .map(job -> job.job() + " " + job.state() + " " + job.rerun())
        .containsExactly("job0.rerun-1 SUCCEEDED null", "job0 SUCCEEDED job0.rerun-1");
  }

  @Test
  void aJobThatEndsOrIsExtendedDuringAListingComesOnce() {
    send("a", "done", 20, 1);
    send("a", "busy", 20, 8_000);

    List<String> listed = new ArrayList<>();
    String next = null;
    do {
      String after = next;
      JobPage page =
          stage.call((api, reply) -> api.jobPage(JobQuery.ALL.withLimit(4), after, reply));
      page.jobs().forEach(job -> listed.add(job.job()));
      next = page.next();
      send("a", "done", 20, 8_000);
    } while (next != null);

    assertThat(listed).hasSize(40).doesNotHaveDuplicates();
  }

  private void send(String lane, String prefix, int jobs, long sleepMs) {
    stage.submit(
        IntStream.range(0, jobs)
            .mapToObj(i -> Stage.inJob(lane, prefix + i).toBuilder().sleepMs(sleepMs).build())
            .toList());
    stage.world.runForMs(2_000);
  }

  private List<String> names(JobQuery query) {
    return stage.jobPages(query).stream()
        .flatMap(page -> page.jobs().stream())
        .map(Job::job)
        .toList();
  }
}
