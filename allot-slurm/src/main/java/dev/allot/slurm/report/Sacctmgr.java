package dev.allot.slurm.report;

import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmCluster;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmProgram;
import dev.allot.slurm.common.SlurmSyntax;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Lists the accounts that the caller may use, which tools ask before they submit. */
public final class Sacctmgr implements SlurmProgram {
  private final SlurmCaller caller;

  /** Tools refuse a name that is not listed, so a lane has a line for each of its names. */
  private record Account(String name, String lane) {}

  public Sacctmgr(SlurmCaller caller) {
    this.caller = caller;
  }

  @Override
  public SlurmSyntax syntax() {
    return SlurmSyntax.of(
        "show account|association|cluster|qos|user [format=FIELD,...]",
        "noheader,n parsable,p parsable2,P",
        "associations,s immediate,i quiet,Q readonly,r");
  }

  @Override
  public int run(SlurmOptions options) {
    List<String> words = options.operands();
    if (words.size() < 2 || !words.getFirst().matches("(?i)list|show")) {
      throw new SlurmError(
          "only 'show' and 'list' are supported; accounts are lanes, which `allot lanes apply` changes");
    }
    String entity = words.get(1).toLowerCase(Locale.ROOT);
    String byDefault =
        switch (entity.substring(0, Math.min(3, entity.length()))) {
          case "acc" -> "Account,Descr,Org";
          case "ass", "use" -> "Cluster,Account,User,Partition,QOS";
          case "clu" -> "Cluster";
          case "qos" -> "Name";
          default -> throw SlurmError.unsupported("show " + entity, "allot has nothing like it");
        };
    List<String> lanes = SlurmCluster.accounts(caller.client());
    List<String> asked =
        SlurmOptions.split(setting(words, "accounts?").orElse("")).stream()
            .map(name -> SlurmCluster.laneOf(name, lanes))
            .toList();
    ColumnSet<Account> columns =
        new ColumnSet<Account>()
            .add("Account", 10, Account::name)
            .add("Descr", 20, Account::lane)
            .add("Org", 20, account -> account.lane().replaceFirst("/.*", ""))
            .add("DefaultAccount", 10, account -> lanes.size() == 1 ? account.lane() : "")
            .add("Cluster", 10, _ -> SlurmCluster.NAME)
            .add("User", 10, _ -> caller.user())
            .add("Partition", 10, _ -> "")
            .add("QOS", 20, _ -> "normal")
            .add("Name", 10, _ -> "normal");
    List<Account> rows =
        lanes.stream()
            .filter(lane -> asked.isEmpty() || asked.contains(lane))
            .flatMap(
                lane ->
                    SlurmCluster.namesOf(lane, lanes).stream().map(name -> new Account(name, lane)))
            .limit(byDefault.contains("Account") ? Long.MAX_VALUE : 1)
            .toList();
    SlurmTables.printRuled(
        columns.byTitles(SlurmOptions.split(setting(words, "format").orElse(byDefault))),
        rows,
        options,
        caller.out());
    return 0;
  }

  private static Optional<String> setting(List<String> words, String name) {
    return words.stream()
        .filter(word -> word.matches("(?i)" + name + "=.*"))
        .map(word -> word.substring(word.indexOf('=') + 1))
        .findFirst();
  }
}
