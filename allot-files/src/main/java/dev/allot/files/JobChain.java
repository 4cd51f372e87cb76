package dev.allot.files;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A job, and then each rerun that repeats some of what did not succeed in the one before. */
public record JobChain(List<Job> jobs) {
  /** The pool's calls for jobs. */
  public record Lookup(LongFunction<Job> withId, Function<String, List<Job>> named, String lane) {
    public Optional<Job> find(@Nullable Long id, @Nullable String name) {
      if (id == null) {
        return name == null
            ? Optional.empty()
            : named.apply(name).stream().filter(job -> job.lane().equals(lane)).findFirst();
      }
      try {
        return Optional.of(withId.apply(id));
      } catch (ApiException e) {
        if (e.error().code() != ApiError.Code.NOT_FOUND) {
          throw e;
        }
        return Optional.empty();
      }
    }
  }

  /** It goes by a name only where no id is known. Null if there is no such job. */
  public static @Nullable JobChain of(@Nullable Long id, String name, Lookup lookup) {
    List<Job> jobs = new ArrayList<>();
    for (var next = lookup.find(id, name);
        next.isPresent();
        next = lookup.find(next.get().rerunId(), next.get().rerun())) {
      jobs.add(next.get());
    }
    return jobs.isEmpty() ? null : new JobChain(jobs);
  }

  public Job first() {
    return jobs.getFirst();
  }

  public boolean ended() {
    return jobs.stream().allMatch(job -> job.state().ended());
  }

  /** How many tasks a rerun may have had that has expired, which it can before the job. */
  public long forgotten() {
    Job last = jobs.getLast();
    return last.rerunId() == null && last.rerun() == null ? 0 : last.unsuccessful();
  }

  public long succeeded() {
    return jobs.stream().mapToLong(Job::succeeded).sum() + forgotten();
  }
}
