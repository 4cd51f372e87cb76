package dev.allot.sim.swarm;

import dev.allot.api.Job;
import dev.allot.api.JobPage;
import dev.allot.api.JobQuery;
import dev.allot.sim.check.Promise;
import dev.allot.sim.pool.SimulatedPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Holds the lists that come from the index to the list by name, which reads every job's counts. */
record JobLists(SimulatedPool pool, Operator operator) {
  private static final String BEFORE_ALL_NAMES = "!";
  private static final int TRIES = 10;

  /** Jobs may expire between two lists, so it compares them a few times. */
  void demandThatTheyAgree() {
    String problem = difference();
    for (int tries = 1; problem != null && tries < TRIES; tries++) {
      pool.world().runForMs(3_000);
      problem = difference();
    }
    Promise.DURABILITY.require(problem == null, "%s", problem);
  }

  private @Nullable String difference() {
    List<Job> all = list(JobQuery.ALL, BEFORE_ALL_NAMES);
    List<JobQuery> queries = new ArrayList<>(List.of(JobQuery.ALL.withLimit(20)));
    for (Job.State state : Job.State.values()) {
      queries.add(JobQuery.ALL.inStates(Set.of(state)));
    }
    for (JobQuery query : queries) {
      List<Job> listed = list(query, null);
      if (all == null || listed == null) {
        return "the jobs cannot be listed";
      }
      List<String> wanted = lines(all.stream().filter(job -> query.wants(job.state())).toList());
      if (!lines(listed).equals(wanted)) {
        return "%s lists %s, and not %s".formatted(query, lines(listed), wanted);
      }
    }
    return null;
  }

  private static List<String> lines(List<Job> jobs) {
    return jobs.stream()
        .map(job -> "%s %s %d %s".formatted(job.lane(), job.job(), job.id(), job.state()))
        .sorted()
        .toList();
  }

  private @Nullable List<Job> list(JobQuery query, @Nullable String from) {
    List<Job> jobs = new ArrayList<>();
    String after = from;
    do {
      Optional<JobPage> page = operator.jobs(query, after);
      if (page.isEmpty()) {
        return null;
      }
      jobs.addAll(page.get().jobs());
      after = page.get().next();
    } while (after != null);
    return jobs;
  }
}
