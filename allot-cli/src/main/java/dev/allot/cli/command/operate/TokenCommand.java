package dev.allot.cli.command.operate;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.NewAdminToken;
import dev.allot.api.Token;
import dev.allot.api.WorkerBounds;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.LocalPools;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.input.DeviceOption;
import dev.allot.cli.output.Table;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Create, list and revoke tokens, or replace the admin token.",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.Listing.class,
      TokenCommand.Revoke.class,
      TokenCommand.RevokeWorker.class,
      TokenCommand.ReplaceAdmin.class
    })
public final class TokenCommand extends Subcommand {
  @Override
  public Integer call() {
    throw usage("say what to do: create, list, revoke, revoke-worker or replace-admin");
  }

  static void print(List<Token> tokens, PrintWriter out) {
    var table = new Table("NAME", "LANE", "MAY", "EXPIRES", "ACCOUNT");
    tokens.forEach(
        token ->
            table.add(
                token.name(),
                token.lane().isEmpty() ? "(all)" : token.lane(),
                token.worker() != null
                    ? token.worker().describe()
                    : Boolean.TRUE.equals(token.readOnly()) ? "read" : "read and write",
                token.expiresAtMs() == null ? "never" : Text.time(token.expiresAtMs()),
                requireNonNullElse(token.account(), "")));
    table.print(out);
  }

  private static void nameSilent(PrintWriter err, List<String> hosts, String uses) {
    if (!hosts.isEmpty()) {
      err.printf(
          "These peers did not answer: %s. While they are cut off, they may take the old token to %s.%n",
          String.join(", ", hosts), uses);
    }
  }

  abstract static class AdminReport<T> extends ReportCommand<T> {
    @Mixin final OperatorKey key = new OperatorKey();

    @Override
    public AllotClient connect() throws IOException {
      return connection.open(host(), key.file);
    }
  }

  @Command(name = "create", description = "Print a new token. The pool keeps only its hash.")
  static final class Create extends AdminReport<Token> {
    @Parameters(paramLabel = "NAME", description = "What to list and revoke it by.")
    String name;

    @Option(
        names = "--lane",
        paramLabel = "LANE",
        description = "It is good for this lane and those under it.")
    @Nullable String lane;

    @Option(
        names = "--read-only",
        description =
            "It can neither submit nor cancel. With no --lane it sees the whole pool, and its metrics.")
    boolean readOnly;

    @Option(
        names = "--expires",
        paramLabel = "TIME",
        description = "It stops working after this long, such as 90d.")
    @Nullable Duration lifetime;

    @Option(
        names = "--account",
        paramLabel = "USER",
        description = "Its tasks run as this Unix account, on peers with --allow-account USER.")
    @Nullable String account;

    @Option(
        names = "--worker",
        description =
            "A join token, for `allot peer --join-token`. With no --lane, its workers run all lanes' tasks.")
    boolean worker;

    @Option(
        names = "--label",
        paramLabel = "LABEL",
        split = ",",
        description = "A label that its workers may have. Default: none.")
    List<String> labels = new ArrayList<>();

    @Option(
        names = "--slots",
        paramLabel = "N",
        description = "The most slots that each of its workers may have. Default: any.")
    @Nullable Integer slots;

    @Option(
        names = "--device",
        paramLabel = "KIND=COUNT",
        description = "The most devices that each of its workers may have. Default: none.")
    List<String> devices = new ArrayList<>();

    @Override
    public Token fetch(AllotClient client) {
      if (worker && (readOnly || account != null)) {
        throw usage("--worker goes with neither --read-only nor --account");
      }
      if (worker) {
        return client
            .admin()
            .createJoinToken(
                name,
                lane,
                new WorkerBounds(labels, slots, DeviceOption.counts(devices)),
                lifetime);
      }
      if (slots != null || !labels.isEmpty() || !devices.isEmpty()) {
        throw usage("--label, --slots and --device bound a join token, so they need --worker");
      }
      if (lane == null && !readOnly) {
        throw usage("give --lane, or --read-only for a token that sees the whole pool");
      }
      return client.admin().createToken(name, lane, readOnly, lifetime, account);
    }

    @Override
    public void print(Token token, AllotClient client) {
      out().println(token.token());
    }
  }

  @Command(name = "list", description = "List the tokens, without their secrets.")
  static final class Listing extends AdminReport<List<Token>> {
    @Override
    public List<Token> fetch(AllotClient client) {
      return client.admin().tokens();
    }

    @Override
    public void print(List<Token> tokens, AllotClient client) {
      TokenCommand.print(tokens, out());
    }
  }

  @Command(
      name = "revoke",
      description =
          "Revoke a token. Tasks sent with it go on. Workers that joined with it are shut out.")
  static final class Revoke extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The token's name.")
    String name;

    @Mixin final ConnectionOptions connection = new ConnectionOptions();
    @Mixin final OperatorKey key = new OperatorKey();

    @Override
    public Integer call() throws IOException {
      List<String> silent = connection.open(host(), key.file).admin().revokeToken(name);
      err().println("Revoked.");
      nameSilent(err(), silent, "show the pool's state");
      return OK;
    }
  }

  @Command(
      name = "revoke-worker",
      description = "Shut out a worker that joined by token. Its tasks run again elsewhere.")
  static final class RevokeWorker extends Subcommand {
    @Parameters(
        paramLabel = "PEER",
        description = "Its host, id or address, as `allot peers` shows.")
    String name;

    @Mixin final ConnectionOptions connection = new ConnectionOptions();
    @Mixin final OperatorKey key = new OperatorKey();

    @Override
    public Integer call() throws IOException {
      List<String> tokens = connection.open(host(), key.file).admin().revokeWorker(name);
      err()
          .printf(
              "Revoked. If the join token '%s' is still on that machine, and has not expired, revoke it too.%n",
              Text.printable(String.join("' or '", tokens)));
      if (name.matches("[0-9a-f]{16}")) {
        err().println("The pool also takes an id that it does not know, so check this one.");
      }
      return OK;
    }
  }

  @Command(
      name = "replace-admin",
      description = "End the admin token, and print a new one. If it is lost, use --key.")
  static final class ReplaceAdmin extends Subcommand {
    @Mixin final ConnectionOptions connection = new ConnectionOptions();
    @Mixin final OperatorKey key = new OperatorKey();

    @Override
    public Integer call() throws IOException {
      AllotClient client = connection.open(host(), key.file);
      NewAdminToken made = client.admin().newAdminToken();
      String token = made.token();
      out().println(token);
      new LocalPools(host())
          .current()
          .filter(pool -> pool.urls().containsAll(client.config().urls()))
          .ifPresent(pool -> pool.keepToken(token));
      err()
          .println(
              "The old admin token no longer works. Wherever ALLOT_TOKEN holds it, put this one.");
      nameSilent(err(), made.silentPeers(), "show the pool's state, to drain and to recover");
      return OK;
    }
  }
}
