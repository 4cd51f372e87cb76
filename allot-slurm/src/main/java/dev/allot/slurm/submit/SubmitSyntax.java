package dev.allot.slurm.submit;

import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmSyntax;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The options of sbatch and srun, and what becomes of those that a pool has no use for. */
final class SubmitSyntax {
  private static final String SHARED =
      """
      account,A= begin,b= chdir,workdir,D= comment= constraint,C= cpus-per-gpu= cpus-per-task,c=
      dependency,d= error,e= exclude,x= exclusive? export= gpus,G= gpus-per-node= gpus-per-task= gres=
      hold,H input,i= job-name,J= mem= mem-per-cpu= mem-per-gpu= mincpus= nice? nodelist,w= nodes,N=
      ntasks,n= ntasks-per-gpu= ntasks-per-node,tasks-per-node= open-mode= output,o= overcommit,O
      partition,p= quiet,Q signal= time,t=
      """;

  /** They ask for nothing that a pool does not do anyway. */
  private static final String NEEDLESS =
      "contiguous no-kill,k? oversubscribe,share,s use-min-nodes wckey= spread-job switches= ";

  /** These do not change what runs. */
  private static final Map<String, String> IGNORED =
      Map.of(
          "mail-type= mail-user=",
          "allot sends no mail",
          "qos,q= priority= time-min= prefer= reservation=",
          "the weights of lanes decide what runs when",
          "clusters,cluster,M=",
          "ALLOT_URL names the pool",
          "hint= threads-per-core= cores-per-socket= sockets-per-node= ntasks-per-core= ntasks-per-socket="
              + " extra-node-info,B= distribution,m= gpu-bind= gres-flags= mem-bind= core-spec,S= thread-spec=",
          "allot binds nothing to cores",
          "cpu-freq= gpu-freq= network= profile= acctg-freq= propagate?",
          "peers keep their own settings",
          "tmp=",
          "scratch space is not reserved",
          "get-user-env?",
          "the job gets the variables that --export names");

  private static final Map<String, String> REFUSED =
      Map.of(
          "uid= gid=",
          "the token decides whose job it is",
          "licenses,L=",
          "allot counts no licences; use a lane with a cap",
          "deadline=",
          "a job waits until it can start",
          "bb= bbf= bcast? reboot prolog= epilog= task-prolog= task-epilog= multi-prog export-file= nodefile,F= gpus-per-socket= batch= cluster-constraint= het-group= immediate,I?",
          "allot has nothing like it",
          "container= container-image= image=",
          "start the container in the script",
          "pty x11?",
          "a job has no terminal or display");

  private SubmitSyntax() {}

  static SlurmSyntax ofSbatch() {
    return SlurmSyntax.beforeProgram(
        "[SCRIPT [ARGUMENT...]]",
        SHARED + "array,a= no-requeue parsable requeue test-only wait,W wrap=",
        others() + " ignore-pbs kill-on-invalid-dep= wait-all-nodes=");
  }

  static SlurmSyntax ofSrun() {
    return SlurmSyntax.beforeProgram(
        "PROGRAM [ARGUMENT...]",
        SHARED + "jobid= kill-on-bad-exit,K? label,l mpi= overlap",
        others() + " cpu-bind,cpu_bind= exact preserve-env,E unbuffered,u wait,W= whole");
  }

  private static String others() {
    return NEEDLESS + String.join(" ", IGNORED.keySet()) + " " + String.join(" ", REFUSED.keySet());
  }

  /** Refuses what cannot be honoured, and warns of what is ignored. */
  static void screen(SlurmOptions options, Consumer<String> warn) {
    List<String> names =
        options.settings().stream().map(SlurmOptions.Setting::name).distinct().toList();
    for (String name : names) {
      Optional<String> refusal = reasonIn(REFUSED, name);
      if (refusal.isPresent()) {
        throw SlurmError.unsupported("--" + name, refusal.get());
      }
    }
    String nodes = options.value("nodes").orElse("1");
    if (!nodes.matches("0*1(-\\d+)?")) {
      throw nodes.matches("[1-9]\\d*(-\\d+)?")
          ? SlurmError.unsupported("--nodes=" + nodes, "a job runs on one machine")
          : SlurmError.invalid("nodes", nodes);
    }
    for (String name : names) {
      reasonIn(IGNORED, name)
          .ifPresent(reason -> warn.accept("--" + name + " is ignored: " + reason));
    }
    if (options.value("kill-on-invalid-dep").orElse("").equalsIgnoreCase("no")) {
      warn.accept("--kill-on-invalid-dep=no is ignored: a job that can never start is cancelled");
    }
  }

  private static Optional<String> reasonIn(Map<String, String> table, String name) {
    return table.entrySet().stream()
        .filter(
            row ->
                Stream.of(row.getKey().split(" ", -1))
                    .anyMatch(entry -> SlurmSyntax.spellingsOf(entry).contains(name)))
        .map(Map.Entry::getValue)
        .findAny();
  }
}
