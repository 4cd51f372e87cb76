package dev.allot.slurm.submit;

import dev.allot.slurm.common.SlurmCluster;
import dev.allot.slurm.common.SlurmSyntax;

/** The options and variables of sbatch, srun and salloc. */
final class SubmitSyntax {
  private static final String HONOURED =
      """
      account,A= begin,b= chdir,workdir,D= comment= constraint,C= cpus-per-gpu= cpus-per-task,c=
      dependency,d= error,e= exclude,x= exclusive? export= gpus,G= gpus-per-node= gpus-per-task= gres=
      hold,H input,i= job-name,J= mem= mem-per-cpu= mem-per-gpu= mincpus= nice? nodelist,w= nodes,N=
      ntasks,n= ntasks-per-gpu= ntasks-per-node,tasks-per-node= open-mode= output,o= overcommit,O
      mail-type= mail-user= partition,p= propagate? quiet,Q signal= time,t=
      """;

  private static final String HARMLESS =
      "contiguous delay-boot= no-kill,k? oversubscribe,share,s use-min-nodes wckey= spread-job switches= ";

  private SubmitSyntax() {}

  static SlurmSyntax ofSbatch() {
    return withShared(
            SlurmSyntax.beforeProgram(
                "[SCRIPT [ARGUMENT...]]",
                HONOURED + "array,a= no-requeue parsable requeue test-only wait,W wrap=",
                HARMLESS + "ignore-pbs kill-on-invalid-dep= wait-all-nodes="))
        .lacking("pty")
        .reading(
            """
            SBATCH_ACCOUNT=account SBATCH_ACCTG_FREQ=acctg-freq SBATCH_ARRAY_INX=array
            SBATCH_BATCH=batch SBATCH_BURST_BUFFER=bb SBATCH_CLUSTERS=clusters
            SBATCH_COMMENT=comment SBATCH_CONSTRAINT=constraint SBATCH_CONTAINER=container
            SBATCH_CORE_SPEC=core-spec SBATCH_CPUS_PER_GPU=cpus-per-gpu/cpus-per-task
            SBATCH_DISTRIBUTION=distribution SBATCH_ERROR=error SBATCH_EXCLUSIVE=exclusive
            SBATCH_EXPORT=export SBATCH_GET_USER_ENV=get-user-env SBATCH_GPU_BIND=gpu-bind
            SBATCH_GPU_FREQ=gpu-freq SBATCH_GPUS=gpus SBATCH_GPUS_PER_NODE=gpus-per-node
            SBATCH_GPUS_PER_TASK=gpus-per-task SBATCH_GRES=gres SBATCH_GRES_FLAGS=gres-flags
            SLURM_HINT=hint SBATCH_HINT=hint SBATCH_INPUT=input SBATCH_JOB_NAME=job-name
            SBATCH_MEM_BIND=mem-bind SBATCH_MEM_PER_NODE=mem SBATCH_MEM_PER_CPU=mem-per-cpu
            SBATCH_MEM_PER_GPU=mem-per-gpu SBATCH_NETWORK=network SBATCH_NO_REQUEUE=no-requeue
            SBATCH_OPEN_MODE=open-mode SBATCH_OUTPUT=output SBATCH_OVERCOMMIT=overcommit
            SBATCH_PARTITION=partition SBATCH_POWER=power SBATCH_PROFILE=profile SBATCH_QOS=qos
            SBATCH_REQUEUE=requeue SBATCH_RESERVATION=reservation SBATCH_SIGNAL=signal
            SBATCH_THREAD_SPEC=thread-spec SBATCH_THREADS_PER_CORE=threads-per-core
            SBATCH_TIMELIMIT=time SBATCH_WAIT=wait

            SLURM_EXIT_ERROR SLURM_UMASK

            SBATCH_DEBUG SBATCH_DELAY_BOOT SBATCH_IGNORE_PBS SBATCH_NO_KILL SBATCH_REQ_SWITCH
            SBATCH_SPREAD_JOB SBATCH_USE_MIN_NODES SBATCH_WAIT_ALL_NODES SBATCH_WAIT4SWITCH
            SBATCH_WCKEY SLURM_STEP_KILLED_MSG_NODE_ID
            """);
  }

