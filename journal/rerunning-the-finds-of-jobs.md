# Rerunning the finds of jobs, Python, Slurm and MPI

**The question.** Do the mends of 0.9.0's wrong answers hold on real peers, and with the real programs?

Each script ran once with its trigger and once without, on three shared cores.

| Scripts | Build | With the trigger | Without |
| --- | --- | --- | --- |
| client-1 to 16, day-1 to 6, leans-1 to 7 and 9, peers-1, ranks-2 and brink-5 | 0d140cf53 | Hold | Hold |
| leans-8 | 0d140cf53 | 13 of 1,200 last lines were missed, which is a known issue | Holds |
| brink-2 and 8, and carry-1, all adapted | 893b0beca | Hold | Hold on e5035aa0f |

They run Lightning (day-1, leans-6), torchrun (day-5, leans-2), joblib (day-2, client-8), PyTorch (day-4), Open MPI (leans-3, leans-4) and MPICH (ranks-2).

**Why three were adapted.** brink's workers must now join by token. carry-1's calls leave their throwaway files in the working folder, which is now refused, so its program ended with that error. The copy deletes them, and checks the same values.
