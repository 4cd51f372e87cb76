# batchtools.R PROGRAM CASE MINUTES: runs the program through the template that batchtools ships.
library(batchtools)
given <- commandArgs(trailingOnly = TRUE)
registry <- makeRegistry("registry", conf.file = NA)
registry$cluster.functions <- makeClusterFunctionsSlurm("slurm-simple", fs.latency = 1)

work <- function(program, case) {
  printed <- system2(program, case, stdout = TRUE)
  if (!is.null(attr(printed, "status"))) stop("exit status ", attr(printed, "status"))
  printed
}
batchMap(work, given[1], given[2])
submitJobs(resources = list(walltime = 60 * as.integer(given[3]), ncpus = 1, memory = 500))

if (given[2] == "cancel") {
  while (!file.exists("starts")) Sys.sleep(0.2)
  stopifnot(nrow(findRunning()) == 1, killJobs()$killed, nrow(findOnSystem()) == 0)
} else if (waitForJobs(sleep = 3)) {
  cat(loadResult(1), "\n")
} else {
  stop(if (nrow(findExpired()) == 1) "expired" else getErrorMessages()$message)
}
