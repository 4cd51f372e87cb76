package dev.allot.cli.training;

import dev.allot.cli.Main;
import dev.allot.cli.command.Stdio;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;

/**
 * Runs the common commands in a JVM that records them. Every command loads all the classes of its
 * cache as it starts, so this JVM does nothing else.
 */
final class CommandRehearsal {
  private static final List<String> COMMANDS =
      List.of(
          "submit --lane quick --wait -- echo hello",
          "submit --lane quick --key k --sleep 1ms",
          "submit --lane quick --job JOB --array 0-9 --wait -- true",
          "task ID",
          "task ID --json",
          "why ID",
          "logs ID",
          "cancel ID",
          "queue",
          "job list",
          "slurm sbatch -A quick -W -a 0-1 -c 2 -t 1 --mem 99 -o /dev/null --export NONE --wrap true",
          "slurm squeue -t all",
          "slurm sacct",
          "slurm sacct -j 1",
          "results --lane quick",
          "status",
          "status --json",
          "peers",
          "lanes",
          "usage",
          "ledger",
          "token list",
          "submit --help");

  private CommandRehearsal() {}

  /** The arguments are a task's id and a name for a new job. A command that fails trains too. */
  public static void main(String[] arguments) {
    var stdio =
        new Stdio(InputStream.nullInputStream(), OutputStream.nullOutputStream(), System.err);
    for (String command : COMMANDS) {
      String line = command.replace("ID", arguments[0]).replace("JOB", arguments[1]);
      new Main(System.getenv(), stdio).run(line.split(" ", -1));
    }
    Main.main(new String[] {"--version"});
  }
}