  static SlurmSyntax ofSrun() {
    return withShared(
            SlurmSyntax.beforeProgram(
                "PROGRAM [ARGUMENT...]",
                HONOURED + "jobid= kill-on-bad-exit,K? label,l mpi= overlap preserve-env,E pty",
                HARMLESS
                    + """
                    accel-bind= bcast-exclude= compress? cpu-bind,cpu_bind= disable-status,X exact
                    msg-timeout= quit-on-interrupt send-libs? slurmd-debug= threads,T= unbuffered,u
                    wait,W= whole
                    """))
        .lacking("no-allocate,Z relative,r= resv-ports? test-only")
        .reading(
            """
            SBATCH_ACCOUNT=account SLURM_ACCOUNT=account SLURM_ACCTG_FREQ=acctg-freq
            SLURM_BCAST=bcast SLURM_BURST_BUFFER=bb
            SLURM_CONSTRAINT=constraint SRUN_CONTAINER=container SLURM_CORE_SPEC=core-spec
            SLURM_CPU_FREQ_REQ=cpu-freq SLURM_CPUS_PER_GPU=cpus-per-gpu/cpus-per-task
            SLURM_CPUS_PER_TASK=cpus-per-task SRUN_CPUS_PER_TASK=cpus-per-task
            SLURM_DEPENDENCY=dependency SLURM_DISTRIBUTION=distribution SLURM_EPILOG=epilog
            SLURM_EXCLUSIVE=exclusive SLURM_EXPORT_ENV=export SRUN_EXPORT_ENV=export
            SLURM_GPU_BIND=gpu-bind SLURM_GPU_FREQ=gpu-freq SLURM_GPUS=gpus/gres
            SLURM_GPUS_PER_NODE=gpus-per-node/gres
            SLURM_GPUS_PER_TASK=gpus-per-task/gres/gpus/gpus-per-node/ntasks-per-gpu
            SLURM_GRES=gres SLURM_STEP_GRES=gres SLURM_GRES_FLAGS=gres-flags SLURM_HINT=hint
            SLURM_IMMEDIATE=immediate SLURM_JOB_ID=jobid SLURM_JOB_NAME=job-name
            SLURM_NNODES=nodes SLURM_JOB_NUM_NODES=nodes SLURM_KILL_BAD_EXIT=kill-on-bad-exit
            SLURM_LABELIO=label SLURM_MEM_BIND=mem-bind SLURM_MEM_PER_NODE=mem
            SLURM_MEM_PER_CPU=mem-per-cpu SLURM_MEM_PER_GPU=mem-per-gpu SLURM_MPI_TYPE=mpi
            SLURM_NETWORK=network SLURM_NPROCS=ntasks/ntasks-per-node/ntasks-per-gpu
            SLURM_NTASKS=ntasks/ntasks-per-node/ntasks-per-gpu SLURM_NTASKS_PER_CORE=ntasks-per-core
            SLURM_NTASKS_PER_GPU=ntasks-per-gpu/gpus-per-task/gres
            SLURM_NTASKS_PER_NODE=ntasks-per-node/ntasks/ntasks-per-gpu
            SLURM_NTASKS_PER_SOCKET=ntasks-per-socket SLURM_OPEN_MODE=open-mode
            SLURM_OVERCOMMIT=overcommit SLURM_OVERLAP=overlap SBATCH_PARTITION=partition
            SLURM_PARTITION=partition SLURM_POWER=power SLURM_PROFILE=profile SLURM_PROLOG=prolog
            SLURM_QOS=qos SLURM_REMOTE_CWD=chdir SLURM_WORKING_DIR=chdir
            SLURM_RESERVATION=reservation SLURM_RESV_PORTS=resv-ports SLURM_SIGNAL=signal
            SLURM_STDERRMODE=error SLURM_STDINMODE=input SLURM_STDOUTMODE=output
            SLURM_TASK_EPILOG=task-epilog SLURM_TASK_PROLOG=task-prolog SLURM_THREAD_SPEC=thread-spec
            SLURM_THREADS_PER_CORE=threads-per-core SLURM_TIMELIMIT=time SLURM_WAIT=wait

            SLURM_EXIT_ERROR SLURM_UMASK

            PMI_FANOUT PMI_FANOUT_OFF_HOST PMI_TIME SLURM_BCAST_EXCLUDE SLURM_COMPRESS SLURM_CPU_BIND
            SLURM_DEBUG SLURM_DELAY_BOOT SLURM_DISABLE_STATUS SLURM_DIST_PLANESIZE SLURM_EXACT
            SLURM_EXIT_IMMEDIATE SLURM_NO_KILL SLURM_PMI_KVS_NO_DUP_KEYS SLURM_REQ_SWITCH
            SLURM_SEND_LIBS SLURM_SPREAD_JOB SLURM_SRUN_REDUCE_TASK_EXIT_MSG
            SLURM_STEP_KILLED_MSG_NODE_ID SLURM_TEST_EXEC SLURM_THREADS SLURM_UNBUFFEREDIO
            SLURM_USE_MIN_NODES SLURM_WAIT4SWITCH SLURM_WCKEY SLURMD_DEBUG
            """);
  }

