package dev.allot.cli.job;

import dev.allot.api.Job;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.PrintWriter;
import java.util.List;
import java.util.Set;

/**
 * A job that the pool holds in full.
 *
 * @param known tasks that it held already
 */
public record SentJob(String job, Set<String> lanes, long tasks, long known) {

  /**
   * Prints the job's name and waits for its end if asked to. Returns false if a task then did not
   * succeed.
   */
  public boolean report(AllotClient client, boolean wait, PrintWriter out, PrintWriter err) {
    announce(out, err);
    return !wait || await(client, err);
  }

  public void announce(PrintWriter out, PrintWriter err) {
    out.println(Text.printable(job));
    out.flush();
    if (known == tasks) {
      err.println(
          "The pool has all of these tasks already. To run them anew, give the job a new name.");
    } else {
      String earlier = known == 0 ? "" : ", " + Text.count(known) + " of them earlier";
      err.println(Text.count(tasks, "task") + " accepted" + earlier + ".");
    }
  }

  /** Returns whether it has succeeded. */
  public boolean await(AllotClient client, PrintWriter err) {
    return JobWatcher.await(client, () -> parts(client), err);
  }

  private List<Job> parts(AllotClient client) {
    String onlyLane = lanes.size() == 1 ? lanes.iterator().next() : null;
    return JobWatcher.find(client, onlyLane, job).stream()
        .filter(part -> lanes.contains(part.lane()))
        .toList();
  }
}
