package dev.allot.slurm.common;

import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * The process that runs a command.
 *
 * @param inputIsDevice whether its input is a terminal or the like, which has no end
 * @param readsBothAsOne whether its output and errors go down one pipe
 * @param pool gives one client, and connects only when it is first asked
 */
public record SlurmCaller(
    Map<String, String> environment,
    Path folder,
    InputStream in,
    boolean inputIsDevice,
    boolean readsBothAsOne,
    PrintStream out,
    PrintStream err,
    Supplier<AllotClient> pool) {

  /** Names the folder that has the commands. */
  public static final String SHIMS_VARIABLE = "ALLOT_SLURM_BIN";

  /** Set in a job. Names the folder of its script, which lies in its scratch folder. */
  public static final String STEPS_VARIABLE = "ALLOT_SLURM_STEPS";

  /** Set in a job by its peer. Names the program that asks the peer for a step. */
  public static final String SRUN_VARIABLE = "ALLOT_SLURM_SRUN";

  /** Makes that program put relays before its output files, and then become the given command. */
  public static final String RELAY_OPTION = "--allot-relay";

  /** Set in a job. These name the files that its script writes to. */
  public static final String STDOUT_VARIABLE = "ALLOT_SLURM_STDOUT";

  public static final String STDERR_VARIABLE = "ALLOT_SLURM_STDERR";

  private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

  public AllotClient client() {
    return pool.get();
  }

  /**
   * For awaiting a job. Tools take the end of such a wait for the end of the job, so it outlasts
   * any outage.
   */
  public AllotClient patientClient() {
    ClientConfig usual = client().config();
    return new AllotClient(
        new ClientConfig(usual.urls(), usual.token(), usual.caPem(), Duration.ofDays(3_650)),
        cause -> {
          if (!readsBothAsOne) {
            say("allot: waiting for the pool, as the job may still run: " + cause);
          }
        });
  }

  /** An empty variable counts as unset. */
  public Optional<String> variable(String name) {
    return Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
  }

  /** Tools look for their jobs by {@code $USER}, so that comes first. It gives no rights. */
  public String user() {
    return variable("USER").orElse(System.getProperty("user.name"));
  }

  public void say(String line) {
    err.println(printable(line));
  }

  /** A job's name must not start a line of its own, or steer a terminal. */
  public static String printable(String text) {
    return CONTROL.matcher(text).replaceAll("?");
  }
}