  static SlurmSyntax ofSalloc() {
    String honoured = HONOURED.replaceAll("(error,e|input,i|open-mode|output,o)=\\s", "");
    return withShared(
            SlurmSyntax.beforeProgram(
                "[COMMAND [ARGUMENT...]]", honoured, HARMLESS + "bell no-bell wait-all-nodes="))
        .lacking("kill-command,K? no-shell")
        .reading(
            """
            SBATCH_ACCOUNT=account SALLOC_ACCOUNT=account SALLOC_CONSTRAINT=constraint
            SALLOC_CPUS_PER_GPU=cpus-per-gpu/cpus-per-task SALLOC_EXCLUSIVE=exclusive SALLOC_GPUS=gpus
            SALLOC_GPUS_PER_NODE=gpus-per-node SALLOC_GPUS_PER_TASK=gpus-per-task SALLOC_GRES=gres
            SALLOC_IMMEDIATE=immediate SALLOC_MEM_PER_NODE=mem SALLOC_MEM_PER_CPU=mem-per-cpu
            SALLOC_MEM_PER_GPU=mem-per-gpu SALLOC_OVERCOMMIT=overcommit SBATCH_PARTITION=partition
            SALLOC_PARTITION=partition SALLOC_QOS=qos SALLOC_RESERVATION=reservation
            SALLOC_SIGNAL=signal SALLOC_TIMELIMIT=time

            SLURM_EXIT_ERROR
            """);
  }

  private static SlurmSyntax withShared(SlurmSyntax syntax) {
    return SlurmCluster.ignoringOthers(syntax)
        .ignoring(
            "qos,q= priority= time-min= prefer= reservation=",
            "the weights of lanes decide what runs when")
        .ignoring(
            """
            hint= threads-per-core= cores-per-socket= sockets-per-node= ntasks-per-core=
            ntasks-per-socket= extra-node-info,B= distribution,m= gpu-bind= gres-flags= mem-bind=
            core-spec,S= thread-spec=
            """,
            "allot binds nothing to cores")
        .ignoring(
            "cpu-freq= gpu-freq= network= power= profile= acctg-freq=",
            "peers keep their own settings")
        .ignoring("tmp=", "scratch space is not reserved")
        .ignoring("get-user-env?", "the job gets the variables that --export names")
        .refusing("uid= gid=", "the token decides whose job it is")
        .refusing("licenses,L=", "allot counts no licences; use a lane with a cap")
        .refusing("deadline=", "a job waits until it can start")
        .refusing("container= container-image= image=", "start the container in the script")
        .refusing("x11?", "a job has no display")
        .lacking(
            """
            bb= bbf= bcast? reboot prolog= epilog= task-prolog= task-epilog= multi-prog export-file=
            nodefile,F= gpus-per-socket= batch= cluster-constraint= het-group= immediate,I? mcs-label=
            """);
  }
}
