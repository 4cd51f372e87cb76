package dev.allot.slurm.submit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.client.AllotClient;
import dev.allot.client.RemoteCommand;
import dev.allot.client.terminal.SignalTraps;
import dev.allot.slurm.common.HostList;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmJob;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmProgram;
import dev.allot.slurm.common.SlurmSyntax;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Holds a job while a command runs on the caller's machine. That command's srun enters the job. */
public final class Salloc implements SlurmProgram {
  /** Names the job of salloc's command. Another Slurm's job sets SLURM_JOB_ID too. */
  static final String JOB_VARIABLE = "ALLOT_SLURM_ALLOCATION";

  private static final String AWAIT_CODE =
      "TMOUT=0 read -r allot_code || exit; (exit $allot_code)\n";
  private static final int RELEASE_SECONDS = 10;

  private final SlurmCaller caller;
  private final CompletableFuture<Integer> code = new CompletableFuture<>();

  public Salloc(SlurmCaller caller) {
    this.caller = caller;
  }

  @Override
  public SlurmSyntax syntax() {
    return SubmitSyntax.ofSalloc();
  }

  @Override
  public int run(SlurmOptions options) throws IOException {
    boolean interactive = options.operands().isEmpty();
    List<String> command =
        interactive ? List.of(caller.variable("SHELL").orElse("/bin/sh")) : options.operands();
    String name = interactive ? "interactive" : command.getFirst().replaceFirst(".*/", "");
    return Allocation.hold("salloc", name, options, caller, held -> runIn(held, command, options));
  }

  private int runIn(Allocation held, List<String> command, SlurmOptions options) {
    String id = held.visit().job().id();
    CompletableFuture<Void> holder =
        CompletableFuture.runAsync(
            () -> stayIn(held.visit()), Thread.ofPlatform().name("holder").daemon()::start);
    tell(options, "Granted job allocation " + id);
    var process = new ProcessBuilder(command).inheritIO();
    options
        .value("chdir")
        .ifPresent(folder -> process.directory(caller.folder().resolve(folder).toFile()));
    setVariables(process.environment(), held);
    // The terminal sends Ctrl-C to the command too, and the job lasts for as long as that does.
    var started = new CompletableFuture<Process>();
    try (var traps = new SignalTraps()) {
      List.of("INT", "USR1").forEach(name -> traps.trap(name, () -> {}));
      traps.trap("TERM", () -> started.join().destroy());
      started.complete(process.start());
      code.complete(started.join().onExit().join().exitValue());
    } catch (IOException e) {
      throw new SlurmError("Unable to exec command \"" + command.getFirst() + "\"");
    }
    tell(options, "Relinquishing job allocation " + id);
    holder.completeOnTimeout(null, RELEASE_SECONDS, TimeUnit.SECONDS).join();
    return code.join();
  }

  private void setVariables(Map<String, String> variables, Allocation held) {
    SlurmJob job = held.visit().job();
    variables.clear();
    variables.putAll(caller.environment());
    variables.remove(SlurmCaller.STEPS_VARIABLE);
    variables.remove(SlurmCaller.SRUN_VARIABLE);
    held.variables()
        .forEach(
            (name, value) -> {
              if (name.startsWith("SLURM_")) {
                variables.put(name, value);
              }
            });
    List.of(JOB_VARIABLE, "SLURM_JOB_ID", "SLURM_JOBID").forEach(n -> variables.put(n, job.id()));
    List.of("SLURM_NODELIST", "SLURM_JOB_NODELIST").forEach(n -> variables.put(n, job.host()));
    List.of("SLURM_NNODES", "SLURM_JOB_NUM_NODES").forEach(n -> variables.put(n, "" + job.nodes()));
    variables.put(
        "SLURM_JOB_CPUS_PER_NODE",
        HostList.counts(Collections.nCopies((int) job.nodes(), (int) (job.cpus() / job.nodes()))));
  }

  private void tell(SlurmOptions options, String news) {
    if (!options.has("quiet")) {
      caller.say("salloc: " + news);
    }
  }

  /** It enters again after a broken connection, so the job outlasts the peer that was called. */
  private void stayIn(JobVisit visit) {
    AllotClient client = caller.patientClient();
    String script = Allocation.HOLD + AWAIT_CODE + Allocation.RELEASE;
    String cause;
    while (true) {
      try (RemoteCommand inside = visit.enter(client, script, null)) {
        OutputStream none = OutputStream.nullOutputStream();
        cause = inside.run(new CodeLine(), none, caller.err()).reason();
        break;
      } catch (ApiException e) {
        if (e.error().code() != ApiError.Code.UNAVAILABLE) {
          cause = e.error().message();
          break;
        }
      } catch (IOException e) {
        cause = e.toString();
        break;
      }
    }
    if (!code.isDone()) {
      String why = cause.isEmpty() ? "." : ": " + cause;
      caller.say("salloc: Job allocation " + visit.job().id() + " has been revoked" + why);
    }
  }

  /** The command's exit code, once it has one. */
  private final class CodeLine extends InputStream {
    private @Nullable InputStream line;

    private InputStream line() {
      if (line == null) {
        line = new ByteArrayInputStream((code.join() + "\n").getBytes(UTF_8));
      }
      return line;
    }

    @Override
    public int read() throws IOException {
      return line().read();
    }

    @Override
    public int read(byte[] into, int from, int length) throws IOException {
      return line().read(into, from, length);
    }
  }
}
