package dev.allot.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_COMMAND_LIST;

import com.google.common.collect.Maps;
import dev.allot.api.ApiException;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.CommandHost;
import dev.allot.cli.command.CompletionCommand;
import dev.allot.cli.command.Stdio;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.command.WarmUp;
import dev.allot.cli.command.local.DemoCommand;
import dev.allot.cli.command.local.DownCommand;
import dev.allot.cli.command.local.UpCommand;
import dev.allot.cli.command.operate.BackupCommand;
import dev.allot.cli.command.operate.CertCommand;
import dev.allot.cli.command.operate.CordonCommand;
import dev.allot.cli.command.operate.DrainCommand;
import dev.allot.cli.command.operate.FolderCommand;
import dev.allot.cli.command.operate.ForgetCommand;
import dev.allot.cli.command.operate.InitCommand;
import dev.allot.cli.command.operate.KeygenCommand;
import dev.allot.cli.command.operate.KeysCommand;
import dev.allot.cli.command.operate.PeerCommand;
import dev.allot.cli.command.operate.RecoverCommand;
import dev.allot.cli.command.operate.RestartCommand;
import dev.allot.cli.command.operate.RestoreCommand;
import dev.allot.cli.command.operate.ResumeCommand;
import dev.allot.cli.command.operate.StopCommand;
import dev.allot.cli.command.operate.StopsCommand;
import dev.allot.cli.command.operate.TokenCommand;
import dev.allot.cli.command.operate.UncordonCommand;
import dev.allot.cli.command.operate.UpgradeCommand;
import dev.allot.cli.command.pool.AuditCommand;
import dev.allot.cli.command.pool.LanesCommand;
import dev.allot.cli.command.pool.LedgerCommand;
import dev.allot.cli.command.pool.PeersCommand;
import dev.allot.cli.command.pool.StatusCommand;
import dev.allot.cli.command.pool.UsageCommand;
import dev.allot.cli.command.task.CancelCommand;
import dev.allot.cli.command.task.ExecCommand;
import dev.allot.cli.command.task.JobCommand;
import dev.allot.cli.command.task.LogsCommand;
import dev.allot.cli.command.task.QueueCommand;
import dev.allot.cli.command.task.RequeueCommand;
import dev.allot.cli.command.task.ResultsCommand;
import dev.allot.cli.command.task.SignalCommand;
import dev.allot.cli.command.task.SlurmCommand;
import dev.allot.cli.command.task.SubmitCommand;
import dev.allot.cli.command.task.TaskCommand;
import dev.allot.cli.command.task.WhyCommand;
import dev.allot.cli.input.DurationOption;
import dev.allot.cli.input.SystemText;
import dev.allot.cli.output.Text;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code allot}. */
@Command(
    name = "allot",
    description = "Shares a pool of machines among teams by weight.",
    versionProvider = Main.Version.class,
    footer = {"", "Start with `allot demo`, or `allot up` for a pool of your own."})
public final class Main implements CommandHost, Runnable {
  private static final List<Class<? extends Subcommand>> COMMANDS =
      List.of(
          DemoCommand.class,
          UpCommand.class,
          DownCommand.class,
          SubmitCommand.class,
          TaskCommand.class,
          LogsCommand.class,
          WhyCommand.class,
          CancelCommand.class,
          ExecCommand.class,
          SignalCommand.class,
          RequeueCommand.class,
          QueueCommand.class,
          JobCommand.class,
          ResultsCommand.class,
          SlurmCommand.class,
          StatusCommand.class,
          PeersCommand.class,
          LanesCommand.class,
          UsageCommand.class,
          LedgerCommand.class,
          TokenCommand.class,
          KeygenCommand.class,
          KeysCommand.class,
          CertCommand.class,
          PeerCommand.class,
          InitCommand.class,
          CordonCommand.class,
          UncordonCommand.class,
          RestartCommand.class,
          StopCommand.class,
          StopsCommand.class,
          DrainCommand.class,
          ForgetCommand.class,
          UpgradeCommand.class,
          RecoverCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          ResumeCommand.class,
          AuditCommand.class,
          FolderCommand.class,
          CompletionCommand.class);

  private static final List<String> NEVER_EMPTY = List.of("LANE", "DIR", "PATH");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  @CommandLine.Spec CommandLine.Model.CommandSpec spec;

  private final Map<String, String> environment;
  private final Stdio stdio;
  private final List<Class<? extends Subcommand>> commands;

  public Main(Map<String, String> environment, Stdio stdio) {
    this(environment, stdio, COMMANDS);
  }

  private Main(
      Map<String, String> environment, Stdio stdio, List<Class<? extends Subcommand>> commands) {
    this.commands = commands;
    this.environment = environment;
    this.stdio = stdio;
  }

  public static void main(String[] arguments) {
    runAndExit(COMMANDS, arguments);
  }

  /** The same program, with these commands in place of its own. */
  public static void runAndExit(List<Class<? extends Subcommand>> commands, String[] arguments) {
    var environment =
        callersEnvironment(System.getenv(), System.getProperty("allot.callers.LC_ALL"));
    System.exit(new Main(environment, Stdio.ofProcess(), commands).run(arguments));
  }

