package dev.allot.cli.command.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.Stdio;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.input.UserFiles;
import dev.allot.client.AllotClient;
import dev.allot.client.process.CallingProcess;
import dev.allot.slurm.SlurmShims;
import dev.allot.slurm.SlurmTool;
import dev.allot.slurm.common.ShellText;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "slurm",
    customSynopsis = {"allot slurm install DIR", "       allot slurm COMMAND [ARGUMENT...]"},
    description = "Install sbatch, squeue and Slurm's other commands, or run one of them.")
public final class SlurmCommand extends Subcommand {
  @Parameters(
      index = "0",
      paramLabel = "COMMAND",
      description = "install, or one of Slurm's commands, such as sbatch or squeue.")
  String name;

  @Parameters(index = "1..*", paramLabel = "ARGUMENT", description = "As for Slurm's command.")
  List<String> words = new ArrayList<>();

  @Override
  public boolean canShareJvm() {
    return SlurmTool.named(name)
        .filter(tool -> tool != SlurmTool.SRUN && tool != SlurmTool.SALLOC)
        .isPresent();
  }

  @Override
  public Integer call() throws IOException {
    if (name.equals("install")) {
      return install();
    }
    SlurmTool tool =
        SlurmTool.named(name).orElseThrow(() -> usage("there is no Slurm command '" + name + "'"));
    Stdio stdio = host().stdio();
    var out = new PrintStream(new BufferedOutputStream(stdio.out()), false, UTF_8);
    var caller =
        new SlurmCaller(
            host().environment(),
            CallingProcess.current().folder(),
            stdio.in(),
            stdio.inputIsDevice(),
            readsBothAsOne(),
            out,
            new PrintStream(stdio.err(), true, UTF_8),
            Suppliers.memoize(this::connect));
    int exitCode = tool.run(words, caller);
    // Whoever takes sbatch for failed sends the job again.
    return exitCode == OK && tool != SlurmTool.SBATCH && out.checkError() ? FAILED : exitCode;
  }

  private boolean readsBothAsOne() {
    return host().stdio().outputIsPipe() && host().stdio().outputIsMerged();
  }

  private AllotClient connect() {
    if (host().variable(SlurmCaller.STEPS_VARIABLE).isPresent()
        && host().variable("ALLOT_TOKEN").isEmpty()) {
      throw new SlurmError(
          "this job has no token for its pool; send it with ALLOT_TOKEN in --export");
    }
    try {
      AllotClient client = new ConnectionOptions().open(host());
      // A tool that reads both streams as one would take a notice of waiting for the answer.
      return readsBothAsOne() ? new AllotClient(client.config(), _ -> {}) : client;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int install() throws IOException {
    if (words.contains("--help") || words.contains("-h")) {
      spec.commandLine().usage(out());
      return OK;
    }
    if (words.size() != 1 || !words.getFirst().matches("[^-:][^:]*")) {
      throw usage("install takes one folder, with no colon in its name");
    }
    Path folder = UserFiles.located(Path.of(words.getFirst())).normalize();
    Path home = Path.of(requireNonNull(System.getProperty("allot.home")));
    SlurmShims.install(folder, launcher(home), home.resolve("bin/allot"));
    out().println("export PATH=" + ShellText.quoted(folder.toString()) + ":\"$PATH\"");
    return OK;
  }

  /** The words that start allot, by a path that outlasts an upgrade or a new build. */
  private List<String> launcher(Path home) throws IOException {
    Path own = home.resolve("bin/allot");
    if (!Files.isDirectory(home.resolve("runtime"))) {
      boolean ofCheckout = home.resolve("..").normalize().endsWith("out/builds");
      Path script = ofCheckout ? home.resolve("../../../allot").normalize() : own;
      return List.of(
          "/usr/bin/env", "ALLOT_JAVA_HOME=" + System.getProperty("java.home"), script.toString());
    }
    for (String folder : Splitter.on(':').split(host().variable("PATH").orElse(""))) {
      Path link = UserFiles.located(Path.of(folder, "allot"));
      if (Files.exists(link) && Files.isSameFile(link, own)) {
        return List.of(link.toString());
      }
    }
    return List.of(own.toString());
  }
}
