package dev.allot.cli.command.operate;

import dev.allot.api.Token;
import dev.allot.cli.command.Connection;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Table;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Create, list and revoke teams' tokens.",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.Listing.class,
      TokenCommand.Revoke.class
    })
public final class TokenCommand extends Subcommand {
  @Override
  public Integer call() {
    throw usage("say what to do: create, list or revoke");
  }

  @Command(name = "create", description = "Print a new token. The pool keeps only its hash.")
  static final class Create extends ReportCommand<Token> {
    @Parameters(paramLabel = "NAME", description = "What to list and revoke it by.")
    String name;

    @Option(
        names = "--lane",
        paramLabel = "LANE",
        required = true,
        description = "It is good for this lane and those under it.")
    String lane;

    @Override
    protected Token fetch(AllotClient client) {
      return client.admin().createToken(name, lane);
    }

    @Override
    protected void print(Token token, AllotClient client) {
      out().println(token.token());
    }
  }

  @Command(name = "list", description = "List the tokens, without their secrets.")
  static final class Listing extends ReportCommand<List<Token>> {
    @Override
    protected List<Token> fetch(AllotClient client) {
      return client.admin().tokens();
    }

    @Override
    protected void print(List<Token> tokens, AllotClient client) {
      var table = new Table("NAME", "LANE");
      tokens.forEach(token -> table.add(token.name(), token.lane()));
      table.print(out());
    }
  }

  @Command(name = "revoke", description = "Revoke a token. Tasks sent with it go on.")
  static final class Revoke extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The token's name.")
    String name;

    @Mixin final Connection connection = new Connection();

    @Override
    public Integer call() throws IOException {
      connection.open(host()).admin().revokeToken(name);
      err().println("Revoked.");
      return OK;
    }
  }
}