  /** The start script changes some variables for Java's sake, and passes the caller's aside. */
  public static Map<String, String> callersEnvironment(
      Map<String, String> given, @Nullable String locale) {
    Map<String, String> environment = new HashMap<>(given);
    if (locale != null) {
      environment.compute("LC_ALL", (_, _) -> locale.isEmpty() ? null : locale);
    }
    String setAside = "ALLOT_CALLERS_";
    given.keySet().stream()
        .filter(name -> name.startsWith(setAside))
        .forEach(
            name -> environment.put(name.substring(setAside.length()), environment.remove(name)));
    return environment;
  }

  /** Returns the exit code. */
  public int run(String... arguments) {
    WarmUp.startFor(commandName(arguments), arguments, this);
    return runShared(_ -> {}, arguments);
  }

  /**
   * Runs in a JVM that other commands may use too.
   *
   * @param admit is told whether this command can, after parsing and before any effect
   */
  public int runShared(Consumer<Boolean> admit, String... arguments) {
    if (commandName(arguments).equals("help")) {
      Stream<String> topic = Stream.of(arguments).skip(1);
      return runShared(
          admit, Stream.concat(topic, Stream.of("--help")).distinct().toArray(String[]::new));
    }
    // Each of these would load classes that no option needs.
    System.setProperty("picocli.converters.excludes", "java.sql.*,java.time.*");
    System.setProperty("picocli.disable.closures", "true");

    var out = new PrintWriter(stdio.out(), false, UTF_8);
    var err = new PrintWriter(stdio.err(), true, UTF_8);
    var commandLine = new CommandLine(this);
    commandsNeededFor(arguments).forEach(commandLine::addSubcommand);
    commandLine
        .setOut(out)
        .setErr(err)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setExecutionStrategy(parsed -> execute(parsed, admit))
        .registerConverter(Duration.class, DurationOption::parse)
        .setParameterExceptionHandler((mistake, _) -> Errors.reportUsage(mistake))
        .setExecutionExceptionHandler((failure, command, _) -> Errors.report(failure, command));
    commandLine.getHelpSectionMap().put(SECTION_KEY_COMMAND_LIST, Main::listCommands);
    for (String name : List.of("submit", "slurm")) {
      Optional.ofNullable(commandLine.getSubcommands().get(name))
          .ifPresent(command -> command.setStopAtPositional(true));
    }
    try {
      for (String argument : arguments) {
        var _ = SystemText.exact("the argument '" + argument + "'", argument);
      }
      int exitCode = commandLine.execute(arguments);
      if (!out.checkError()) {
        return exitCode;
      }
      if (!stdio.outputIsPipe()) {
        err.println("allot: the output could not be written");
      }
      return exitCode == 0 ? CommandLine.ExitCode.SOFTWARE : exitCode;
    } catch (ApiException | CommandException e) {
      err.println("allot: " + Text.printable(String.valueOf(e.getMessage())));
      return CommandLine.ExitCode.SOFTWARE;
    } finally {
      out.flush();
      err.flush();
    }
  }

  /** Those that only test allot are hidden from completion, and listed apart. */
  private static String listCommands(CommandLine.Help help) {
    var testing =
        Maps.filterValues(
            help.allSubcommands(), each -> each.commandSpec().usageMessage().hidden());
    return help.commandList()
        + (testing.isEmpty() ? "" : "\nCommands for testing allot:\n" + help.commandList(testing));
  }

  /** An unset shell variable must not stand for every lane, or for the current folder. */
  private static int execute(CommandLine.ParseResult parsed, Consumer<Boolean> admit) {
    List<CommandLine> chain = parsed.asCommandLineList();
    // Help has colours if the process has a terminal.
    admit.accept(
        chain.stream().noneMatch(CommandLine::isUsageHelpRequested)
            && chain.getLast().getCommand() instanceof Subcommand last
            && last.canShareJvm());
    for (CommandLine command : chain) {
      for (CommandLine.Model.OptionSpec option : command.getParseResult().matchedOptions()) {
        if (NEVER_EMPTY.contains(option.paramLabel())
            && option.originalStringValues().contains("")) {
          throw new CommandLine.ParameterException(
              command, option.longestName() + " must not be empty");
        }
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** With no command, there is only the help to give. */
  @Override
  public void run() {
    spec.commandLine().usage(spec.commandLine().getOut());
  }

  @Override
  public Map<String, String> environment() {
    return environment;
  }

  @Override
  public Stdio stdio() {
    return stdio;
  }

  /** Modelling every command's options would take a good part of a short command's time. */
  private List<Class<? extends Subcommand>> commandsNeededFor(String[] arguments) {
    String name = commandName(arguments);
    if (name.equals("--version") && arguments.length == 1) {
      return List.of();
    }
    for (Class<? extends Subcommand> type : commands) {
      if (type != CompletionCommand.class
          && type.getAnnotation(Command.class).name().equals(name)) {
        return List.of(type);
      }
    }
    // The measuring commands are in a jar of their own, which no peer has on its class path.
    List<Class<? extends Subcommand>> all = new ArrayList<>(commands);
    ServiceLoader.load(Subcommand.class).stream().forEach(found -> all.add(found.type()));
    return all;
  }

  private static String commandName(String[] arguments) {
    return arguments.length == 0 ? "" : arguments[0];
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"allot " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
