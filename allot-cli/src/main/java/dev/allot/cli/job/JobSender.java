package dev.allot.cli.job;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Json;
import dev.allot.api.Submission;
import dev.allot.cli.output.Progress;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks a whole job first, and then sends it in batches. */
public final class JobSender {
  private static final int BATCH_TASKS = 5_000;
  private static final long BATCH_BYTES = 4 << 20;
  private static final int NAME_DIGITS = 12;
  private static final Pattern TASK_INDEX = Pattern.compile("^tasks\\[(\\d+)][.:] ?");
  private static final ObjectMapper JSON = Json.builder().build();

  private final AllotClient client;
  private final JobSource source;
  private final Hasher fingerprint = Hashing.sha256().newHasher();
  private final Set<String> lanes = new TreeSet<>();
  private final List<JobSource.Item> batch = new ArrayList<>();
  private long total;
  private long largestBytes = 1;
  private long stored;
  private long known;

  private JobSender(AllotClient client, JobSource source) {
    this.client = client;
    this.source = source;
  }

  /**
   * A job with no name is named after its contents, so that the same command finds the same keys.
   */
  public static SentJob send(
      AllotClient client, JobSource source, @Nullable String name, PrintWriter err)
      throws IOException {
    return new JobSender(client, source).send(name, err);
  }

  private SentJob send(@Nullable String name, PrintWriter err) throws IOException {
    source.forEach(this::survey);
    if (total == 0) {
      throw ApiException.invalid("the job has no tasks");
    }
    String job =
        name != null ? name : "job-" + fingerprint.hash().toString().substring(0, NAME_DIGITS);
    int batchTasks = Math.clamp(BATCH_BYTES / largestBytes, 1, BATCH_TASKS);
    try (var progress = new Progress(err, "accepted", total)) {
      source.forEach(
          item -> {
            batch.add(item);
            if (batch.size() == batchTasks) {
              flush(job);
              progress.show(stored);
            }
          });
      flush(job);
    }
    return new SentJob(job, lanes, stored, known);
  }

  private void survey(JobSource.Item item) {
    try {
      byte[] json = JSON.writeValueAsBytes(item.task());
      fingerprint.putLong(item.number()).putBytes(json);
      largestBytes = Math.max(largestBytes, json.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    lanes.add(item.task().lane());
    total++;
  }

  private void flush(String job) {
    List<Submission> outcomes;
    try {
      outcomes =
          client.submit(
              batch.stream()
                  .map(item -> Templates.inJob(item.task(), job, item.number()))
                  .toList());
    } catch (ApiException e) {
      throw stopped(e.error().code(), withOrigin(e.error().message()), job);
    }
    stored += outcomes.stream().filter(outcome -> outcome.error() == null).count();
    known +=
        outcomes.stream()
            .filter(outcome -> outcome.status() == Submission.Status.DUPLICATE)
            .count();
    for (int i = 0; i < outcomes.size(); i++) {
      ApiError error = outcomes.get(i).error();
      if (error != null) {
        throw stopped(error.code(), batch.get(i).origin().get() + ": " + error.message(), job);
      }
    }
    batch.clear();
  }

  private String withOrigin(String message) {
    Matcher index = TASK_INDEX.matcher(message);
    if (!index.find()) {
      return message;
    }
    return batch.get(Integer.parseInt(index.group(1))).origin().get()
        + ": "
        + message.substring(index.end());
  }

  private ApiException stopped(ApiError.Code code, String cause, String job) {
    String advice =
        switch (code) {
          case CONFLICT -> " The name is taken by other tasks; give another with --job.";
          case UNAVAILABLE, LANE_FULL -> " Run the same command again to send the rest.";
          default ->
              stored == 0
                  ? ""
                  : " Once it is mended, run it again with --job " + job + " to send the rest.";
        };
    return new ApiException(
        code,
        cause
            + "\n"
            + Text.count(stored)
            + " of "
            + Text.count(total, "task")
            + " of "
            + job
            + " are known to be accepted."
            + advice);
  }
}
